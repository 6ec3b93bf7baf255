#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "common/core/http_message.hpp"
#include "common/core/time.hpp"

namespace zomara::iec104 {

using ConnectionId = std::uint64_t;

/// A request to the coordinator's own API. It gets at most one response.
struct ApiCall {
  std::size_t master_index = 0;
  std::uint64_t id = 0;
  HttpRequest request;
};

/// The station appends to it, and its driver performs and clears it.
struct StationOutput {
  std::vector<std::pair<ConnectionId, std::string>> writes;
  std::vector<ConnectionId> closed_connections;
  std::vector<ApiCall> calls;
  std::vector<std::string> log_lines;
};

/// Counts events for the metrics, and logs the errors among them.
class Diagnostics {
 public:
  /// `output` must outlive this object.
  explicit Diagnostics(StationOutput& output) : output_(output) {
    for (const char* name :
         {"listen_failures", "connections_accepted", "connections_refused", "connections_dropped",
          "tls_failures", "malformed_frames", "sequence_errors", "timeouts", "requests_refused",
          "commands_accepted", "commands_refused", "commands_unresolved", "scans_accepted",
          "scans_refused", "events_dropped"}) {
      add_count(name, 0);
    }
  }

  void add_count(std::string_view name, std::uint64_t count = 1) {
    counters_["iec104_" + std::string(name)] += count;
  }

  /// Logs at most one line a second for each `name`, so that a peer cannot fill the disk.
  void report_error(MonotonicTime now, std::string_view name, const std::string& message,
                    std::uint64_t count = 1) {
    add_count(name, count);
    MonotonicTime& next_time = next_log_times_[std::string(name)];
    if (now >= next_time) {
      next_time = now + 1s;
      output_.log_lines.push_back("IEC 104: " + message);
    }
  }

  const std::map<std::string, std::uint64_t>& get_counters() const { return counters_; }

 private:
  StationOutput& output_;
  std::map<std::string, std::uint64_t> counters_;
  std::map<std::string, MonotonicTime> next_log_times_;
};

}  // namespace zomara::iec104

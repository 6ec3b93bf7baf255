#pragma once

#include <string>

#include "ops/cli/api_client.hpp"
#include "ops/cli/formatters.hpp"

namespace zomara::cli {

/// The options that every operator command takes.
struct SessionOptions {
  std::string config_path;
  double timeout_s = 8;
  bool is_json = false;
  std::string note;
  std::string request_id;          ///< Empty for a random one.
  std::optional<double> issued_s;  ///< Of the first attempt with `request_id`.
};

/// One invocation of an operator command. It prints to standard output.
class Session {
 public:
  explicit Session(SessionOptions options);

  ApiClient& get_client() { return client_; }

  void print_response(const Json& response, Formatter format_text) const;

  /// Prints the newest `max_count` items of a paged `path`, oldest first; 0 prints all.
  void print_newest(const std::string& path, std::size_t max_count, Formatter format_text);

  /// Sends a command and prints its outcome. Returns true if it was accepted.
  bool run_command(const std::string& path, Json body = Json::object());

  /// Writes the whole log and audit trail to `path` and syncs it. Only then does it delete the
  /// entries older than `retained_days`. Returns false if that was refused and deleted nothing.
  bool archive_records(const std::string& path, double retained_days);

 private:
  Json send_trim(double before_s);
  Json send_command(const std::string& path, Json body, std::string request_id, double issued_s);

  /// Returns a lower bound of the sample clock's time at `local_time`, or an upper bound.
  double read_sample_time_s(MonotonicTime local_time, bool is_upper_bound = false);

  MonotonicTime start_time_ = std::chrono::steady_clock::now();
  SessionOptions options_;
  ApiClient client_;
};

}  // namespace zomara::cli

#pragma once

#include <deque>
#include <list>

#include "common/config/iec104_config.hpp"
#include "coordinator/iec104/line_writes.hpp"
#include "coordinator/iec104/reporter.hpp"
#include "coordinator/iec104/station_output.hpp"
#include "coordinator/iec104/telemetry_scan.hpp"

namespace zomara::iec104 {

/// What the parts of a station share.
struct StationContext {
  const Iec104Config& config;
  const ProcessImage& image;
  StationOutput& output;
  Diagnostics& diagnostics;
  std::string request_id_prefix;  ///< It differs between processes.
};

/// Answers one master's requests. Commands and telemetry become calls to the HTTP API under the
/// master's accounts, so they pass the same checks and reach the same audit trail.
class Control {
 public:
  /// For an execution after its selection, and for the time tag of either.
  static constexpr Duration select_timeout = 10s;
  /// A command is repeated with its request id for this long, which covers an election.
  static constexpr Duration command_retry_duration = 8s;
  static constexpr Duration command_retry_interval = 250ms;
  /// More than one, so that an abort can follow a restore that has no answer yet.
  static constexpr std::size_t max_command_count = 8;
  /// Above the replies to a scan of `max_unit_count` units and `max_line_count` lines.
  static constexpr std::size_t max_reply_count = 32'768;

  /// With more replies to telemetry waiting, the master writes faster than the link confirms.
  static constexpr std::size_t max_telemetry_backlog = 32;

  /// `context` and `reporter` must outlive this object.
  Control(const StationContext& context, std::size_t master_index, Reporter& reporter);

  /// Throws `ProtocolError` if the master leaves too many replies unread.
  void handle_request(Now now, const Request& request);
  void handle_response(Now now, std::uint64_t call_id, const HttpResponse& response);
  void advance_time(Now now);

  /// Forgets the selection, the scan and the replies. A command in progress continues.
  void stop_connection();

  /// Replies to telemetry have their own queue, because a master can keep it full for ever.
  std::optional<std::string> take_reply() { return take_first(replies_); }
  std::optional<std::string> take_telemetry_reply() { return take_first(telemetry_replies_); }
  bool has_telemetry_backlog() const { return telemetry_replies_.size() > max_telemetry_backlog; }

 private:
  struct Selection {
    Request request;
    Now time;
  };

  struct Command {
    std::optional<Request> request;  ///< Empty once its connection has stopped.
    HttpRequest call;
    MonotonicTime deadline;
    std::uint64_t call_id = 0;
    std::optional<MonotonicTime> retry_time;
    bool may_have_executed = false;
  };

  static std::optional<std::string> take_first(std::deque<std::string>& replies);

  void dispatch_request(Now now, const Request& request);
  void handle_interrogation(const Request& request);
  void handle_control(Now now, const Request& request);
  void write_telemetry(Now now, const Point& point, const Request& request);
  void confirm_line_writes(Now now);
  void post_telemetry(Now now);
  void refuse_request(Now now, const Request& request, Cause cause, std::string_view message);
  void select_or_execute(Now now, const Point& point, const Request& request);
  void finish_command(Now now, const Command& command, const HttpResponse& response);
  std::uint64_t start_call(HttpRequest request);
  void add_reply(const Request& request, Cause cause, bool is_negative = false);

  const StationContext& context_;
  std::size_t master_index_;
  const Iec104Master& master_;
  const PointList& points_;
  Reporter& reporter_;
  std::deque<std::string> replies_;
  std::deque<std::string> telemetry_replies_;
  std::optional<Selection> selection_;
  std::list<Command> commands_;
  TelemetryScan scan_;
  LineWrites line_writes_;
  std::uint64_t call_count_ = 0;
  std::uint64_t scan_call_id_ = 0;
};

}  // namespace zomara::iec104

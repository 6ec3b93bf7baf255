#pragma once

#include "coordinator/iec104/event_queue.hpp"

namespace zomara::iec104 {

/// Chooses the monitor-direction data for one master: events first, then an interrogation's values,
/// then values that have changed.
class Reporter {
 public:
  /// A change of a point that has events waits this long for its event, because a master records
  /// only the first report of a change. With `snapshot_period`, that is within a view's 2 s.
  static constexpr Duration max_event_wait = 1s;

  /// `image` must outlive the reporter.
  Reporter(const ProcessImage& image, std::string master, std::uint16_t common_address);

  /// The master's values are unknown, so all are sent as a background scan.
  void start_connection();
  void stop_connection();
  void handle_snapshot() { unscanned_count_ = sent_values_.size(); }

  bool is_interrogating() const { return interrogation_.has_value(); }
  void start_interrogation(const Request& request) { interrogation_ = {request}; }

  /// Returns the ASDU for the I frame that brings the link's count to `frame_count`, if any is due.
  std::optional<std::string> take_asdu(MonotonicTime now, std::uint64_t frame_count);

  std::string encode_point(std::size_t index, const Request& request);

  /// Sets a point whose value differs between masters.
  void set_status(Signal signal, int http_status);

  EventQueue& get_events() { return events_; }
  const EventQueue& get_events() const { return events_; }

 private:
  struct Interrogation {
    Request request;
    std::size_t next_index = 0;
  };

  std::string take_events(std::uint64_t frame_count);
  std::string continue_interrogation();
  std::optional<std::string> take_changes(MonotonicTime now);
  std::optional<Cause> find_change_cause(MonotonicTime now, std::size_t index) const;
  Value get_value(std::size_t index) const;
  void add_value(std::size_t index, AsduBuilder& asdu);

  const ProcessImage& image_;
  const PointList& points_;
  std::uint16_t common_address_;
  EventQueue events_;
  std::map<std::size_t, Value> statuses_;
  std::vector<std::optional<Value>> sent_values_;
  std::optional<Interrogation> interrogation_;
  /// The scan for changes is circular, so a slow link starves no point.
  std::size_t scan_index_ = 0;
  std::size_t unscanned_count_ = 0;
};

}  // namespace zomara::iec104

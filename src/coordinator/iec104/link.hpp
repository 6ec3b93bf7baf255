#pragma once

#include <deque>
#include <optional>
#include <string>
#include <utility>

#include "common/config/iec104_config.hpp"
#include "coordinator/iec104/asdu.hpp"

namespace zomara::iec104 {

/// The controlled station's end of one connection, without I/O: framing, sequence numbers, flow
/// control, STARTDT, STOPDT and TESTFR. After a `ProtocolError` the link must be discarded.
class Link {
 public:
  enum class State : std::uint8_t {
    stopped,
    started,
    stopping,  ///< STOPDT is confirmed once every I frame has been acknowledged.
  };

  Link(const Iec104LinkParameters& parameters, MonotonicTime now)
      : parameters_(parameters), receive_time_(now) {}

  /// Consumes `bytes` up to the end of one frame, and returns the ASDU if that is an I frame.
  std::optional<std::string> receive_bytes(MonotonicTime now, std::string_view& bytes);

  /// Runs the timers t1, t2 and t3.
  void advance_time(MonotonicTime now);

  bool can_send() const { return state_ == State::started && send_times_.size() < parameters_.k; }

  /// Requires `can_send`.
  void send_asdu(MonotonicTime now, std::string_view asdu);

  /// While it is set, received frames are acknowledged only after t2, so the master's window k
  /// slows it down.
  void set_busy(bool is_busy) { is_busy_ = is_busy; }

  std::string take_output() { return std::exchange(output_, {}); }

  State get_state() const { return state_; }

  /// These count I frames since the connection began, and do not wrap.
  std::uint64_t get_sent_count() const { return acknowledged_count_ + send_times_.size(); }
  std::uint64_t get_acknowledged_count() const { return acknowledged_count_; }

 private:
  std::optional<std::string> handle_frame(MonotonicTime now, std::string_view frame);
  void handle_control_function(std::uint32_t control);
  void apply_acknowledgement(std::uint32_t sequence_number);
  void send_acknowledgement();
  void send_frame(std::uint32_t control, std::string_view asdu = {});

  Iec104LinkParameters parameters_;
  State state_ = State::stopped;
  bool is_busy_ = false;
  std::string partial_frame_;
  std::string output_;

  std::uint64_t acknowledged_count_ = 0;
  std::deque<MonotonicTime> send_times_;  ///< Of the I frames that await an acknowledgement.
  std::uint64_t received_count_ = 0;
  std::size_t unacknowledged_count_ = 0;  ///< Of the received I frames.
  MonotonicTime acknowledgement_deadline_;
  MonotonicTime receive_time_;
  std::optional<MonotonicTime> test_time_;  ///< Of a test frame that awaits its confirmation.
};

}  // namespace zomara::iec104

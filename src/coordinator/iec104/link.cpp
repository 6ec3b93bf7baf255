#include "coordinator/iec104/link.hpp"

#include <fmt/core.h>

#include "coordinator/iec104/little_endian.hpp"

namespace zomara::iec104 {
namespace {

constexpr std::uint32_t start_byte = 0x68;
constexpr std::size_t prefix_size = 2;
constexpr std::size_t control_size = 4;
constexpr std::uint32_t sequence_modulus = 32768;

// Control fields, read as little-endian integers.
constexpr std::uint32_t supervisory = 0x01;
constexpr std::uint32_t startdt_activation = 0x07;
constexpr std::uint32_t startdt_confirmation = 0x0B;
constexpr std::uint32_t stopdt_activation = 0x13;
constexpr std::uint32_t stopdt_confirmation = 0x23;
constexpr std::uint32_t testfr_activation = 0x43;
constexpr std::uint32_t testfr_confirmation = 0x83;
constexpr int send_number_shift = 1;
constexpr int receive_number_shift = 17;

std::uint32_t to_sequence_number(std::uint64_t count) { return count % sequence_modulus; }

/// Returns the size of the frame that begins with `bytes`, or `prefix_size` until that is known.
std::size_t get_frame_size(std::string_view bytes) {
  if (!bytes.empty() && read_integer(bytes, 0, 1) != start_byte) {
    throw ProtocolError("malformed_frames", fmt::format("a frame must start with 0x68, got {:#04x}",
                                                        read_integer(bytes, 0, 1)));
  }
  if (bytes.size() < prefix_size) {
    return prefix_size;
  }
  const std::size_t length = read_integer(bytes, 1, 1);
  if (length < control_size || length > control_size + max_asdu_size) {
    throw ProtocolError("malformed_frames",
                        fmt::format("a frame's length must be from {} to {}, got {}", control_size,
                                    control_size + max_asdu_size, length));
  }
  return prefix_size + length;
}

}  // namespace

std::optional<std::string> Link::receive_bytes(MonotonicTime now, std::string_view& bytes) {
  while (const std::size_t missing_size = get_frame_size(partial_frame_) - partial_frame_.size()) {
    if (bytes.empty()) {
      return std::nullopt;
    }
    const std::string_view part = bytes.substr(0, missing_size);
    partial_frame_ += part;
    bytes.remove_prefix(part.size());
  }
  receive_time_ = now;
  std::optional<std::string> asdu = handle_frame(now, std::exchange(partial_frame_, {}));
  if (state_ == State::stopping && send_times_.empty()) {
    state_ = State::stopped;
    send_frame(stopdt_confirmation);
  }
  return asdu;
}

std::optional<std::string> Link::handle_frame(MonotonicTime now, std::string_view frame) {
  const std::uint32_t control = read_integer(frame, prefix_size, control_size);
  const std::string_view asdu = frame.substr(prefix_size + control_size);
  // The three low bytes hold the format and the send number, and one reserved bit above them.
  const std::uint32_t format_bits = control & ((1U << receive_number_shift) - 1);
  if ((control & 1) != 0) {
    if (!asdu.empty()) {
      throw ProtocolError("malformed_frames",
                          fmt::format("an S or U frame has {} bytes of data", asdu.size()));
    }
    if (format_bits == supervisory) {
      apply_acknowledgement(control >> receive_number_shift);
    } else {
      handle_control_function(control);
    }
    return std::nullopt;
  }
  if (state_ != State::started) {
    throw ProtocolError("sequence_errors", "an I frame arrived before STARTDT or after STOPDT");
  }
  if (format_bits >> send_number_shift != to_sequence_number(received_count_)) {
    throw ProtocolError("sequence_errors", fmt::format("expected N(S) = {}, got {}",
                                                       to_sequence_number(received_count_),
                                                       format_bits >> send_number_shift));
  }
  apply_acknowledgement(control >> receive_number_shift);
  ++received_count_;
  if (++unacknowledged_count_ == 1) {
    acknowledgement_deadline_ = now + parameters_.t2;
  }
  if (unacknowledged_count_ >= parameters_.w && !is_busy_) {
    send_acknowledgement();
  }
  return std::string(asdu);
}

void Link::handle_control_function(std::uint32_t control) {
  switch (control) {
    case startdt_activation:
      if (state_ == State::stopping) {
        throw ProtocolError("sequence_errors", "STARTDT arrived before STOPDT was confirmed");
      }
      state_ = State::started;
      return send_frame(startdt_confirmation);
    case stopdt_activation:
      state_ = State::stopping;
      return send_acknowledgement();
    case testfr_activation:
      return send_frame(testfr_confirmation);
    case testfr_confirmation:
      return test_time_.reset();
    default:
      throw ProtocolError("malformed_frames",
                          fmt::format("a master may not send the control field {:#010x}", control));
  }
}

void Link::apply_acknowledgement(std::uint32_t sequence_number) {
  const std::uint32_t count = to_sequence_number(sequence_number - acknowledged_count_);
  if (count > send_times_.size()) {
    throw ProtocolError(
        "sequence_errors",
        fmt::format("expected N(R) from {} to {}, got {}", to_sequence_number(acknowledged_count_),
                    to_sequence_number(get_sent_count()), sequence_number));
  }
  send_times_.erase(send_times_.begin(), send_times_.begin() + count);
  acknowledged_count_ += count;
}

void Link::advance_time(MonotonicTime now) {
  const bool is_test_overdue = test_time_ && now - *test_time_ >= parameters_.t1;
  if (is_test_overdue || (!send_times_.empty() && now - send_times_.front() >= parameters_.t1)) {
    throw ProtocolError(
        "timeouts", fmt::format("{} was not acknowledged within t1 = {} s",
                                is_test_overdue ? "TESTFR" : "an I frame", parameters_.t1 / 1s));
  }
  if (now >= acknowledgement_deadline_) {
    send_acknowledgement();
  }
  if (!test_time_ && now - receive_time_ >= parameters_.t3) {
    test_time_ = now;
    send_frame(testfr_activation);
  }
}

void Link::send_asdu(MonotonicTime now, std::string_view asdu) {
  unacknowledged_count_ = is_busy_ ? unacknowledged_count_ : 0;
  send_frame(to_sequence_number(get_sent_count()) << send_number_shift |
                 to_sequence_number(received_count_ - unacknowledged_count_)
                     << receive_number_shift,
             asdu);
  send_times_.push_back(now);
}

void Link::send_acknowledgement() {
  if (std::exchange(unacknowledged_count_, 0) > 0) {
    send_frame(supervisory | to_sequence_number(received_count_) << receive_number_shift);
  }
}

void Link::send_frame(std::uint32_t control, std::string_view asdu) {
  append_integer(output_, start_byte, 1);
  append_integer(output_, control_size + asdu.size(), 1);
  append_integer(output_, control, control_size);
  output_ += asdu;
}

}  // namespace zomara::iec104

#pragma once

#include <atomic>
#include <memory>

#include "devices/goose/control_block.hpp"

namespace zomara {

/// A value takes at least 2 bytes, so no frame holds more.
inline constexpr std::size_t max_attribute_count = max_goose_frame_size / 2;

/// What a gateway's successor needs to continue a publication. It is in shared memory.
struct PublisherState {
  static constexpr std::uint64_t current_version = 1;

  std::atomic<std::uint64_t> version;
  std::atomic<std::uint32_t> state_number;
  /// By attribute: when an output that a successor continues is due to be reset.
  std::array<std::atomic<std::int64_t>, max_attribute_count> end_times_ns;
};

/// Produces the frames of one control block, whose Boolean attributes are pulses. It does no I/O.
class Publisher {
 public:
  /// It outlasts a pulse and a failover. A subscriber that resets its inputs at an expiry would
  /// otherwise see a second edge in the next frame.
  static constexpr Duration min_time_allowed_to_live = 500ms;

  /// The first frame is a new state, which is due at once.
  Publisher(ControlBlock block, std::shared_ptr<PublisherState> state);

  /// Sets an output until `end_time`, even if this process stalls. A successor resets it at once,
  /// unless it `outlasts_failover`.
  void set_output(std::size_t attribute_index, GridTime end_time, bool outlasts_failover);

  /// Returns the new state, or a retransmission, if either is due.
  std::optional<GooseMessage> take_message(GridTime now);
  /// When `take_message` next has a result, unless `set_output` precedes it.
  GridTime get_deadline() const { return deadline_; }
  const GooseAddress& get_address() const { return block_.address; }

 private:
  void begin_state(GridTime now);

  ControlBlock block_;
  std::shared_ptr<PublisherState> state_;
  std::vector<GridTime> end_times_;  ///< By attribute, as is the next.
  std::vector<bool> outputs_;        ///< As `message_` has them. Empty before the first.
  GooseMessage message_;
  Duration interval_{};
  GridTime deadline_;
};

/// Throws `InputError` if a `Publisher` cannot publish `block`.
void check_publication(const ControlBlock& block);

}  // namespace zomara

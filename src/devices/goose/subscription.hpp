#pragma once

#include <deque>

#include "devices/goose/configuration.hpp"

namespace zomara {

enum class RejectionCause : std::uint8_t { malformed, mismatched, simulated, stale };

/// By `RejectionCause`.
inline constexpr std::array<std::string_view, 4> rejection_cause_names = {"malformed", "mismatched",
                                                                          "simulated", "stale"};

struct Rejection {
  RejectionCause cause{};
  std::string detail;
};

struct ReceivedMessage {
  GridTime time;
  std::size_t network_index = 0;
  GooseHeader header;
  GooseMessage message;
};

/// Follows the frames of one control block on up to two networks. It does no I/O.
class Subscription {
 public:
  /// Bounds the time for which one frame can vouch for a failed device. It is twice the longest
  /// interval between frames that IEC 61850-8-1 allows.
  static constexpr Duration max_time_allowed_to_live = 120s;

  struct Result {
    bool has_changed = false;  ///< The values or their validity.
    /// If states were lost, the arrival of the last frame before them.
    std::optional<GridTime> gap_start;
    std::optional<Rejection> rejection;
  };

  explicit Subscription(ControlBlock block) : block_(std::move(block)) {}

  /// `received` names this control block.
  Result handle_message(const ReceivedMessage& received);

  const ControlBlock& get_block() const { return block_; }
  bool is_valid(GridTime now) const { return now <= expiry_; }
  /// By the index of the block's attributes. Call it only while `is_valid`.
  const std::vector<DataValue>& get_values() const { return values_; }
  /// Whether the attribute `index` differs from the value that its stNum announced. That is normal
  /// for one with no trigger option, such as a time stamp, and a fault for an input.
  bool has_unannounced_change(std::size_t index) const {
    return values_.at(index) != announced_values_.at(index);
  }
  /// Whether frames have arrived only on the other network for over `device_timeout`.
  bool is_network_silent(std::size_t network_index, GridTime now) const;

 private:
  struct Position {
    std::uint32_t state_number = 0;
    std::uint32_t sequence_number = 0;
    std::uint64_t state_time = 0;

    bool operator==(const Position&) const = default;
    bool has_same_state(const Position& other) const {
      return state_number == other.state_number && state_time == other.state_time;
    }
    /// Whether this is a later frame of the same state, or one of the next state.
    bool continues_from(const Position& earlier) const;
    bool is_newer_than(const Position& other) const;
  };

  struct Network {
    std::optional<Position> position;  ///< Of its previous frame.
    std::optional<GridTime> expiry;
  };

  std::optional<Rejection> check_configuration(const ReceivedMessage& received) const;
  /// Whether this frame, or a later one of its state, has been accepted.
  bool is_replayed(const Position& position) const;
  void record_position(const ReceivedMessage& received, const Position& position);
  Result accept_message(const ReceivedMessage& received, const Position& position);
  /// Rejects a frame which shows that the publisher has left its last valid state.
  Result invalidate_values(const ReceivedMessage& received, Rejection rejection);

  ControlBlock block_;
  std::optional<Position> position_;  ///< Of the newest accepted frame, as are the next four.
  MacAddress source_{};
  GridTime arrival_time_;
  std::string data_;
  std::vector<DataValue> values_;
  std::vector<DataValue> announced_values_;  ///< Of the first accepted frame of its stNum.
  GridTime expiry_ = GridTime::min();
  std::array<Network, max_goose_interface_count> networks_;
  std::deque<Position> history_;  ///< The last accepted frame of each recent state.
};

}  // namespace zomara

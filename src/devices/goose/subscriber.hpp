#pragma once

#include <map>

#include "devices/goose/subscription.hpp"

namespace zomara {

struct ReceivedFrame {
  GridTime time;
  std::size_t network_index = 0;
  std::string bytes;
  std::uint16_t removed_vlan_id = 0;  ///< Of a tag that the kernel has taken out of `bytes`.
};

/// The value of a point, or why it has none.
struct InputReading {
  std::optional<std::uint32_t> value;  ///< A Boolean or a position is 1 while it is on or closed.
  bool is_double_point = false;
  bool is_intermediate = false;  ///< A valid double point shows neither position.
  std::string error;
};

/// By `RejectionCause`.
using RejectionCounts = std::array<std::uint64_t, rejection_cause_names.size()>;

/// Passes frames to their subscriptions, and reads points from those. It does no I/O.
class Subscriber {
 public:
  struct Change {
    std::size_t block_index = 0;
    std::optional<GridTime> gap_start;  ///< See `Subscription::Result`.
  };

  explicit Subscriber(const std::vector<ControlBlock>& blocks);

  /// Ignores the frames of other control blocks.
  std::optional<Change> handle_frame(const ReceivedFrame& frame);

  InputReading read_input(const GooseInput& input, GridTime now) const;

  /// Describes each recent rejection, and each of `interfaces` on which frames are missing.
  std::vector<std::string> list_warnings(GridTime now,
                                         const std::vector<std::string>& interfaces) const;
  /// Omits `excluded_blocks`, whose frames another subscriber counts too.
  RejectionCounts get_rejection_counts(std::span<const ControlBlock> excluded_blocks = {}) const;

 private:
  struct Entry {
    Subscription subscription;
    std::string rejection;  ///< The newest.
    GridTime rejection_time;
    RejectionCounts rejection_counts{};
    /// The newest unknown gocbRef at this block's address. It explains a block with no frames.
    std::string other_reference;
    GridTime other_reference_time;
  };

  static void record_rejection(Entry& entry, GridTime time, const Rejection& rejection);

  std::vector<Entry> entries_;
  /// By the destination and the APPID, which several blocks may share.
  std::map<std::pair<MacAddress, std::uint16_t>, std::vector<std::size_t>> block_indexes_;
};

}  // namespace zomara

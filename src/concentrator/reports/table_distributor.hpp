#pragma once

#include <deque>
#include <memory>
#include <vector>

#include "common/protocol/outbox.hpp"
#include "concentrator/reports/interval_timer.hpp"
#include "concentrator/reports/shard.hpp"

namespace zomara {

/// Sends each signed slice to its relays, and again to a relay whose reports show that it missed
/// it.
class TableDistributor {
 public:
  /// A report of a sample this long after a transmission proves that the slice was lost.
  static constexpr Duration delivery_timeout = 60ms;

  /// A version reaches the relays over this time. If all on one host verified its signature at
  /// once, their samples would wait.
  static constexpr Duration fan_out_time = 200ms;

  explicit TableDistributor(std::size_t feeder_count) : deliveries_(feeder_count) {}

  /// `slice` is the parsed content of `message`. With `standby_time`, another concentrator received
  /// it then, and this one sends it only to a relay that still lacks it after that one's turn.
  void queue_slice(const wire::Message& message, const wire::TableSlice& slice, Shard& shard,
                   std::optional<GridTime> standby_time = std::nullopt);

  /// If `slice` has only a part of the rows of `substation`, two running relays of the other rows
  /// get it too. They pass it on over the station bus, even if all its own relays have failed.
  void queue_backup_copies(GridTime now, const wire::Message& message,
                           const wire::TableSlice& slice, std::span<const ServedFeeder> substation);

  /// Sends the share of the queue that is due after `elapsed`.
  void send_slices(GridTime now, Duration elapsed, const Shard& shard, Outbox& outbox);

  void resend_slices(GridTime now, const Shard& shard, Outbox& outbox);

  std::uint64_t get_resend_count() const { return resend_count_; }

 private:
  struct Delivery {
    std::shared_ptr<const wire::Message> message;
    TableVersion version{};
    std::int64_t planned_ns = 0;
    BootId boot_id{};  ///< No other process of the relay can use the row.
    GridTime sent_time;
    int remaining_resend_count = 0;
    bool is_queued = false;
  };

  IntervalTimer timer_{40ms};
  std::vector<Delivery> deliveries_;  ///< By feeder.
  std::deque<FeederId> queue_;        ///< Holds each feeder at most once.
  Outbox backup_copies_;
  std::size_t resend_index_ = 0;  ///< In the shard: the last feeder that was checked.
  std::uint64_t resend_count_ = 0;
};

}  // namespace zomara

#pragma once

#include <cstdint>
#include <memory>
#include <vector>

#include "common/core/grid.hpp"
#include "common/core/options.hpp"
#include "common/core/time.hpp"
#include "common/protocol/outbox.hpp"

namespace zomara {

struct AggregatorSettings {
  std::uint32_t concentrator_index = 0;
  std::uint32_t concentrator_count = 0;
  /// The relays that send their signals here, and to which statuses go.
  std::vector<FeederId> served_feeders;
  SystemOptions options;
};

/// A concentrator's part in an incident. It merges relays' signals with its peers' and tells its
/// relays the result. It never creates or raises a cut. It does no I/O and is deterministic.
class IncidentAggregator {
 public:
  static constexpr Duration timer_period = 5ms;

  /// `grid` must outlive the aggregator.
  IncidentAggregator(const Grid& grid, AggregatorSettings settings);
  IncidentAggregator(IncidentAggregator&&) noexcept;
  ~IncidentAggregator();

  /// Takes every verified slice of the whole fleet, not only those of the served relays.
  void handle_slice(Now now, const std::shared_ptr<const wire::TableSlice>& slice);

  void handle_signal(Now now, FeederId sender, const wire::IncidentSignal& signal);
  void handle_share(Now now, std::uint32_t sender_index, const wire::IncidentShare& share);

  /// Publishes what the signals and shares so far have made urgent. A publication costs time in
  /// proportion to the fleet, so call it only after all the messages that are waiting.
  void finish_batch(Now now, Outbox& outbox);

  void handle_timer(Now now, Outbox& outbox);

  /// While this is false, `handle_timer` does nothing.
  bool is_active() const;

  /// Signals and shares dropped for an impossible value.
  std::uint64_t get_rejected_count() const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace zomara

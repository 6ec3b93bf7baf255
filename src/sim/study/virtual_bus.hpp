#pragma once

#include <array>
#include <deque>

#include "common/core/prefetch.hpp"
#include "sim/study/virtual_relay.hpp"
#include "sim/study/virtual_stream.hpp"

namespace zomara {

/// The process bus, and the time that relays wait for a processor.
class VirtualBus {
 public:
  VirtualBus(Environment& environment, std::deque<VirtualRelay>& relays);

  /// Schedules the delivery of the plant's newest samples. Each relay gets its samples in order.
  void publish_samples();

 private:
  /// Relays whose indexes are equal modulo this count share each draw of the lag.
  static constexpr std::size_t lag_group_count = 16;

  void publish_lagged_samples(GridTime earliest_time,
                              const std::shared_ptr<SampleSnapshot>& snapshot);
  void deliver_samples(const std::vector<Sample>& samples, std::size_t first_index,
                       std::size_t stride);

  Environment& environment_;
  Random& random_;
  std::deque<VirtualRelay>& relays_;
  std::optional<VirtualStream> stream_;
  std::array<GridTime, lag_group_count> delivery_times_{};
  /// By relay, then empty lists for `deliver_samples` to look ahead into.
  std::vector<PrefetchList> prefetch_lists_;
};

}  // namespace zomara

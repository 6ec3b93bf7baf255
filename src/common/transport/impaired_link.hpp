#pragma once

#include <map>
#include <string>
#include <string_view>

#include "common/core/random.hpp"
#include "common/transport/counters.hpp"
#include "common/transport/link_conditions.hpp"

namespace zomara {

/// One direction of a simulated lossy link: it drops, duplicates and delays sealed datagrams.
class ImpairedLink {
 public:
  static constexpr std::size_t max_datagram_count = 200'000;

  ImpairedLink(std::uint64_t seed, EventCounter& overflow_counter)
      : random_(seed), overflow_counter_(overflow_counter) {}

  void add_datagram(MonotonicTime now, const Impairment& impairment, NodeId destination,
                    std::string_view datagram) {
    if (random_.draw_bernoulli(impairment.loss_probability)) {
      return;
    }
    const int copy_count = random_.draw_bernoulli(impairment.duplicate_probability) ? 2 : 1;
    for (int copy = 0; copy < copy_count; ++copy) {
      if (in_flight_.size() == max_datagram_count) {
        overflow_counter_.add_events();
        return;
      }
      const Duration jitter = from_seconds(random_.draw_uniform(0, to_seconds(impairment.jitter)));
      in_flight_.emplace(now + impairment.delay + jitter,
                         Datagram{destination, std::string(datagram)});
    }
  }

  /// Calls `deliver(destination, datagram)` for each datagram whose delay has passed.
  template <typename Deliver>
  void release_datagrams(MonotonicTime now, const Deliver& deliver) {
    while (get_next_release_time() <= now) {
      const auto entry = in_flight_.extract(in_flight_.begin());
      deliver(entry.mapped().destination, entry.mapped().bytes);
    }
  }

  MonotonicTime get_next_release_time() const {
    return in_flight_.empty() ? MonotonicTime::max() : in_flight_.begin()->first;
  }

 private:
  struct Datagram {
    NodeId destination;
    std::string bytes;
  };

  Random random_;
  EventCounter& overflow_counter_;
  std::multimap<MonotonicTime, Datagram> in_flight_;
};

}  // namespace zomara

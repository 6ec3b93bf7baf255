#pragma once

#include <array>

#include "common/protocol/report.hpp"
#include "model/signatures/shed_schedule.hpp"

namespace zomara {

/// Merges the recent reports of one substation's relays, each of which may trip every breaker.
class BreakerCoverage {
 public:
  /// Returns the breakers whose readiness the report renews: all for the first report of a sample,
  /// and then those about which it says something new.
  std::uint64_t add_report(SampleIndex index, const ProtectionStatus& status);

  /// The most that any relay has reported: never `switched`, which only the breaker's own knows.
  Readiness get_readiness(std::uint32_t breaker_index) const;

  /// Whether a report of the newest sample lists the breaker.
  bool is_listed(std::uint32_t breaker_index) const;

 private:
  struct Masks {
    std::uint64_t commanded = 0;
    std::uint64_t connected = 0;
    std::uint64_t operable = 0;
  };

  /// A relay reports to a concentrator at every second sample, so this outlasts one lost report.
  static constexpr std::size_t window_count = 4;

  SampleIndex newest_index_ = 0;
  std::array<Masks, window_count> masks_by_age_{};
};

}  // namespace zomara

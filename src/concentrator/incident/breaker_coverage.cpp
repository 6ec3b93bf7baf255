#include "concentrator/incident/breaker_coverage.hpp"

#include <algorithm>

namespace zomara {

std::uint64_t BreakerCoverage::add_report(SampleIndex index, const ProtectionStatus& status) {
  const bool is_new_sample = index > newest_index_;
  if (is_new_sample) {
    const auto shift = std::min<SampleIndex>(index - newest_index_, window_count);
    std::shift_right(masks_by_age_.begin(), masks_by_age_.end(), shift);
    std::fill_n(masks_by_age_.begin(), shift, Masks{});
    newest_index_ = index;
  }
  if (std::cmp_greater_equal(newest_index_ - index, window_count)) {
    return 0;
  }
  Masks& masks = masks_by_age_[newest_index_ - index];
  const std::uint64_t connected = status.is_connected ? status.operable_breakers : 0;
  const std::uint64_t changed = (status.commanded_breakers & ~masks.commanded) |
                                (connected & ~masks.connected) |
                                (status.operable_breakers & ~masks.operable);
  masks.commanded |= status.commanded_breakers;
  masks.connected |= connected;
  masks.operable |= status.operable_breakers;
  return is_new_sample ? ~std::uint64_t{0} : changed;
}

Readiness BreakerCoverage::get_readiness(std::uint32_t breaker_index) const {
  const auto is_set = [&](std::uint64_t Masks::*mask, std::size_t sample_count) {
    return std::any_of(masks_by_age_.begin(), masks_by_age_.begin() + sample_count,
                       [&](const Masks& masks) { return (masks.*mask >> breaker_index & 1) != 0; });
  };
  // A breaker that has ignored its command must be known at once.
  if (is_set(&Masks::commanded, 2)) {
    return Readiness::opening;
  }
  if (is_set(&Masks::connected, window_count)) {
    return Readiness::connected;
  }
  return is_set(&Masks::operable, window_count) ? Readiness::ready : Readiness::unable;
}

bool BreakerCoverage::is_listed(std::uint32_t breaker_index) const {
  const Masks& masks = masks_by_age_.front();
  return ((masks.commanded | masks.operable) >> breaker_index & 1) != 0;
}

}  // namespace zomara

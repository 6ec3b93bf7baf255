#pragma once

#include <algorithm>
#include <bitset>
#include <optional>

#include "common/core/options.hpp"
#include "common/core/time.hpp"

namespace zomara {

/// Tracks since when true frequency has stayed in the steady band, from measured samples.
///
/// A phase jump from a line fault or from switching corrupts up to three samples. An excursion
/// therefore needs a majority of the last 11 samples on one side of the band, which is the same as
/// comparing their median with the limit.
class SteadyMonitor {
 public:
  /// A longer interval without samples could hide an excursion.
  static constexpr Duration max_sample_gap = 1s;

  explicit SteadyMonitor(const SystemOptions& options)
      : minimum_hz_(options.steady_minimum_hz), maximum_hz_(options.steady_maximum_hz) {}

  /// Ignores a sample that is not newer than the last one. NaN counts as out of band.
  void add_sample(GridTime time, double min_hz, double max_hz) {
    if (last_sample_ && time <= *last_sample_) {
      return;
    }
    if (!last_sample_ || time - *last_sample_ > max_sample_gap) {
      observed_since_ = time;
      is_low_ = is_high_ = Window();  // An excursion before the gap must not be dated after it.
    }
    last_sample_ = time;
    (is_low_ <<= 1)[0] = !(min_hz >= minimum_hz_);
    (is_high_ <<= 1)[0] = !(max_hz <= maximum_hz_);
    if (has_majority(is_low_) || has_majority(is_high_)) {
      last_excursion_ = time;
    }
  }

  /// Fills a gap in this monitor's samples: other monitors saw no excursion in [since, until].
  void add_witness(GridTime since, GridTime until) {
    if (until >= observed_since_) {
      observed_since_ = std::min(observed_since_, since + witness_margin);
    }
  }

  /// Returns nothing if the newest sample is older than `max_sample_gap`.
  std::optional<GridTime> get_steady_since(GridTime now) const {
    if (!last_sample_ || now - *last_sample_ > max_sample_gap) {
      return std::nullopt;
    }
    return std::max(observed_since_, last_excursion_.value_or(observed_since_));
  }

  std::optional<GridTime> get_last_excursion() const { return last_excursion_; }

 private:
  using Window = std::bitset<11>;

  /// A witness is the median relay, and the last bus can enter the band one swing period later.
  static constexpr Duration witness_margin = 2s;

  static bool has_majority(Window window) {
    return window.any() && window.count() > window.size() / 2;
  }

  double minimum_hz_;
  double maximum_hz_;
  Window is_low_;
  Window is_high_;
  GridTime observed_since_;
  std::optional<GridTime> last_sample_;
  std::optional<GridTime> last_excursion_;
};

}  // namespace zomara

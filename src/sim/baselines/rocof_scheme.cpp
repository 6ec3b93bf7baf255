#include "sim/baselines/rocof_scheme.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

#include "common/protocol/table.pb.h"
#include "relay/decision/local_trend.hpp"

namespace zomara {
namespace {

// journal/local-rocof.md has the search that chose these settings.

/// Frequency supervises the element, this share of the way from `nominal_hz` to `minimum_hz`.
constexpr double pickup_share = 0.25;
constexpr double pickup_hz_per_s = 0.11;
constexpr std::size_t window_step_count = 8;

/// The tabled inertia still includes the unit that tripped.
constexpr double first_gain = 0.95;
/// Openings start swings, which a further reading must not shed for in full.
constexpr double top_up_gain = 0.7;
constexpr double load_voltage_exponent = 0.7;

constexpr Duration top_up_period = 360ms;
constexpr Duration incident_timeout = 10s;

class RocofScheme final : public BaselineScheme {
 public:
  explicit RocofScheme(const SystemOptions& options);

  double estimate_step_mw(const Sample& sample, const wire::TableHeader& header) override;

 private:
  double nominal_hz_;
  double pickup_hz_;
  Duration reading_period_;
  LocalTrend trend_;
  GridTime reading_time_;
};

// A further reading waits for the breakers of the last one. With `naive_independent_shares` it does
// not, so each relay adds a share for a deficit that others are already shedding.
RocofScheme::RocofScheme(const SystemOptions& options)
    : nominal_hz_(options.nominal_hz),
      pickup_hz_(std::lerp(options.nominal_hz, options.minimum_hz, pickup_share)),
      reading_period_(options.naive_independent_shares ? 40ms : top_up_period) {}

double RocofScheme::estimate_step_mw(const Sample& sample, const wire::TableHeader& header) {
  trend_.add_sample(sample);
  if (sample.frequency_hz >= pickup_hz_ || sample.time - reading_time_ < reading_period_) {
    return 0;
  }
  const double fall_hz_per_s = trend_.compute_fall_hz_per_s(window_step_count);
  if (fall_hz_per_s < pickup_hz_per_s || trend_.compute_frequency_hz(fall_hz_per_s) >= pickup_hz_) {
    return 0;
  }
  const bool is_first = sample.time - std::exchange(reading_time_, sample.time) > incident_timeout;
  const double deficit_mw = 2.0 * header.kinetic_energy_mw_s() / nominal_hz_ * fall_hz_per_s +
                            load_voltage_exponent * header.load_mw() * trend_.get_voltage_dip();
  return (is_first ? first_gain : top_up_gain) * std::max(0.0, deficit_mw);
}

}  // namespace

std::unique_ptr<BaselineScheme> make_rocof_scheme(const SystemOptions& options) {
  const bool is_selected =
      options.scheme == Scheme::local_rocof || options.naive_independent_shares;
  return is_selected ? std::make_unique<RocofScheme>(options) : nullptr;
}

}  // namespace zomara

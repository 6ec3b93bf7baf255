#include "devices/streams/configuration_guard.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

#include "common/synchrophasor/framing.hpp"

namespace zomara {
namespace {

/// The tolerance of a shed.
constexpr double max_scale_error = 0.1;
/// Loads swing by 30% within two minutes.
constexpr double max_load_change_per_s = 0.3 / 120;
constexpr double noise_mw = 0.1;

/// Whether `before` and, after `silence`, `after` prove that their scales differ by at most
/// `max_scale_error`. A change of the load can hide one of the scale. The feeder may have opened.
bool is_scale_confirmed(const Measurement& before, const Measurement& after, Duration silence) {
  const double max_change_share = max_scale_error - max_load_change_per_s * to_seconds(silence);
  if (max_change_share <= 0 || !before.is_valid()) {
    return max_change_share > 0;
  }
  return std::abs(after.voltage_pu - before.voltage_pu) <= max_scale_error &&
         (std::abs(after.load_mw) <= noise_mw ||
          std::abs(after.load_mw - before.load_mw) <=
              noise_mw + max_change_share * std::abs(before.load_mw));
}

}  // namespace

void ConfigurationGuard::add_configuration(GridTime now, std::string_view body) {
  is_configuration_new_ |= !body_.empty() && body_ != body;
  body_ = body;
  std::ranges::fill(channels_, Channel{now});
}

ConfigurationGuard::FlagResult ConfigurationGuard::apply_flags(std::size_t previous_count,
                                                               std::size_t count, int version) {
  // The flag falls at a change in the 2011 edition, and rises at it in the 2005 edition.
  const bool is_advance_notice = version >= phasor_version_2011;
  const bool has_changed = is_advance_notice ? count < previous_count : count > previous_count;
  if (has_changed) {
    return std::exchange(is_configuration_new_, false) ? FlagResult::unchanged
                                                       : FlagResult::obsolete;
  }
  is_configuration_new_ &= is_advance_notice && count > 0;
  if (count <= previous_count) {
    return FlagResult::unchanged;
  }
  // The PMU may follow the other edition despite its frames' version.
  for (Channel& channel : channels_) {
    channel.follows_flag = true;
  }
  return FlagResult::announced;
}

bool ConfigurationGuard::invalidate_jumps(GridTime now, std::vector<Measurement>& measurements) {
  bool has_jump = false;
  for (std::size_t index = 0; index < measurements.size(); ++index) {
    Measurement& measurement = measurements[index];
    Channel& channel = channels_[index];
    if (!measurement.is_valid()) {
      continue;
    }
    if ((channel.follows_flag || now - channel.time >= min_restart_time) &&
        !is_scale_confirmed(channel.measurement, measurement, now - channel.time)) {
      measurement = {};
      has_jump = true;
    } else {
      channel = {now, measurement};
    }
  }
  return has_jump;
}

}  // namespace zomara

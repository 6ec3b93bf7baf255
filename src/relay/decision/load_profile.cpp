#include "relay/decision/load_profile.hpp"

#include <algorithm>
#include <cmath>
#include <cstdint>
#include <string>

namespace zomara {

LoadProfileBuilder::LoadProfileBuilder(std::size_t bin_count, double bin_width)
    : bin_width_(bin_width), bins_mw_(bin_count) {}

void LoadProfileBuilder::add_load(double coordinate, double load_mw) {
  const double index = coordinate / bin_width_;
  if (index >= 0 && index < static_cast<double>(bins_mw_.size())) {
    bins_mw_[static_cast<std::size_t>(index)] += std::max(0.0, load_mw);
  }
}

void LoadProfileBuilder::write_profile(wire::LoadProfile& profile) const {
  const double quantum_mw = *std::max_element(bins_mw_.begin(), bins_mw_.end()) / 254;
  if (quantum_mw <= 0) {
    return;
  }
  // Rounding the running sum keeps the error of every prefix within half a quantum.
  std::string bins;
  double sum_mw = 0;
  std::int64_t written_count = 0;
  for (const double bin_mw : bins_mw_) {
    sum_mw += bin_mw;
    const std::int64_t quantum_count = std::llround(sum_mw / quantum_mw);
    bins.push_back(static_cast<char>(quantum_count - written_count));
    written_count = quantum_count;
  }
  bins.erase(bins.find_last_not_of('\0') + 1);
  profile.set_bin_width(static_cast<float>(bin_width_));
  profile.set_quantum_mw(static_cast<float>(quantum_mw));
  profile.set_bins(std::move(bins));
}

double get_load_below_mw(const wire::LoadProfile& profile, double coordinate) {
  const std::string& bins = profile.bins();
  if (bins.empty() || !(coordinate > 0)) {
    return 0;
  }
  const double end = std::min(coordinate / profile.bin_width(), static_cast<double>(bins.size()));
  const auto whole_count = static_cast<std::size_t>(end);
  std::uint32_t quantum_count = 0;
  for (std::size_t index = 0; index < whole_count; ++index) {
    quantum_count += static_cast<std::uint8_t>(bins[index]);
  }
  // bins[bins.size()] is the string's terminator, which is 0.
  const double partial_count =
      (end - static_cast<double>(whole_count)) * static_cast<std::uint8_t>(bins[whole_count]);
  return (quantum_count + partial_count) * profile.quantum_mw();
}

bool is_valid_profile(const wire::LoadProfile& profile) {
  return profile.bins().empty() ||
         (std::isfinite(profile.bin_width()) && profile.bin_width() > 0 &&
          std::isfinite(profile.quantum_mw()) && profile.quantum_mw() > 0);
}

}  // namespace zomara

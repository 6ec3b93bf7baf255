#pragma once

#include <algorithm>
#include <complex>

#include "common/core/error.hpp"
#include "common/core/grid.hpp"
#include "common/synchrophasor/framing.hpp"
#include "devices/streams/configuration.hpp"

// Finds and reads the fields of a data frame. Every offset must be within the frame's body.

namespace zomara {

/// An empty `name` matches every item. Throws `InputError` unless exactly one matches.
template <typename Item>
const Item& get_unique_item(const std::vector<Item>& items, std::string_view kind,
                            std::string_view name) {
  const auto has_name = [&](const Item& item) {
    return name.empty() || equals_ignoring_case(item.name, name);
  };
  if (const auto count = std::ranges::count_if(items, has_name); count != 1) {
    std::string names;
    for (const Item& item : items) {
      names += (names.empty() || item.name.empty() ? "" : ", ") + item.name;
    }
    throw InputError("{} \"{}\" has {} matches among: {}", kind, name, count, names);
  }
  return *std::ranges::find_if(items, has_name);
}

/// Throws `InputError` unless exactly one station matches `name`, and it has `nominal_hz`.
const StationLayout& get_station(const StreamConfiguration& configuration, std::string_view name,
                                 double nominal_hz);

/// Returns why STAT or the time quality makes the station's values invalid, or an empty string.
std::string_view find_invalid_cause(const PhasorFrame& frame, const StationLayout& station);

/// True if the station sets STAT bit 10, as it does for a minute around a configuration change.
bool has_configuration_flag(const PhasorFrame& frame, const StationLayout& station);

/// Returns NaN for absent data.
double read_value_at(std::string_view body, std::size_t offset, bool is_float);

double read_frequency_hz(std::string_view body, const StationLayout& station);

std::complex<double> read_phasor(std::string_view body, const ChannelLayout& channel);

/// The three-phase power of a line-to-neutral voltage and a line current.
inline std::complex<double> compute_power_mva(std::complex<double> volts,
                                              std::complex<double> amperes) {
  return 3e-6 * (volts * std::conj(amperes));
}

}  // namespace zomara

#pragma once

#include <optional>
#include <string>
#include <vector>

namespace zomara {

/// A column of a CSV file, or an analog channel of a COMTRADE record.
struct Channel {
  std::string name;
  std::string unit;  ///< Empty if the name includes it, as in "Voltage (kV)".

  /// True if one of `words`, in lower case, is a run of letters in the name or the unit.
  bool has_any_word(std::initializer_list<std::string_view> words) const;

  bool is_frequency() const;
  bool is_voltage() const;
  bool is_per_unit() const;
};

/// The user's choice. An empty name selects the first channel of its quantity.
struct ChannelNames {
  std::string frequency;
  std::string voltage;
};

struct ChannelSelection {
  std::optional<std::size_t> frequency_index;
  std::optional<std::size_t> voltage_index;
  /// The two voltage channels after the first, which may be its other phases. Empty if there are
  /// fewer, or if the user named the voltage.
  std::vector<std::string> other_phase_names;
  std::vector<std::string> other_frequency_names;  ///< Empty if the user named one.
};

/// Compares names without regard to letter case, and treats spaces as underscores.
std::optional<std::size_t> find_channel(const std::vector<Channel>& channels,
                                        std::string_view name);

/// Throws `InputError` if `names` has a name that `channels` lacks.
ChannelSelection select_channels(const std::vector<Channel>& channels, const ChannelNames& names,
                                 const std::string& file_name);

}  // namespace zomara

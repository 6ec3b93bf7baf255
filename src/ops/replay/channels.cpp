#include "ops/replay/channels.hpp"

#include <algorithm>
#include <regex>
#include <span>

#include <fmt/format.h>
#include <boost/algorithm/string.hpp>

#include "common/core/error.hpp"
#include "common/core/grid.hpp"

namespace zomara {
namespace {

template <typename Predicate>
std::optional<std::size_t> find_index(const std::vector<Channel>& channels, Predicate predicate) {
  const auto match = std::ranges::find_if(channels, predicate);
  return match == channels.end() ? std::optional<std::size_t>() : match - channels.begin();
}

/// "Voltage Phase" is an angle, but "Voltage Phase A" is a magnitude.
bool is_other_quantity(const Channel& channel) {
  return channel.has_any_word({"angle", "ang", "deg", "degrees", "rad", "current", "amps", "ka",
                               "power", "kw", "mw", "kvar", "mvar", "status"}) ||
         boost::iends_with(channel.name, "phase");
}

/// True for a name such as "F012" or "U1", which may be that of a feeder or a unit.
bool is_ambiguous(const Channel& channel) {
  return channel.has_any_word({"f", "u"}) && !channel.is_per_unit() &&
         !channel.has_any_word({"hz", "freq", "frequency", "v", "kv", "volts", "voltage"});
}

std::optional<std::size_t> select_channel(const std::vector<Channel>& channels,
                                          const std::string& name,
                                          bool (Channel::*is_quantity)() const,
                                          const std::string& file_name) {
  if (name.empty()) {
    const auto index = find_index(channels, [&](const Channel& channel) {
      return (channel.*is_quantity)() && !is_ambiguous(channel);
    });
    return index ? index : find_index(channels, is_quantity);
  }
  const std::optional<std::size_t> index = find_channel(channels, name);
  if (!index) {
    std::vector<std::string> names(channels.size());
    std::ranges::transform(channels, names.begin(), &Channel::name);
    throw InputError("{}: no channel is named \"{}\"; the record has {}", file_name, name,
                     fmt::join(names, ", "));
  }
  return index;
}

}  // namespace

bool Channel::has_any_word(std::initializer_list<std::string_view> words) const {
  std::vector<std::string> own_words;
  boost::split(own_words, to_lower_case(name + " " + unit), !boost::is_from_range('a', 'z'));
  return std::ranges::find_first_of(own_words, words) != own_words.end();
}

bool Channel::is_frequency() const {
  static const std::regex rate_unit("hz[ _/]{1,3}(per[ _])?s(ec|econd)?($|[^a-z0-9])");
  const bool has_symbol = has_any_word({"f"}) && !is_other_quantity(*this) &&
                          !has_any_word({"v", "kv", "voltage", "pu"});
  return (has_any_word({"hz"}) ||
          (unit.empty() && (has_symbol || has_any_word({"freq", "frequency"})))) &&
         !has_any_word(
             {"rocof", "dfreq", "df", "rate", "nominal", "setpoint", "target", "scheduled"}) &&
         !std::regex_search(to_lower_case(name + " " + unit), rate_unit);
}

bool Channel::is_voltage() const {
  if (!unit.empty() && !is_per_unit()) {
    return Channel{unit}.has_any_word({"v", "kv", "volt", "volts"});
  }
  return has_any_word({"voltage", "volts", "v", "kv", "u", "va", "vb", "vc", "vab", "vm", "vmag",
                       "vrms", "vpu"}) &&
         !is_other_quantity(*this) && !is_frequency();
}

bool Channel::is_per_unit() const {
  return has_any_word({"pu", "vpu"}) || boost::icontains(name + unit, "p.u");
}

std::optional<std::size_t> find_channel(const std::vector<Channel>& channels,
                                        std::string_view name) {
  const auto normalize_name = [](std::string_view text) {
    return boost::replace_all_copy(to_lower_case(text), " ", "_");
  };
  return find_index(channels, [&](const Channel& channel) {
    return normalize_name(channel.name) == normalize_name(name);
  });
}

ChannelSelection select_channels(const std::vector<Channel>& channels, const ChannelNames& names,
                                 const std::string& file_name) {
  ChannelSelection selection{
      select_channel(channels, names.frequency, &Channel::is_frequency, file_name),
      select_channel(channels, names.voltage, &Channel::is_voltage, file_name)};
  if (selection.voltage_index && names.voltage.empty()) {
    std::vector<std::string>& phase_names = selection.other_phase_names;
    for (const Channel& channel : std::span(channels).subspan(*selection.voltage_index + 1)) {
      if (channel.is_voltage() && !channel.name.empty()) {
        phase_names.push_back(channel.name);
      }
    }
    phase_names.resize(phase_names.size() >= 2 ? 2 : 0);
  }
  for (std::size_t index = 0; names.frequency.empty() && index < channels.size(); ++index) {
    if (index != selection.frequency_index && channels[index].is_frequency() &&
        !channels[index].name.empty()) {
      selection.other_frequency_names.push_back(channels[index].name);
    }
  }
  return selection;
}

}  // namespace zomara

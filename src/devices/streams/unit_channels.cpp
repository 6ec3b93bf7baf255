#include "devices/streams/unit_channels.hpp"

#include <algorithm>

#include "devices/points/device_fault.hpp"
#include "devices/streams/configuration_guard.hpp"
#include "devices/streams/frame_fields.hpp"
#include "devices/streams/freeze_detector.hpp"

namespace zomara {
namespace {

StationLayout select_channels(const StreamConfiguration& configuration, const UnitPoints& points,
                              double nominal_hz) {
  StationLayout station = get_station(configuration, points.station, nominal_hz);
  const auto get_channel = [&](std::string_view column, const std::string& name, ChannelKind kind,
                               std::string_view kind_name) {
    const ChannelLayout& channel = get_unique_item(station.channels, column, name);
    if (channel.kind != kind) {
      throw InputError("{} \"{}\" is not {}", column, channel.name, kind_name);
    }
    return channel;
  };
  if (points.has_phasors()) {
    station.channels = std::vector{get_channel("voltage_channel", points.voltage_channel,
                                               ChannelKind::voltage, "a voltage phasor"),
                                   get_channel("current_channel", points.current_channel,
                                               ChannelKind::current, "a current phasor")};
  } else {
    station.channels = std::vector{
        get_channel("mw_channel", points.mw_channel, ChannelKind::analog, "an analog value"),
        get_channel("mvar_channel", points.mvar_channel, ChannelKind::analog, "an analog value")};
  }
  if (points.status_point) {
    station.inputs.clear();
    return station;
  }
  station.inputs =
      std::vector{get_unique_item(station.inputs, "status_channel", points.status_channel)};
  if (!station.inputs.front().is_valid) {
    throw InputError("DIGUNIT does not mark status_channel \"{}\" as a valid input",
                     points.status_channel);
  }
  return station;
}

std::complex<double> read_power_mva(std::string_view body, const StationLayout& station) {
  const ChannelLayout& first = station.channels.front();
  const ChannelLayout& second = station.channels.back();
  if (first.kind == ChannelKind::voltage) {
    return compute_power_mva(read_phasor(body, first), read_phasor(body, second));
  }
  return {read_value_at(body, first.offset, first.is_float),
          read_value_at(body, second.offset, second.is_float)};
}

}  // namespace

UnitChannels::UnitChannels(const std::vector<UnitPoints>& rows, GridTime now) {
  for (const UnitPoints& points : rows) {
    channels_.push_back({points, now});
  }
}

void UnitChannels::set_configuration(GridTime now, const StreamConfiguration& configuration,
                                     double nominal_hz) {
  frame_time_ = now;
  for (Channel& channel : channels_) {
    try {
      channel.binding = {select_channels(configuration, channel.points, nominal_hz)};
    } catch (const InputError& error) {
      channel.binding = {.error = error.what()};
    }
  }
}

/// Only a spontaneous PMU can change its configuration without sending it. A unit's output can take
/// any value meanwhile, so unlike a feeder's load it cannot confirm the previous one.
void UnitChannels::doubt_configuration(Channel& channel) {
  if (channel.points.stream.may_be_spontaneous() && channel.binding.error.empty()) {
    channel.binding.error = "the configuration may have changed, and no CFG-2 frame has followed";
  }
}

std::size_t UnitChannels::track_configuration_flags(const PhasorFrame& frame) {
  std::size_t flag_count = 0;
  for (Channel& channel : channels_) {
    const bool has_flag = !channel.binding.station.channels.empty() &&
                          has_configuration_flag(frame, channel.binding.station);
    if (!std::exchange(channel.has_flag, has_flag) && has_flag) {
      doubt_configuration(channel);
    }
    flag_count += has_flag ? 1 : 0;
  }
  return flag_count;
}

UnitSample UnitChannels::read_sample(GridTime now, const PhasorFrame& frame, Channel& channel) {
  const auto reject_sample = [&](std::string_view cause) {
    channel.invalid_cause = cause;
    return UnitSample{UnitStatus::unknown};
  };
  const auto& [station, error] = channel.binding;
  if (!error.empty()) {
    return reject_sample(error);
  }
  if (const std::string_view cause = find_invalid_cause(frame, station); !cause.empty()) {
    return reject_sample(cause);
  }
  const std::complex<double> power_mva =
      channel.points.power_scale * read_power_mva(frame.body, station);
  if (!std::isfinite(power_mva.real() + power_mva.imag())) {
    return reject_sample("a value is not finite");
  }
  const std::string_view bytes = frame.body.substr(station.status_offset, station.size);
  // The values of a stopped unit can all be constant.
  if (bytes != channel.station_bytes || power_mva == 0.0) {
    channel.station_bytes = bytes;
    channel.change_time = now;
  } else if (now - channel.change_time >= FreezeDetector::max_repeat_time) {
    return reject_sample("frames repeat the same values");
  }
  channel.invalid_cause.clear();
  const bool is_closed = std::ranges::all_of(station.inputs, [&](const DigitalLayout& input) {
    const auto word = FieldReader(frame.body.substr(input.offset)).read_integer<std::uint16_t>();
    return ((word & input.mask) != 0) != channel.points.is_status_inverted;
  });
  return {.status = is_closed ? UnitStatus::online : UnitStatus::offline,
          .output_mw = static_cast<float>(power_mva.real()),
          .output_mvar = static_cast<float>(power_mva.imag()),
          .frequency_hz = static_cast<float>(read_frequency_hz(frame.body, station))};
}

std::vector<UnitSample> UnitChannels::read_frame(GridTime now, const PhasorFrame& frame,
                                                 bool is_late) {
  if (now - std::exchange(frame_time_, now) >= ConfigurationGuard::min_restart_time) {
    std::ranges::for_each(channels_, doubt_configuration);
  }
  std::vector<UnitSample> samples;
  for (Channel& channel : channels_) {
    if (samples.emplace_back(read_sample(now, frame, channel)).status != UnitStatus::unknown &&
        !is_late) {
      channel.valid_time = now;
    }
  }
  return samples;
}

std::vector<std::string> UnitChannels::list_faults(GridTime now,
                                                   std::string_view stream_cause) const {
  const bool has_frames = now - frame_time_ <= device_timeout;
  std::vector<std::string> faults;
  for (const Channel& channel : channels_) {
    if (now - channel.valid_time > device_timeout) {
      faults.push_back(fmt::format(
          "unit {}: {}", channel.points.unit_name,
          has_frames && !channel.invalid_cause.empty() ? channel.invalid_cause : stream_cause));
    }
  }
  return faults;
}

}  // namespace zomara

#pragma once

#include <filesystem>

#include "ops/replay/channels.hpp"

namespace zomara {

/// NaN is a missing value.
struct SourceSample {
  double time_s = 0;
  double frequency_hz = 0;
  double voltage = 0;  ///< In the unit of its channel.
};

/// The selected channels of a file, at the file's own rate. Times strictly increase.
struct SourceRecord {
  std::optional<Channel> frequency_channel;
  std::optional<Channel> voltage_channel;
  std::vector<SourceSample> samples;
  std::vector<std::string> other_phase_names;      ///< As in `ChannelSelection`.
  std::vector<std::string> other_frequency_names;  ///< Empty if the user named one.
};

// Both functions throw `InputError`.

SourceRecord read_csv_record(const std::filesystem::path& path, const ChannelNames& names);

/// Reads IEEE C37.111 of 1991, 1999 or 2013. `path` is the .cff, .cfg or .dat file. Voltage is a
/// primary value.
SourceRecord read_comtrade_record(const std::filesystem::path& path, const ChannelNames& names);

}  // namespace zomara

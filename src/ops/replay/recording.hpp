#pragma once

#include <filesystem>
#include <functional>
#include <vector>

#include "common/core/time.hpp"
#include "ops/replay/channels.hpp"

namespace zomara {

/// An invalid sample keeps the values of its file: zero, NaN or a recorder's marker.
struct RecordedSample {
  double time_s = 0;
  double frequency_hz = 0;
  double voltage_pu = 0;
};

/// Samples of one bus, a multiple of `sample_period` apart: more than one period is a gap. At least
/// one sample is of an energized bus.
using Recording = std::vector<RecordedSample>;

struct RecordingOptions {
  double nominal_hz = 50;
  /// The value of the voltage channel at 1 pu. The default is the first energized voltage.
  std::optional<double> nominal_kv;
  ChannelNames channels;
  /// Receives a sentence for each assumption about the record.
  std::function<void(const std::string&)> report_assumption = [](const std::string&) {};
};

/// Reads a COMTRADE record (.cff, .cfg or .dat), or else a CSV file. Throws `InputError`, also if
/// the record's frequency contradicts `options.nominal_hz`.
Recording load_recording(const std::filesystem::path& path, const RecordingOptions& options = {});

/// Returns `recording` preceded by its first energized sample, held for long enough to arm a relay.
Recording prepend_steady_history(const Recording& recording);

}  // namespace zomara

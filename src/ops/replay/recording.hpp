#pragma once

#include <filesystem>
#include <vector>

#include "common/core/time.hpp"

namespace zomara {

struct RecordedSample {
  double time_s = 0;
  double frequency_hz = 0;
  double voltage_pu = 0;
};

/// Consecutive samples of one bus, `sample_period` apart. Never empty.
using Recording = std::vector<RecordedSample>;

/// Reads a CSV file with the columns time_s, frequency_hz and voltage_pu. Throws `InputError`.
Recording load_recording(const std::filesystem::path& path);

/// Returns `recording` preceded by its first sample, held for long enough to arm a relay.
Recording prepend_steady_history(const Recording& recording);

}  // namespace zomara

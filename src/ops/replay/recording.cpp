#include "ops/replay/recording.hpp"

#include "common/core/error.hpp"
#include "common/input/csv_table.hpp"
#include "common/input/files.hpp"

namespace zomara {
namespace {

constexpr double period_s = to_seconds(sample_period);
constexpr double time_tolerance_s = 0.002;
constexpr int history_sample_count = 3s / sample_period;

}  // namespace

Recording load_recording(const std::filesystem::path& path) {
  Recording recording;
  for (const CsvRow& row :
       parse_csv(read_file(path), path.string(), {"time_s", "frequency_hz", "voltage_pu"})) {
    recording.push_back({row.get_number("time_s"), row.get_number("frequency_hz", {0, 1000}),
                         row.get_number("voltage_pu", {0, 10})});
    const double expected_s = recording.front().time_s + period_s * (recording.size() - 1);
    if (std::abs(recording.back().time_s - expected_s) > time_tolerance_s) {
      row.throw_error(fmt::format("time_s is {}, expected {:.3f}: samples must be {} s apart",
                                  recording.back().time_s, expected_s, period_s));
    }
  }
  if (recording.empty()) {
    throw InputError("{}: the file has no samples", path.string());
  }
  return recording;
}

Recording prepend_steady_history(const Recording& recording) {
  Recording extended(history_sample_count, recording.front());
  for (int index = 0; index < history_sample_count; ++index) {
    extended[index].time_s -= period_s * (history_sample_count - index);
  }
  extended.insert(extended.end(), recording.begin(), recording.end());
  return extended;
}

}  // namespace zomara

#include "ops/replay/recording.hpp"

#include <algorithm>

#include "common/core/error.hpp"
#include "common/core/grid.hpp"
#include "ops/replay/resampling.hpp"

namespace zomara {
namespace {

constexpr double period_s = to_seconds(sample_period);
constexpr int history_sample_count = 3s / sample_period;
constexpr double max_duration_s = to_seconds(24h);
constexpr double min_rate_hz = 10;
/// Day numbers that are read as seconds give at least 864,000 samples a second.
constexpr double max_rate_hz = 100'000;
constexpr double min_samples_per_cycle = 4;
/// Allows for times that the file has rounded.
constexpr double rate_tolerance = 0.05;
/// The bands around 50 Hz and 60 Hz do not overlap, and each is wider than units can operate in.
constexpr double nominal_tolerance = 0.08;

bool is_energized(const RecordedSample& sample) {
  return is_measurement({sample.time_s, sample.frequency_hz, sample.voltage_pu}) &&
         sample.voltage_pu > 0.5;
}

SourceRecord read_record(const std::filesystem::path& path, const ChannelNames& names) {
  const std::string extension = to_lower_case(path.extension().string());
  SourceRecord record = extension == ".cff" || extension == ".cfg" || extension == ".dat"
                            ? read_comtrade_record(path, names)
                            : read_csv_record(path, names);
  if (record.samples.size() < 2) {
    throw InputError("{}: the record has {} samples, expected at least 2", path.string(),
                     record.samples.size());
  }
  const double duration_s = record.samples.back().time_s - record.samples.front().time_s;
  if (duration_s > max_duration_s) {
    throw InputError("{}: the record spans {:.0f} s, which exceeds the limit of {} s",
                     path.string(), duration_s, max_duration_s);
  }
  return record;
}

bool has_varying_frequency(const SourceRecord& record) {
  std::optional<double> first_hz;
  for (const SourceSample& sample : record.samples) {
    if (is_measurement({sample.time_s, sample.frequency_hz, 1})) {
      if (first_hz && sample.frequency_hz != *first_hz) {
        return true;
      }
      first_hz = sample.frequency_hz;
    }
  }
  return false;
}

/// Prefers a frequency channel that varies, because a rating or a setpoint can have any name.
SourceRecord read_measured_record(const std::filesystem::path& path, const ChannelNames& names) {
  SourceRecord record = read_record(path, names);
  if (!has_varying_frequency(record)) {
    for (const std::string& name : record.other_frequency_names) {
      SourceRecord other = read_record(path, {name, names.voltage});
      if (has_varying_frequency(other)) {
        return other;
      }
    }
  }
  return record;
}

/// A waveform changes sign twice a cycle. A magnitude does only at a marker such as -9999.
bool is_waveform(const std::vector<SourceSample>& samples, double nominal_hz) {
  std::size_t crossing_count = 0;
  double first_crossing_s = -HUGE_VAL;
  constexpr std::size_t cycle_count = 3;
  for (std::size_t index = 1; index < samples.size(); ++index) {
    if (samples[index - 1].voltage < 0 && samples[index].voltage >= 0) {
      if (samples[index].time_s - first_crossing_s > cycle_count / nominal_hz) {
        first_crossing_s = samples[index].time_s;
        crossing_count = 0;
      }
      if (++crossing_count == cycle_count) {
        return true;
      }
    }
  }
  return false;
}

/// Reads the other two phases of the waveform in `record`, if the file at `path` has them.
Waveforms read_phases(const SourceRecord& record, const std::filesystem::path& path,
                      const RecordingOptions& options) {
  Waveforms phases = {record.samples};
  for (const std::string& name : record.other_phase_names) {
    phases.push_back(read_record(path, {options.channels.frequency, name}).samples);
  }
  if (phases.size() == 3 && !is_positive_sequence(phases, options.nominal_hz)) {
    std::swap(phases[1], phases[2]);
    phases.resize(is_positive_sequence(phases, options.nominal_hz) ? 3 : 1);
  }
  return phases;
}

std::vector<SourceSample> convert_sample_rate(SourceRecord& record,
                                              const std::filesystem::path& path,
                                              const RecordingOptions& options) {
  const std::string file_name = path.string();
  const double rate_hz = 1 / compute_sample_interval_s(record.samples);
  const double lowest_rate_hz = 1 / compute_slowest_interval_s(record.samples);
  const auto require_rate = [&](double required_hz) {
    if (lowest_rate_hz < (1 - rate_tolerance) * required_hz) {
      throw InputError(
          "{}: the record has a segment of {:.3g} samples a second, expected at least {}",
          file_name, lowest_rate_hz, required_hz);
    }
  };
  if (record.voltage_channel &&
      rate_hz >= (1 - rate_tolerance) * min_samples_per_cycle * options.nominal_hz &&
      is_waveform(record.samples, options.nominal_hz)) {
    require_rate(min_samples_per_cycle * options.nominal_hz);
    const Waveforms phases = read_phases(record, path, options);
    options.report_assumption(fmt::format(
        "Frequency is measured from the waveform \"{}\"{}.", record.voltage_channel->name,
        phases.size() == 1
            ? ""
            : fmt::format(" and its other phases \"{}\" and \"{}\"", record.other_phase_names[0],
                          record.other_phase_names[1])));
    return measure_waveform(phases, options.nominal_hz);
  }
  if (!record.frequency_channel) {
    throw InputError(
        "{}: the record has neither a frequency channel nor a voltage waveform of at least 3 "
        "cycles with {} samples a cycle; name one with --frequency-channel or --voltage-channel",
        file_name, min_samples_per_cycle);
  }
  require_rate(min_rate_hz);
  if (rate_hz > max_rate_hz) {
    throw InputError(
        "{}: the record has {:.3g} samples a second, expected at most {}; name the unit of time, "
        "as in \"Time (days)\"",
        file_name, rate_hz, max_rate_hz);
  }
  options.report_assumption(fmt::format("Frequency is \"{}\"; --frequency-channel selects another.",
                                        record.frequency_channel->name));
  if (!record.voltage_channel) {
    options.report_assumption("The record has no voltage channel, so voltage is 1 pu.");
    for (SourceSample& sample : record.samples) {
      sample.voltage = 1;
    }
  }
  return resample_measurements(record.samples);
}

/// The median of the first 200 ms that are near the record's highest sustained voltage, so that a
/// record may start on a dead bus.
double find_energized_voltage(const std::vector<SourceSample>& samples) {
  constexpr std::size_t block_size = 200ms / sample_period;
  std::vector<double> medians;
  std::vector<double> block;
  for (const SourceSample& sample : samples) {
    if (is_measurement(sample)) {
      block.push_back(sample.voltage);
    }
    if (block.size() == block_size) {
      medians.push_back(compute_median(std::exchange(block, {})));
    }
  }
  if (medians.empty()) {
    return block.empty() ? 1 : compute_median(block);
  }
  const double threshold = 0.8 * std::ranges::max(medians);
  return *std::ranges::find_if(medians, [&](double median) { return median >= threshold; });
}

/// Returns 1 pu in the unit of `channel`.
double find_base_voltage(const Channel& channel, const std::vector<SourceSample>& samples,
                         const RecordingOptions& options) {
  if (channel.is_per_unit()) {
    return 1;
  }
  const double energized_voltage = find_energized_voltage(samples);
  if (options.nominal_kv) {
    // Many records do not state their unit. Volts and kilovolts are too far apart to confuse.
    const bool is_in_volts = energized_voltage > std::sqrt(1000) * *options.nominal_kv;
    return *options.nominal_kv * (is_in_volts ? 1000 : 1);
  }
  options.report_assumption(
      fmt::format("1 pu is {:.5g} on \"{}\", its first energized value; --nominal-kv sets another.",
                  energized_voltage, channel.name));
  return energized_voltage;
}

void check_nominal_frequency(const Recording& recording, const std::string& file_name,
                             double nominal_hz) {
  std::vector<double> frequencies_hz;
  for (const RecordedSample& sample : recording) {
    if (is_energized(sample) && std::ssize(frequencies_hz) < 1s / sample_period) {
      frequencies_hz.push_back(sample.frequency_hz);
    }
  }
  if (frequencies_hz.empty()) {
    throw InputError("{}: no sample has a frequency of 10 to 100 Hz and a voltage above 0.5 pu",
                     file_name);
  }
  const double initial_hz = compute_median(frequencies_hz);
  if (std::abs(initial_hz / nominal_hz - 1) > nominal_tolerance) {
    throw InputError(
        "{}: the record starts at {:.2f} Hz, which contradicts the nominal frequency of {} Hz; "
        "set --nominal-hz",
        file_name, initial_hz, nominal_hz);
  }
}

}  // namespace

Recording load_recording(const std::filesystem::path& path, const RecordingOptions& options) {
  SourceRecord record = read_measured_record(path, options.channels);
  const std::vector<SourceSample> samples = convert_sample_rate(record, path, options);
  const double base_voltage =
      record.voltage_channel ? find_base_voltage(*record.voltage_channel, samples, options) : 1;
  const double energized_pu = find_energized_voltage(samples) / base_voltage;
  if (energized_pu > 1.5) {
    throw InputError("{}: the voltage is {:.4g} pu; check the channel's unit and --nominal-kv",
                     path.string(), energized_pu);
  }
  Recording recording;
  for (const SourceSample& sample : samples) {
    recording.push_back({sample.time_s, sample.frequency_hz, sample.voltage / base_voltage});
  }
  check_nominal_frequency(recording, path.string(), options.nominal_hz);
  options.report_assumption(
      fmt::format("The record spans {:.2f} s, of which {:.2f} s have valid samples.",
                  record.samples.back().time_s - record.samples.front().time_s + period_s,
                  period_s * std::ranges::count_if(samples, is_measurement)));
  return recording;
}

Recording prepend_steady_history(const Recording& recording) {
  Recording extended(history_sample_count, *std::ranges::find_if(recording, is_energized));
  for (int index = 0; index < history_sample_count; ++index) {
    extended[index].time_s = recording.front().time_s - period_s * (history_sample_count - index);
  }
  extended.insert(extended.end(), recording.begin(), recording.end());
  return extended;
}

}  // namespace zomara

#pragma once

#include <span>

#include "ops/replay/source_record.hpp"

// Each function takes at least two samples, and returns samples at multiples of `sample_period`
// after the first, with none inside a gap.
namespace zomara {

double compute_median(std::vector<double> values);

/// The median time between samples.
double compute_sample_interval_s(std::span<const SourceSample> samples);

/// The time between samples in the segment with the lowest rate. A gap is not a segment.
double compute_slowest_interval_s(std::span<const SourceSample> samples);

/// False for a missing value, a zero, and a frequency that no power system has.
bool is_measurement(const SourceSample& sample);

/// Interpolates between consecutive measurements. Any other sample is passed on unchanged.
std::vector<SourceSample> resample_measurements(std::span<const SourceSample> samples);

/// Point-on-wave voltages at the same times: one phase, or three in the order of their rotation.
using Waveforms = std::vector<std::vector<SourceSample>>;

/// Returns the RMS voltage and the frequency of the positive sequence, as a protection-class phasor
/// filter measures them.
std::vector<SourceSample> measure_waveform(const Waveforms& phases, double nominal_hz);

/// True if three phases are balanced at the time when the weakest of them is highest.
bool is_positive_sequence(const Waveforms& phases, double nominal_hz);

}  // namespace zomara

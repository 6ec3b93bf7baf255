#include "concentrator/estimation/machine_bank.hpp"

#include <numbers>

#include "common/core/time.hpp"

namespace zomara {
namespace {

constexpr int steps_per_sample = 4;
constexpr double step_s = to_seconds(sample_period) / steps_per_sample;

/// The inputs of one batch.
template <typename Real>
struct BatchInput {
  std::array<Real, steps_per_sample> voltages_pu;  ///< At the end of each step.
  Real bus_speed_pu;
  Real mechanical_pu;
};

BatchInput<double> interpolate_input(const MachineBank::Input& input) {
  BatchInput<double> result{.bus_speed_pu = input.bus_speed_pu,
                            .mechanical_pu = input.mechanical_pu};
  for (int step = 0; step < steps_per_sample; ++step) {
    result.voltages_pu[step] =
        input.start_voltage_pu + (input.end_voltage_pu - input.start_voltage_pu) *
                                     static_cast<float>(step + 1) / steps_per_sample;
  }
  return result;
}

}  // namespace

MachineBank::MachineBank(std::size_t unit_count, std::size_t variant_count, double nominal_hz)
    : variant_count_(variant_count),
      nominal_rad_per_s_(2 * std::numbers::pi * nominal_hz),
      batches_((unit_count + lane_count - 1) / lane_count * variant_count,
               std::bit_cast<Batch>(std::array<char, sizeof(Batch)>{})),
      outputs_(unit_count * variant_count) {}

void MachineBank::set_machine(std::size_t unit, std::size_t variant,
                              const SynchronousMachine<double>& machine) {
  simd::set_lane(batches_[unit / lane_count * variant_count_ + variant], unit % lane_count,
                 machine);
  outputs_[unit * variant_count_ + variant] = {machine.get_emf_pu().real(), machine.get_speed_pu(),
                                               machine.get_acceleration_pu_per_s(),
                                               machine.get_susceptance_pu()};
}

void MachineBank::advance_sample(std::span<const Input> inputs) {
  const auto advance = [&] { advance_batches(inputs); };
  if (simd::get_native_lane_count() >= lane_count) {
    simd::run_vectorized<Real>(advance);
  } else {
    simd::run_with_baseline(advance);
  }
}

void MachineBank::advance_batches(std::span<const Input> inputs) {
  std::vector<BatchInput<Real>> groups;
  groups.reserve(batches_.size() / variant_count_);
  for (std::size_t first = 0; first < inputs.size(); first += lane_count) {
    groups.push_back(simd::gather_lanes<Real>(inputs.subspan(first), interpolate_input));
  }
  std::array<DerivativeContext<Real>, steps_per_sample> contexts;
  const auto advance_time = [&](std::size_t group, std::size_t variant) {
    batches_[group * variant_count_ + variant].advance_time(step_s, nominal_rad_per_s_,
                                                            groups[group].bus_speed_pu);
  };
  const auto update_derivatives = [&](std::size_t group, std::size_t variant, int step) {
    batches_[group * variant_count_ + variant].update_derivatives(
        {groups[group].voltages_pu[step], 0}, groups[group].mechanical_pu, contexts[step]);
  };
  const std::size_t last_variant = variant_count_ - 1;
  for (int step = 0; step < steps_per_sample; ++step) {
    double damping_mva = 1e-9;
    double weighted_speed_pu = 0;
    for (std::size_t group = 0; group < groups.size(); ++group) {
      advance_time(group, last_variant);
      const auto speeds_pu =
          simd::to_array(batches_[group * variant_count_ + last_variant].get_speed_pu());
      for (std::size_t unit = group * lane_count;
           unit < std::min(inputs.size(), (group + 1) * lane_count); ++unit) {
        if (const double mva = inputs[unit].damping_mva; mva != 0) {
          damping_mva += mva;
          weighted_speed_pu += mva * speeds_pu[unit % lane_count];
        }
      }
    }
    contexts[step] = {.damping_speed_pu = weighted_speed_pu / damping_mva,
                      .slope_gain_per_s = 1 / step_s};
    for (std::size_t group = 0; group < groups.size(); ++group) {
      update_derivatives(group, last_variant, step);
    }
  }
  // Each other batch takes all its steps while it is in the cache.
  for (std::size_t group = 0; group < groups.size(); ++group) {
    for (std::size_t variant = 0; variant < variant_count_; ++variant) {
      for (int step = 0; step < steps_per_sample && variant != last_variant; ++step) {
        advance_time(group, variant);
        update_derivatives(group, variant, step);
      }
      const Batch& batch = batches_[group * variant_count_ + variant];
      const std::array values = {simd::to_array(batch.get_emf_pu().real()),
                                 simd::to_array(batch.get_speed_pu()),
                                 simd::to_array(batch.get_acceleration_pu_per_s()),
                                 simd::to_array(batch.get_susceptance_pu())};
      for (std::size_t lane = 0; lane < std::min(lane_count, inputs.size() - group * lane_count);
           ++lane) {
        outputs_[(group * lane_count + lane) * variant_count_ + variant] = {
            values[0][lane], values[1][lane], values[2][lane], values[3][lane]};
      }
    }
  }
}

}  // namespace zomara

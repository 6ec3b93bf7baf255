#include "model/training/loss_measurement.hpp"

#include <numbers>

#include "common/core/time.hpp"
#include "model/ac/system.hpp"

namespace zomara {
namespace {

constexpr double period_s = to_seconds(sample_period);

/// Simulates one loss in each lane of `Real`.
template <typename Real>
class LossBatch {
 public:
  LossBatch(std::span<const AcCase> cases, const wire::Hypothesis& hypothesis, double window_s,
            std::span<SimulatedLoss> losses)
      : system_(cases),
        losses_(losses),
        window_s_(window_s),
        phasors_pu_(cases.front().point.load_mw.size(), Phasor(1)) {
    if (hypothesis.has_unit()) {
      system_.trip_unit(UnitId{hypothesis.unit()});
    } else {
      const BusId bus{hypothesis.bus()};
      system_.set_injection_mw(bus, system_.get_injection_mw(bus) -
                                        simd::gather_lanes<Real>(losses, &SimulatedLoss::size_mw));
    }
  }

  void measure_samples() {
    for (SimulatedLoss& loss : losses_) {
      loss.values.resize(phasors_pu_.size(), 2 * signature_length);
    }
    for (int sample = 0; sample < signature_length; ++sample) {
      simd::run_vectorized<Real>([&] {
        record_voltages((sample + 1) * period_s);
        compute_weights(sample);
        measure_sample(sample);
      });
    }
    for (std::size_t lane = 0; lane < losses_.size(); ++lane) {
      if (!system_.is_energized(lane) || !std::isfinite(losses_[lane].values.sum())) {
        losses_[lane].values.resize(0, 0);
      }
    }
  }

 private:
  using Phasor = std::complex<Real>;

  /// Bus voltages are linear between two instants, and 1 before the first, which is the loss.
  struct Instant {
    double time_s = 0;
    std::vector<Phasor> voltages_pu;
    simd::LaneArray<Real> weights{};  ///< In the present sample.
  };

  void record_voltages(double end_s) {
    constexpr double rounding_s = 1e-9;
    while (history_.empty() || history_.back().time_s < end_s - rounding_s) {
      const double start_s = history_.empty() ? 0 : history_.back().time_s;
      // Subtransient currents and motor slip settle within the first sample.
      const double step_s =
          history_.empty() ? 0 : period_s / (start_s < period_s - rounding_s ? 4 : 2);
      system_.advance_time(step_s);
      if (history_.size() > 1 && history_[1].time_s < end_s - period_s - window_s_) {
        std::ranges::rotate(history_, history_.begin() + 1);
      } else {
        history_.push_back({.voltages_pu = phasors_pu_});
      }
      history_.back().time_s = start_s + step_s;
      for (std::size_t bus = 0; bus < phasors_pu_.size(); ++bus) {
        history_.back().voltages_pu[bus] = system_.get_voltage_pu(to_id<BusId>(bus));
      }
    }
  }

  /// A protection-class phasor is the mean of the voltage over a window, with triangular weights.
  void compute_weights(int sample) {
    constexpr int point_count = 32;
    initial_weights_ = {};
    for (Instant& instant : history_) {
      instant.weights = {};
    }
    for (std::size_t lane = 0; lane < losses_.size(); ++lane) {
      auto next = history_.begin() + 1;
      for (int point = 0; point < point_count; ++point) {
        const double position = (point + 0.5) / point_count;
        const double weight = 4 * std::min(position, 1 - position) / point_count;
        const double time_s =
            losses_[lane].delay_s + sample * period_s - (1 - position) * window_s_;
        if (time_s < 0) {
          initial_weights_[lane] += weight;
          continue;
        }
        while (next->time_s < time_s) {
          ++next;
        }
        const double share = (next->time_s - time_s) / (next->time_s - next[-1].time_s);
        next[-1].weights[lane] += weight * share;
        next->weights[lane] += weight * (1 - share);
      }
    }
  }

  void measure_sample(int sample) {
    for (std::size_t bus = 0; bus < phasors_pu_.size(); ++bus) {
      Phasor phasor_pu(std::bit_cast<Real>(initial_weights_));
      for (const Instant& instant : history_) {
        phasor_pu += std::bit_cast<Real>(instant.weights) * instant.voltages_pu[bus];
      }
      const auto frequencies_hz =
          simd::to_array(compute_angle_rad(phasor_pu * std::conj(phasors_pu_[bus])) *
                         (1 / (2 * std::numbers::pi * period_s)));
      const auto voltages_pu = simd::to_array(simd::sqrt(simd::norm(phasor_pu)) - 1);
      phasors_pu_[bus] = phasor_pu;
      for (std::size_t lane = 0; lane < losses_.size(); ++lane) {
        losses_[lane].values(bus, 2 * sample) = frequencies_hz[lane];
        losses_[lane].values(bus, 2 * sample + 1) = voltages_pu[lane];
      }
    }
  }

  BasicAcSystem<Real> system_;
  std::span<SimulatedLoss> losses_;
  double window_s_;
  std::vector<Instant> history_;  ///< As far back as the window of the present sample.
  simd::LaneArray<Real> initial_weights_{};
  std::vector<Phasor> phasors_pu_;  ///< By bus, at the previous sample.
};

}  // namespace

void measure_losses(std::span<const AcCase> cases, const wire::Hypothesis& hypothesis,
                    double window_s, std::span<SimulatedLoss> losses) {
  simd::for_each_batch(cases.size(), [&]<typename Real>(std::size_t first, std::size_t count) {
    try {
      LossBatch<Real>(cases.subspan(first, count), hypothesis, window_s,
                      losses.subspan(first, count))
          .measure_samples();
    } catch (const PowerFlowError&) {
      return;  // No case of this batch has a power flow.
    }
  });
}

}  // namespace zomara

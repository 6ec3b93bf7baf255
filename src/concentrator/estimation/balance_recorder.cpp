#include "concentrator/estimation/balance_recorder.hpp"

#include "concentrator/estimation/sag_removal.hpp"

namespace zomara {
namespace {

/// Load follows voltage with this exponent, give or take `exponent_sigma`.
constexpr double typical_exponent = 1.2;
constexpr double exponent_sigma = 0.45;

/// A feeder's reading has 1% of noise, and a bus has about ten.
constexpr double bus_noise_share = 0.003;

/// A feeder's reading may or may not have passed the phasor filter. The sample then holds an
/// unknown part of any change within the filter's length, with this standard deviation.
constexpr double timing_error_share = 0.2;

// The errors of a rigid rotor: as shares of its own power and of its rating, and as a multiple of
// the share by which the load has changed in a sample. The damper windings stretch that change.
constexpr double rigid_error_share = 0.1;
constexpr double rigid_noise_share = 0.005;
constexpr double load_change_gain = 10;
constexpr double load_change_retention = 0.6;

/// The flows at a unit's bus are uncertain by this share of its rating.
constexpr double flow_noise_share = 0.02;

/// The noise of one bus's frequency.
constexpr double slip_noise_hz = 0.002;

/// A replay leaves each model wrong by this share of its swing, and of its misfit to the flows. The
/// rest of that misfit is the error of the lines' reactances.
constexpr double replay_error_share = 0.1;

/// A short circuit drives the machines far from the point at which their data are right.
constexpr double short_circuit_error_share = 0.3;

/// A gap leaves each model wrong by this share of its swing, which is out of phase.
constexpr double gap_swing_error_share = 0.7;

Eigen::VectorXd to_vector(const std::vector<float>& values) {
  return Eigen::VectorXf::Map(values.data(), std::ssize(values)).cast<double>();
}

/// A step of its bus's frequency makes a model swing by up to this share of its rating.
constexpr double swing_share_per_hz = 2;

/// A machine that follows a drift of frequency supplies less than this share of its rating.
constexpr double max_steady_swing_share = 0.1;

bool are_units_steady(const BalanceSample& sample, const Grid& grid) {
  return std::ranges::equal(sample.units, grid.units,
                            [](const UnitValues& values, const Unit& unit) {
                              return values.swing_mw < max_steady_swing_share * unit.rating_mva;
                            });
}

}  // namespace

BalanceRecorder::BalanceRecorder(const Grid& grid, const SystemOptions& options)
    : grid_(&grid),
      options_(options),
      trace_(grid, options),
      playback_(grid, options),
      units_(grid.units.size()) {}

void BalanceRecorder::set_model(const wire::GridModel& model, const std::vector<bool>& is_online) {
  trace_.set_weights(model, is_online);
  playback_.set_model(model, is_online);
  if (!network_ || !std::ranges::equal(open_lines_, model.open_lines())) {
    network_.emplace(*grid_, model);
    ++network_revision_;
    open_lines_.assign(model.open_lines().begin(), model.open_lines().end());
  }
}

void BalanceRecorder::apply_telemetry(const UnitStates& states) {
  playback_.set_outputs(states);
  units_.apply_telemetry(states, history_, *grid_);
}

/// A bus with no load reading follows its voltage, and its neighbours' deviation from that.
void BalanceRecorder::estimate_loads(GridFrame& frame, BalanceSample& sample) {
  const Eigen::VectorXd tabled_mw = to_vector(frame.tabled_mw);
  const Eigen::VectorXd typical_ratios = sample.voltages_pu.array().pow(typical_exponent);
  std::vector<float>& errors = frame.load_ratios;
  double unmeasured_relief_mw = 0;
  for (Eigen::Index bus = 0; bus < tabled_mw.size(); ++bus) {
    errors[bus] = sample.is_missing[bus] ? NAN : errors[bus] - typical_ratios[bus];
    if (std::isnan(errors[bus])) {
      unmeasured_relief_mw += tabled_mw[bus] * (1 - sample.voltages_pu[bus]);
    }
  }
  trace_.get_graph().fill_missing_values(errors);
  if (history_.empty() || history_.back().index + 1 < sample.index) {
    sampled_loads_mw_.clear();
  }
  do {
    sampled_loads_mw_.emplace_back(tabled_mw.cwiseProduct(typical_ratios + to_vector(errors)));
  } while (sampled_loads_mw_.size() < 3);
  // These are the weights of the phasor filter, through which the units are measured.
  sample.loads_mw = (sampled_loads_mw_[0] + 4 * sampled_loads_mw_[1] + sampled_loads_mw_[2]) / 6;
  sample.load_noise_mw =
      std::hypot(bus_noise_share * sample.loads_mw.norm(),
                 timing_error_share * (sampled_loads_mw_[1] - sampled_loads_mw_[0]).sum(),
                 timing_error_share * (sampled_loads_mw_[2] - sampled_loads_mw_[1]).sum());
  sample.bus_tabled_mw = tabled_mw;
  sample.tabled_mw = tabled_mw.sum();
  sample.load_error_mw = exponent_sigma * std::abs(unmeasured_relief_mw);
  sampled_loads_mw_.pop_front();
}

/// A bus runs ahead of its rotor by the change of the unit's output. Those changes nearly cancel
/// over all units, unless the load has just changed.
void BalanceRecorder::estimate_rigid_response(BalanceSample& sample) {
  const FleetFrame& frame = *trace_.find_frame(sample.index);
  const FleetFrame* previous = trace_.find_frame(sample.index - 1);
  const Trace& means = trace_.get_means();
  const double load_mw = sample.loads_mw.sum();
  const double load_change_mw = history_.empty() ? 0 : load_mw - history_.back().loads_mw.sum();
  load_change_share_ =
      std::max((std::abs(load_change_mw) - bus_noise_share * sample.loads_mw.norm()) / load_mw,
               load_change_retention * load_change_share_);
  for (std::size_t unit = 0; unit < sample.units.size(); ++unit) {
    const Unit& data = grid_->units[unit];
    UnitValues& values = sample.units[unit];
    if (previous == nullptr) {
      values.rigid_error_mw = static_cast<float>(data.rating_mva);
      continue;
    }
    const double mw_per_hz =
        2 * data.get_kinetic_energy_mw_s() / options_.nominal_hz / to_seconds(sample_period);
    const std::size_t bus = to_index(data.bus);
    const double mean_mw = mw_per_hz * (means.get_point(previous->index).deviation_hz -
                                        means.get_point(frame.index).deviation_hz);
    values.rigid_mw =
        static_cast<float>(mw_per_hz * (previous->deviations_hz[bus] - frame.deviations_hz[bus]));
    values.rigid_error_mw = static_cast<float>(
        rigid_error_share * (std::abs(values.rigid_mw - mean_mw) + std::abs(mean_mw)) +
        data.rating_mva * (rigid_noise_share + load_change_gain * load_change_share_));
  }
}

bool BalanceRecorder::add_frame(GridFrame frame, bool is_upset) {
  const SampleIndex index = frame.buses.index;
  if (!trace_.add_frame(std::move(frame.buses))) {
    return false;
  }
  playback_.add_frame(trace_);
  const FleetFrame& buses = *trace_.find_frame(index);
  BalanceSample sample{index, to_vector(buses.phasors.voltages_pu), to_vector(buses.angles_rad)};
  sample.is_missing = buses.is_missing;
  sample.deviations_hz = buses.phasors.deviations_hz;
  estimate_loads(frame, sample);
  for (std::size_t unit = 0; unit < frame.meters.size(); ++unit) {
    sample.units.push_back({frame.meters[unit], playback_.find_point(index)->units[unit]});
    // A meter measures through its bus's voltage, and fails with it.
    if (const std::size_t bus = to_index(grid_->units[unit].bus);
        sample.is_missing[bus] && frame.is_heard[bus]) {
      sample.units.back().meter.mw = NAN;
      // The model has followed the bus until its exclusion, and now jumps to the neighbours.
      // Buses are excluded in a pole slip too, but the swings are then real.
      if (trace_.is_excluded(bus) && !history_.empty() && !history_.back().is_missing[bus] &&
          are_units_steady(history_.back(), *grid_)) {
        sample.units.back().upset_mw = static_cast<float>(
            swing_share_per_hz * grid_->units[unit].rating_mva *
            std::abs(sample.deviations_hz[bus] - history_.back().deviations_hz[bus]));
      }
    }
  }
  estimate_rigid_response(sample);
  history_.push_back(std::move(sample));
  if (history_.size() > FleetTrace::max_frame_count) {
    history_.pop_front();
  }
  units_.add_sample(history_, *grid_, is_upset);
  return true;
}

bool BalanceRecorder::replay_machines(std::span<const BusFrame> frames) {
  if (!playback_.replay_machines(frames)) {
    return false;
  }
  for (auto sample = history_.end() - std::ssize(frames) + 1; sample != history_.end(); ++sample) {
    const PlaybackPoint& point = *playback_.find_point(sample->index);
    for (std::size_t unit = 0; unit < point.units.size(); ++unit) {
      sample->units[unit].model = point.units[unit];
    }
  }
  return true;
}

/// How far the modelled rotors have run from their buses in `frames`, in Hz. A loss that is moved
/// to the wrong edge of a sag makes them swing. It is a geometric mean, as is the next.
double BalanceRecorder::measure_slip(std::span<const BusFrame> frames) const {
  double sum = 0;
  double total_mva = 1e-9;
  for (std::size_t unit = 0; unit < grid_->units.size(); ++unit) {
    const Unit& data = grid_->units[unit];
    if (units_.is_online(unit, frames.back().index) && data.is_synchronous()) {
      for (const BusFrame& frame : frames) {
        const double slip_hz = playback_.find_point(frame.index)->units[unit].deviation_hz -
                               frame.deviations_hz[to_index(data.bus)];
        sum += data.rating_mva * std::log(std::hypot(slip_hz, slip_noise_hz));
        total_mva += data.rating_mva;
      }
    }
  }
  return std::exp(sum / total_mva);
}

/// How far the newest models are from the flows at their buses, or from their meters, as a share of
/// their ratings. It is a geometric mean, so a unit that has tripped does not decide it.
double BalanceRecorder::measure_misfit(SampleIndex before_index) const {
  const BalanceSample& sample = history_.back();
  const BusResiduals residuals =
      compute_residuals(get_context(), before_index, sample.index, sample.index).value();
  double sum = 0;
  double total_mva = 1e-9;
  for (std::size_t unit = 0; unit < sample.units.size(); ++unit) {
    const Unit& data = grid_->units[unit];
    if (units_.is_online(unit, sample.index) && data.is_synchronous()) {
      const std::complex<double> error_mva =
          units_.is_metered(sample, unit)
              ? units_.get_output(sample, unit).mva -
                    std::complex<double>(sample.units[unit].get_model_mva())
              : residuals.get_drawn_mva(data.bus);
      sum += data.rating_mva *
             std::log(std::hypot(std::abs(error_mva) / data.rating_mva, flow_noise_share));
      total_mva += data.rating_mva;
    }
  }
  return std::exp(sum / total_mva);
}

/// A loss in the gap has changed the buses' RoCoF, while the models have missed its jump of phase.
void BalanceRecorder::revise_gap(SampleIndex before_index, int count) {
  if (history_.end()[-count - 1].index + count < history_.back().index) {
    return;
  }
  double mismatch_mw = 0;
  double total_mva = 1e-9;
  for (std::size_t unit = 0; unit < grid_->units.size(); ++unit) {
    if (units_.is_online(unit, history_.back().index)) {
      total_mva += grid_->units[unit].rating_mva;
      for (auto sample = history_.end() - count; sample != history_.end(); ++sample) {
        mismatch_mw +=
            (sample->units[unit].rigid_mw - sample->units[unit].model.inertial_mw) / count;
      }
    }
  }
  units_.revise_errors(history_, before_index, *grid_, gap_swing_error_share,
                       std::abs(mismatch_mw) / total_mva);
}

void BalanceRecorder::replay_fault(SampleIndex before_index, SampleIndex clearing_index) {
  const int jump_count = ShedSchedule(options_).jump_count;
  std::vector<BusFrame> frames;
  for (SampleIndex index = before_index - jump_count; index <= history_.back().index; ++index) {
    if (find_by_index(history_, index) == nullptr) {
      return;
    }
    frames.push_back(trace_.find_frame(index)->phasors);
  }
  struct Explanation {
    std::vector<BusFrame> frames;
    double slip = std::numeric_limits<double>::max();
    double misfit = std::numeric_limits<double>::max();
  };
  const auto test_frames = [&](std::vector<BusFrame> candidate) {
    candidate.erase(candidate.begin(), candidate.begin() + jump_count);
    if (!replay_machines(candidate)) {
      return Explanation{};
    }
    units_.revise_errors(history_, before_index, *grid_, 0, 0);
    return Explanation{candidate, measure_slip(candidate), measure_misfit(before_index)};
  };
  Explanation best;
  for (std::vector<BusFrame>& candidate :
       remove_sag(frames, before_index + 1, clearing_index, jump_count)) {
    best = std::ranges::min(best, test_frames(std::move(candidate)), {}, &Explanation::slip);
  }
  Explanation physical = test_frames(std::move(frames));
  const bool is_physical = physical.misfit < best.misfit;
  if (is_physical) {
    best = std::move(physical);
  }
  if (best.frames.empty()) {
    return;
  }
  replay_machines(best.frames);
  units_.revise_errors(history_, before_index, *grid_,
                       is_physical ? short_circuit_error_share : replay_error_share,
                       replay_error_share * (best.misfit - flow_noise_share));
}

}  // namespace zomara

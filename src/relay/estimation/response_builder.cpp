#include <algorithm>
#include <span>

#include "common/core/random.hpp"
#include "relay/estimation/response_model.hpp"
#include "relay/estimation/swing_modes.hpp"
#include "relay/estimation/unit_set.hpp"

namespace zomara {
namespace {

constexpr int perturbed_model_count = 32;
constexpr std::uint64_t perturbation_seed = 0x5eed;
constexpr std::size_t max_location_count = 64;
constexpr int region_count = 4;

/// The moments of a sample of amplitude pairs.
class SwingMoments {
 public:
  void add_sample(const Eigen::Vector2d& amplitudes) {
    ++count_;
    sum_ += amplitudes;
    product_sum_ += amplitudes * amplitudes.transpose();
  }

  void add_samples(const SwingMoments& other) {
    count_ += other.count_;
    sum_ += other.sum_;
    product_sum_ += other.product_sum_;
  }

  double get_count() const { return count_; }
  double get_total_amplitude() const { return sum_.sum() / count_; }

  Eigen::Matrix2d get_covariance() const {
    return (product_sum_ - sum_ * sum_.transpose() / count_) / (count_ - 1);
  }

  wire::SwingResponse to_response(
      const Eigen::Matrix2d& extra_covariance = Eigen::Matrix2d::Zero()) const {
    constexpr double min_variance = 0.005 * 0.005;
    const Eigen::Matrix2d covariance = get_covariance() + extra_covariance;
    wire::SwingResponse response;
    response.set_slow_mean(sum_[0] / count_);
    response.set_fast_mean(sum_[1] / count_);
    response.set_slow_variance(covariance(0, 0) + min_variance);
    response.set_fast_variance(covariance(1, 1) + min_variance);
    response.set_covariance(covariance(0, 1));
    return response;
  }

 private:
  double count_ = 0;
  Eigen::Vector2d sum_ = Eigen::Vector2d::Zero();
  Eigen::Matrix2d product_sum_ = Eigen::Matrix2d::Zero();
};

struct BusMoments {
  std::vector<SwingMoments> trips;  ///< By unit.
  std::vector<SwingMoments> steps;  ///< Shed load, then each location of a loss with no unit.
};

/// Buses by the entries of `BusMoments::steps`.
Eigen::MatrixXd make_steps(const Grid& grid) {
  const std::size_t location_count = std::min(grid.buses.size(), max_location_count);
  Eigen::MatrixXd steps = Eigen::MatrixXd::Zero(grid.buses.size(), 1 + location_count);
  for (const Feeder& feeder : grid.feeders) {
    steps(to_index(feeder.bus), 0) += feeder.is_sheddable ? std::max(feeder.peak_mw, 0.0) : 0;
  }
  steps.col(0) /= std::max(steps.col(0).sum(), 1e-9);
  for (std::size_t location = 0; location < location_count; ++location) {
    steps(location * grid.buses.size() / location_count, 1 + location) = 1;
  }
  return steps;
}

/// Simulates one unit commitment with parameters drawn from the ranges of model error.
class Ensemble {
 public:
  Ensemble(const Grid& grid, UnitSet online_units, double nominal_hz)
      : grid_(grid), nominal_hz_(nominal_hz), steps_(make_steps(grid)) {
    for (std::size_t unit = 0; unit < grid.units.size(); ++unit) {
      is_online_.push_back(contains_unit(online_units, unit));
    }
    moments_.assign(grid.buses.size(), {std::vector<SwingMoments>(grid.units.size()),
                                        std::vector<SwingMoments>(steps_.cols())});
    frequencies_rad_per_s_ =
        SwingModes(reduce_network(grid.buses.size(), grid.lines, grid.units, is_online_),
                   compute_inertia(grid.units))
            .select_frequencies_rad_per_s();
    Random random(perturbation_seed);
    for (int index = 0; index < perturbed_model_count; ++index) {
      add_perturbed_model(random);
    }
  }

  const std::array<double, 2>& get_frequencies_rad_per_s() const { return frequencies_rad_per_s_; }
  const BusMoments& get_moments(std::size_t bus) const { return moments_[bus]; }

 private:
  Eigen::VectorXd compute_inertia(const std::vector<Unit>& units) const {
    Eigen::VectorXd inertia(units.size());
    for (std::size_t unit = 0; unit < units.size(); ++unit) {
      inertia[unit] =
          is_online_[unit] ? 2 * units[unit].get_kinetic_energy_mw_s() / nominal_hz_ : 0;
    }
    return inertia;
  }

  void add_perturbed_model(Random& random) {
    std::vector<Unit> units = grid_.units;
    std::vector<Line> lines = grid_.lines;
    for (Unit& unit : units) {
      unit.inertia_h_s *= random.draw_uniform(0.90, 1.10);
      unit.synchronizing_mw_per_rad *= random.draw_uniform(0.85, 1.15);
    }
    for (Line& line : lines) {
      line.reactance_pu *= random.draw_uniform(0.85, 1.15);
    }
    const std::size_t bus_count = grid_.buses.size();
    const ReducedNetwork network = reduce_network(bus_count, lines, units, is_online_);
    const Eigen::VectorXd inertia = compute_inertia(units);
    const SwingModes modes(network, inertia);
    add_amplitudes(modes, steps_, &BusMoments::steps, 0);
    for (std::size_t unit = 0; unit < units.size(); ++unit) {
      const Eigen::MatrixXd step = Eigen::VectorXd::Unit(bus_count, to_index(units[unit].bus));
      Eigen::VectorXd remaining_inertia = inertia;
      remaining_inertia[unit] = 0;
      // A unit that starts after this commitment and then trips leaves this network behind.
      const bool changes_network = is_online_[unit] && remaining_inertia.sum() > 0;
      add_amplitudes(
          changes_network ? SwingModes(remove_unit(network, unit), remaining_inertia) : modes, step,
          &BusMoments::trips, unit);
    }
  }

  void add_amplitudes(const SwingModes& modes, const Eigen::MatrixXd& steps,
                      std::vector<SwingMoments> BusMoments::*target, std::size_t first_index) {
    const auto [slow, fast] = modes.compute_amplitudes(frequencies_rad_per_s_, steps);
    for (Eigen::Index step = 0; step < slow.cols(); ++step) {
      for (Eigen::Index bus = 0; bus < slow.rows(); ++bus) {
        (moments_[bus].*target)[first_index + step].add_sample({slow(bus, step), fast(bus, step)});
      }
    }
  }

  const Grid& grid_;
  double nominal_hz_;
  Eigen::MatrixXd steps_;
  std::vector<bool> is_online_;
  std::array<double, 2> frequencies_rad_per_s_{};
  std::vector<BusMoments> moments_;
};

/// Groups locations by their initial RoCoF. One Gaussian over all of them would have tails far
/// beyond the nearest and the farthest bus, and would lower every bound.
void set_regions(std::span<const SwingMoments> locations, wire::BusResponse& response) {
  const auto [farthest, nearest] =
      std::ranges::minmax(locations, {}, &SwingMoments::get_total_amplitude);
  const double width = nearest.get_total_amplitude() - farthest.get_total_amplitude() + 1e-6;
  std::array<SwingMoments, region_count> regions;
  for (const SwingMoments& location : locations) {
    const double position =
        (location.get_total_amplitude() - farthest.get_total_amplitude()) / width;
    regions.at(static_cast<std::size_t>(position * region_count)).add_samples(location);
  }
  response.clear_regions();
  for (const SwingMoments& moments : regions) {
    if (moments.get_count() > 0) {
      wire::RegionResponse& region = *response.add_regions();
      region.set_share(moments.get_count() / perturbed_model_count / locations.size());
      *region.mutable_loss() = moments.to_response();
    }
  }
}

void set_swings(const BusMoments& moments, wire::BusResponse& response) {
  // The feeders that open in one sample period stand for about this many independent locations.
  constexpr double shed_location_count = 6;
  const auto locations = std::span(moments.steps).subspan(1);
  SwingMoments any_location;
  for (const SwingMoments& location : locations) {
    any_location.add_samples(location);
  }
  *response.mutable_any_location() = any_location.to_response();
  *response.mutable_shed() =
      moments.steps[0].to_response(any_location.get_covariance() / shed_location_count);
  set_regions(locations, response);
  for (int unit = 0; unit < response.units_size(); ++unit) {
    *response.mutable_units(unit)->mutable_trip() = moments.trips[unit].to_response();
  }
}

wire::BusResponse make_response_without_lines(const Grid& grid, UnitSet online_units,
                                              double nominal_hz) {
  wire::BusResponse response;
  response.set_online_units(online_units);
  double damping_mw = 0;
  double kinetic_energy_mw_s = 0;
  for (const Unit& unit : grid.units) {
    wire::UnitResponse& entry = *response.add_units();
    entry.set_kinetic_energy_mw_s(unit.get_kinetic_energy_mw_s());
    entry.set_max_mw(unit.max_mw);
    entry.set_governor_mw_per_hz(unit.max_mw / (unit.droop_pu * nominal_hz));
    entry.set_primary_response_mw(unit.primary_response_mw);
    entry.set_servo_time_s(unit.servo_time_s);
    entry.set_turbine_time_s(unit.turbine_time_s);

    damping_mw += unit.damping_pu * unit.rating_mva;
    kinetic_energy_mw_s += unit.get_kinetic_energy_mw_s();
  }
  set_generic_swings(response);
  response.set_mode_decay_per_s(damping_mw / (4 * kinetic_energy_mw_s));  // D / (2 M).
  return response;
}

}  // namespace

std::vector<std::string> build_response_models(const Grid& grid, std::uint64_t online_units,
                                               const SystemOptions& options) {
  wire::BusResponse response = make_response_without_lines(grid, online_units, options.nominal_hz);
  std::vector<std::string> models(grid.buses.size(), response.SerializeAsString());
  const bool has_lines = !grid.lines.empty() || grid.buses.size() == 1;
  if (!options.use_line_data || !has_lines || online_units == 0) {
    return models;
  }
  const Ensemble ensemble(grid, online_units, options.nominal_hz);
  response.set_slow_mode_rad_per_s(ensemble.get_frequencies_rad_per_s()[0]);
  response.set_fast_mode_rad_per_s(ensemble.get_frequencies_rad_per_s()[1]);
  for (std::size_t bus = 0; bus < models.size(); ++bus) {
    set_swings(ensemble.get_moments(bus), response);
    models[bus] = response.SerializeAsString();
  }
  return models;
}

}  // namespace zomara

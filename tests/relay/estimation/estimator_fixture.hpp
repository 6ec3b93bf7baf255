#pragma once

#include <algorithm>
#include <functional>
#include <span>
#include <vector>

#include "common/input/grid_files.hpp"
#include "common/protocol/incident.pb.h"
#include "ops/replay/steady_table.hpp"
#include "relay/estimation/deficit_estimator.hpp"
#include "relay/estimation/step_pool.hpp"
#include "sim/plant/plant.hpp"

namespace zomara {

inline const Grid& get_builtin_grid() {
  static const Grid grid = load_grid();
  return grid;
}

inline PlantSettings make_peak_settings(std::uint64_t seed = 1) {
  return {.seed = seed, .output_mw = get_builtin_grid().dispatches.front().output_mw};
}

/// The built-in plant with an estimator on some of its feeders. Times are seconds from the start.
class EstimatorFixture {
 public:
  static constexpr std::size_t feeder_stride = 23;
  static constexpr double loss_time_s = 4.007;

  explicit EstimatorFixture(const PlantSettings& settings = make_peak_settings(),
                            const SystemOptions& options = {})
      : plant(grid, settings, to_time(0)),
        header(make_steady_header(grid.units, settings.output_mw, to_time(loss_time_s - 1))),
        models(build_response_models(grid, header.online_units(), options)),
        load_scale_(header.load_mw() / sum_peak_mw(grid)) {
    for (std::size_t feeder = 0; feeder < grid.feeders.size(); feeder += feeder_stride) {
      estimators.emplace_back(options);
    }
    publish_table();
  }

  static GridTime to_time(double time_s) { return GridTime(1h) + from_seconds(time_s); }

  /// Gives `header` and `models` to every estimator.
  void publish_table() {
    for (std::size_t index = 0; index < estimators.size(); ++index) {
      estimators[index].set_table(header);
      estimators[index].set_model(
          parse_response_model(models[to_index(grid.feeders[index * feeder_stride].bus)]));
    }
  }

  void schedule_event(double time_s, PlantEvent event) {
    plant.schedule_event(to_time(time_s), std::move(event));
  }

  /// Calls `visit` with every confirmed estimate of every sample.
  void run_until(double time_s, const std::function<void(const DeficitEstimate&)>& visit = {}) {
    while (plant.get_time() < to_time(time_s)) {
      plant.advance_sample();
      for (std::size_t index = 0; index < estimators.size(); ++index) {
        if (is_paused && is_paused(index, plant.get_time())) {
          continue;
        }
        estimators[index].handle_sample(plant.get_samples()[index * feeder_stride]);
        if (visit && is_confirmed(estimators[index])) {
          visit(*estimators[index].get_estimate());
        }
      }
    }
  }

  /// Commands further feeders, spread over the grid, while their sum stays under `cut_mw`.
  void extend_cut(double cut_mw) {
    constexpr std::size_t coprime_stride = 37;
    for (; commanded_count_ < grid.feeders.size(); ++commanded_count_) {
      const auto feeder = to_id<FeederId>(commanded_count_ * coprime_stride % grid.feeders.size());
      const double load_mw = load_scale_ * grid[feeder].peak_mw;
      if (commanded_mw + load_mw > cut_mw) {
        break;
      }
      commanded_mw += load_mw;
      plant.command_breaker(plant.get_time(), {.feeder = feeder, .expiry = GridTime::max()});
    }
    for (DeficitEstimator& estimator : std::span(estimators).subspan(uninformed_count)) {
      estimator.set_expected_shed(commanded_mw);
    }
  }

  /// What a concentrator that hears every estimator would send.
  wire::FleetStep pool_steps() const {
    StepPool pool;
    for (std::size_t index = 0; index < estimators.size(); ++index) {
      const IncidentOnsets* incident = estimators[index].get_incident();
      // Each estimator stands for two relays of its bus.
      for (std::size_t relay = 2 * index; incident != nullptr && relay < 2 * index + 2; ++relay) {
        pool.add_step(to_id<FeederId>(relay), grid.feeders[index * feeder_stride].bus,
                      incident->onset, incident->step_mw);
      }
    }
    wire::IncidentStatus status;
    pool.write_step(plant.get_time(), status);
    return status.step();
  }

  std::size_t count_confirmed() const { return std::ranges::count_if(estimators, is_confirmed); }
  double sum_lost_mw() const { return sum_mw(plant.get_record().losses); }
  double sum_shed_mw() const { return sum_mw(plant.get_record().breakers); }

  const Grid& grid = get_builtin_grid();
  Plant plant;
  wire::TableHeader header;
  std::vector<std::string> models;
  std::vector<DeficitEstimator> estimators;
  std::function<bool(std::size_t estimator_index, GridTime time)> is_paused;
  double commanded_mw = 0;
  /// The first so many estimators are not told of the cut, like relays outside the scope.
  std::size_t uninformed_count = 0;

 private:
  static bool is_confirmed(const DeficitEstimator& estimator) {
    return estimator.get_incident() != nullptr && estimator.get_incident()->is_loss_confirmed;
  }

  template <typename Record>
  static double sum_mw(const std::vector<Record>& records) {
    double sum = 0;
    for (const Record& record : records) {
      sum += record.mw;
    }
    return sum;
  }

  static double sum_peak_mw(const Grid& grid) {
    double sum = 0;
    for (const Feeder& feeder : grid.feeders) {
      sum += feeder.peak_mw;
    }
    return sum;
  }

  double load_scale_;
  std::size_t commanded_count_ = 0;
};

}  // namespace zomara

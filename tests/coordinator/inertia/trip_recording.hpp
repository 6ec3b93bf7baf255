#pragma once

#include <set>
#include <vector>

#include "common/protocol/routing.hpp"
#include "concentrator/reports/trace_builder.hpp"
#include "coordinator/inertia/recorded_trip.hpp"
#include "coordinator/inertia/trip_fit.hpp"
#include "coordinator/inertia/trip_recorder.hpp"
#include "relay/node/load_filter.hpp"
#include "sim/plant/plant.hpp"
#include "sim/plant/true_parameters.hpp"

namespace zomara {

inline double compute_true_factor(const Grid& grid, const PlantSettings& settings,
                                  const std::vector<bool>& is_online) {
  const AcParameters truth = draw_true_parameters(grid, settings);
  double true_mw_s = 0;
  double nameplate_mw_s = 0;
  for (std::size_t index = 0; index < grid.units.size(); ++index) {
    if (is_online[index]) {
      true_mw_s += truth.units[index].get_kinetic_energy_mw_s();
      nameplate_mw_s += grid.units[index].get_kinetic_energy_mw_s();
    }
  }
  return true_mw_s / nameplate_mw_s;
}

/// Feeds a `TripRecorder` from the plant through the concentrators' trace code, with 15% of
/// reports lost. An oracle sheds the deficit, so the result does not depend on the shed decision.
class TripRecording {
 public:
  static constexpr GridTime start_time{1000s};

  TripRecording(const Grid& grid, const PlantSettings& settings)
      : plant(grid, settings, start_time),
        grid_(grid),
        settings_(settings),
        recorder_(grid),
        random_(settings.seed, 99),
        filters_(grid.feeders.size(), LoadFilter(settings.nominal_hz)) {
    for (std::uint32_t index = 0; index < concentrator_count; ++index) {
      shards_.emplace_back(grid, index, concentrator_count);
      builders_.emplace_back(grid);
    }
  }

  /// Returns the time of the trip.
  GridTime schedule_trip(UnitId unit) {
    const GridTime time = start_time + from_seconds(random_.draw_uniform(2, 3));
    plant.schedule_event(time, UnitTrip{unit});
    const GridTime command_time = time + from_seconds(random_.draw_uniform(0.06, 0.25));
    double missing_mw = random_.draw_uniform(0.9, 1.05) * settings_.output_mw[to_index(unit)];
    for (std::size_t index = 0; missing_mw > 0; index = (index + 37) % grid_.feeders.size()) {
      plant.command_breaker(command_time, {.feeder = to_id<FeederId>(index), .expiry = time + 1s});
      missing_mw -= plant.get_samples()[index].load_mw;
    }
    return time;
  }

  std::vector<RecordedTrip> collect_trips() {
    std::vector<RecordedTrip> trips;
    while (plant.get_time() <
           start_time + 8s +
               from_seconds(settings_.telemetry_period_s + settings_.telemetry_delay_s)) {
      plant.advance_sample();
      feed_recorder();
      const auto is_open = [this](FeederId id) {
        return plant.get_samples()[to_index(id)].breakers[grid_[id].breaker_index].is_open;
      };
      if (const auto trip = recorder_.poll_trip(plant.get_time(), is_open)) {
        trips.push_back(*trip);
      }
    }
    return trips;
  }

  std::vector<TripMeasurement> collect_measurements() {
    const SystemOptions options{.nominal_hz = settings_.nominal_hz,
                                .measurement_window_cycles = settings_.filter_cycles};
    std::vector<TripMeasurement> measurements;
    for (const RecordedTrip& trip : collect_trips()) {
      if (const auto measurement = fit_trip(grid_, options, trip)) {
        measurements.push_back(*measurement);
      }
    }
    return measurements;
  }

  Plant plant;
  std::set<BusId> silent_buses;        ///< Their relays send no reports.
  std::set<FeederId> untimed_feeders;  ///< No record of their openings has a time.

 private:
  static constexpr std::uint32_t concentrator_count = 3;

  void send_report(FeederId id, const Sample& sample) {
    const Feeder& feeder = grid_[id];
    const BreakerState breaker = sample.breakers[feeder.breaker_index];
    filters_[to_index(id)].add_sample(sample, breaker.is_open);
    const NodeId destination =
        get_report_destination(get_concentrators(grid_[feeder.substation], concentrator_count),
                               feeder.breaker_index, sample.time);
    if (random_.draw_bernoulli(0.85) && !silent_buses.contains(feeder.bus)) {
      builders_[destination.index].add_report(
          {.report = {.sample_time = sample.time,
                      .feeder = id,
                      .frequency_hz = static_cast<float>(sample.frequency_hz),
                      .voltage_pu = static_cast<float>(sample.voltage_pu),
                      .load_mw = static_cast<float>(filters_[to_index(id)].get_load_mw()),
                      .sampled_load_mw = static_cast<float>(sample.load_mw),
                      .breaker = breaker}});
    }
  }

  void feed_recorder() {
    for (const BreakerRecord& opening : plant.take_record().breakers) {
      wire::LogRecord record;
      record.set_feeder(to_index(opening.feeder));
      record.set_operation_count(opening.operation_count);
      // A relay that missed samples reports the opening before a neighbour that has its time.
      recorder_.add_opening(record);
      if (untimed_feeders.contains(opening.feeder)) {
        continue;
      }
      record.set_opened_ns(to_nanoseconds(plant.get_time()));
      if (random_.draw_bernoulli(0.9)) {
        record.set_load_mw(static_cast<float>(filters_[record.feeder()].get_load_mw()));
      }
      recorder_.add_opening(record);
    }
    for (std::size_t index = 0; index < grid_.feeders.size(); ++index) {
      send_report(to_id<FeederId>(index), plant.get_samples()[index]);
    }
    for (std::uint32_t index = 0; index < concentrator_count; ++index) {
      Outbox outbox;
      const std::array coordinators{NodeId{Role::coordinator, 0}};
      builders_[index].send_trace(plant.get_time(), shards_[index], coordinators, outbox);
      for (const OutgoingMessage& item : outbox) {
        recorder_.add_trace({Role::concentrator, index}, item.message->frequency_trace());
      }
    }
    if (plant.get_telemetry()) {
      recorder_.add_telemetry(*plant.get_telemetry());
    }
  }

  const Grid& grid_;
  PlantSettings settings_;
  TripRecorder recorder_;
  Random random_;
  std::vector<LoadFilter> filters_;
  std::vector<Shard> shards_;
  std::vector<TraceBuilder> builders_;
};

}  // namespace zomara

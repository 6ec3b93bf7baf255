#pragma once

#include <numeric>

#include "common/protocol/island_summaries.hpp"
#include "concentrator/decision/fleet_monitor.hpp"
#include "sim/plant/plant.hpp"
#include "sim/scenario/plant_schedule.hpp"
#include "sim/scenario/relay_selection.hpp"
#include "sim/scenario/scenario_executor.hpp"
#include "sim/verdict/verdict.hpp"
#include "support/nameplate_model.hpp"

namespace zomara {

/// Closes the loop of a plant through one `FleetMonitor`, with ideal relays and tables, and no
/// network. It needs no response models, so it runs many times faster than a study. A relay with
/// any fault neither reports nor trips.
class FleetRig {
 public:
  explicit FleetRig(Scenario scenario)
      : scenario_(std::move(scenario)),
        grid_(*scenario_.grid),
        plant_(grid_, scenario_.plant, time_zero - warm_up_time),
        monitor_(grid_, scenario_.options, 0, 2),
        command_times_(grid_.feeders.size(), distant_past) {
    for (std::size_t index = 0; index < grid_.feeders.size(); ++index) {
      ranking_.push_back(to_id<FeederId>(index));
    }
    // Consecutive feeders share a substation, so this key spreads equal prices.
    std::ranges::sort(ranking_, {}, [this](FeederId feeder) {
      return std::pair(grid_[feeder].continuity_price, to_index(feeder) * 0x9e3779b9U);
    });
    selections_ = select_relays(scenario_, ranking_);
    for (SchedulePlantEvent& entry : make_plant_schedule(scenario_, selections_, time_zero)) {
      plant_.schedule_event(entry.time, std::move(entry.event));
    }
    for (const std::optional<double>& output_mw : scenario_.plant.get_unit_outputs()) {
      telemetry_.add_is_online(output_mw.has_value());
      telemetry_.add_output_mw(static_cast<float>(output_mw.value_or(0)));
    }
    telemetry_.set_measured_ns(to_nanoseconds(plant_.get_time() - 1s));
  }

  /// Returns the verdict on shed and frequency.
  Verdict run_scenario() {
    while (plant_.get_time() < time_zero + from_seconds(scenario_.duration_s)) {
      plant_.advance_sample();
      telemetry_ = plant_.get_telemetry().value_or(telemetry_);
      if (const double time_s = to_seconds(plant_.get_time() - time_zero);
          time_s >= pause_start_s_ && time_s < pause_end_s_) {
        continue;
      }
      const GridTime now = plant_.get_time() + delivery_time;
      if (record_.tables.empty() || plant_.get_time().time_since_epoch() % 1s == 0s) {
        send_table(now);
      }
      const std::vector<bool> is_failed = list_failed_relays();
      send_line_positions(now);
      send_readings(now, is_failed);
      decision_durations_.emplace_back();
      // A frame that lacks a reading is taken at the second call.
      for (const GridTime time : {now, now + 3 * sample_period / 4}) {
        Outbox outbox;
        const MonotonicTime start_time = std::chrono::steady_clock::now();
        monitor_.handle_timer(time, outbox);
        decision_durations_.back() += std::chrono::steady_clock::now() - start_time;
        for (const wire::Message* previous = nullptr; const OutgoingMessage& item : outbox) {
          if (std::exchange(previous, item.message.get()) != item.message.get()) {
            const bool has_summary =
                item.message->has_incident_summary() || item.message->fact_update().has_summary();
            std::size_t& size = has_summary ? largest_summary_size_ : largest_message_size_;
            size = std::max(size, item.message->ByteSizeLong());
          }
        }
        follow_rounds(time, outbox, is_failed);
        command_units(time, outbox);
      }
    }
    append_plant_rows(plant_.get_record(), time_zero, record_);
    record_.initial_ranking = ranking_;
    return judge_shed(scenario_, record_);
  }

  /// The position of `line` reads as open from `time_s` on, although it is closed.
  void add_false_position(std::uint32_t line, double time_s) { false_positions_[line] = time_s; }

  /// The monitor receives nothing from `start_s` until `end_s`.
  void pause_monitor(double start_s, double end_s) {
    pause_start_s_ = start_s;
    pause_end_s_ = end_s;
  }

  const FleetMonitor& get_monitor() const { return monitor_; }
  const RunRecord& get_record() const { return record_; }

  /// By sample: the real time that the monitor took, for benchmarks.
  const std::vector<Duration>& get_decision_durations() const { return decision_durations_; }

  /// Of those that have no summary.
  std::size_t get_largest_message_size() const { return largest_message_size_; }
  std::size_t get_largest_summary_size() const { return largest_summary_size_; }

 private:
  static constexpr GridTime time_zero{100s};
  static constexpr Duration warm_up_time = 1s;
  static constexpr Duration delivery_time = 4ms;

  std::vector<bool> list_failed_relays() const {
    std::vector<bool> is_failed(grid_.feeders.size());
    const double time_s = to_seconds(plant_.get_time() - time_zero);
    for (std::size_t index = 0; index < selections_.size(); ++index) {
      const ScenarioEvent& event = scenario_.events[index];
      if (event.is_node_fault() && event.type != EventType::breaker_stuck && event.at_s <= time_s &&
          time_s < scenario_.get_end_s(event)) {
        for (const FeederId feeder : selections_[index]) {
          is_failed[to_index(feeder)] = true;
        }
      }
    }
    return is_failed;
  }

  bool is_open(FeederId feeder) const {
    return plant_.get_samples()[to_index(feeder)].breakers[grid_[feeder].breaker_index].is_open;
  }

  void send_table(GridTime now) {
    auto slice = std::make_shared<wire::TableSlice>();
    std::vector<float> bus_load_mw(grid_.buses.size());
    for (std::size_t index = 0; index < ranking_.size(); ++index) {
      const FeederId feeder = ranking_[index];
      const auto load_mw = static_cast<float>(is_open(feeder) ? 0 : plant_.get_feeder_mw(feeder));
      wire::TableRow& row = *slice->add_rows();
      row.set_feeder(to_index(feeder));
      row.set_state(grid_[feeder].is_sheddable && load_mw > 0 ? wire::FEEDER_ARMED
                                                              : wire::FEEDER_DISARMED);
      row.set_load_mw(load_mw);
      row.add_positions()->set_rank(index + 1);
      bus_load_mw[to_index(grid_[feeder].bus)] += load_mw;
    }
    *slice->mutable_header() = make_telemetry_header(grid_, telemetry_, now, bus_load_mw);
    for (std::uint32_t unit = 0; scenario_.options.unit_meters && unit < grid_.units.size();
         ++unit) {
      if (grid_.units[unit].control != UnitControl::none) {
        slice->mutable_header()->add_armed_units(unit);
      }
    }
    if (record_.tables.empty()) {
      monitor_.set_model(make_nameplate_model(grid_, bus_load_mw));
    }
    if (grid_.units.size() > max_tabled_unit_count) {
      monitor_.handle_unit_levels(now, make_unit_levels(grid_, telemetry_, now));
    }
    monitor_.handle_slice(now, slice);
    const double time_s = to_seconds(now - time_zero);
    record_.tables.push_back({TableVersion{record_.tables.size() + 1}, time_s, time_s});
  }

  /// Sets the masks of the breakers that the relay of `feeder` can trip.
  void set_masks(GridTime now, FeederId feeder, ProtectionStatus& status) const {
    for (const FeederId other : grid_[grid_[feeder].substation].feeders) {
      const std::uint64_t breaker = std::uint64_t{1} << grid_[other].breaker_index;
      const Duration command_age = now - command_times_[to_index(other)];
      if (is_open(other)) {
        status.open_breakers |= breaker;
      } else if (other == feeder || scenario_.options.backup_trip) {
        status.commanded_breakers |= command_age < 120ms ? breaker : 0;
        status.operable_breakers |= command_age > 10s && grid_[other].is_sheddable ? breaker : 0;
      }
    }
  }

  void send_line_positions(GridTime now) {
    wire::LinePositions positions;
    positions.set_sent_ns(to_nanoseconds(plant_.get_time()));
    for (const std::uint32_t line : plant_.list_reported_lines()) {
      positions.add_open_lines(line);
    }
    for (const auto& [line, time_s] : false_positions_) {
      if (to_seconds(plant_.get_time() - time_zero) >= time_s) {
        positions.add_open_lines(line);
      }
    }
    monitor_.handle_line_positions(now, {Role::plant}, positions);
  }

  void send_readings(GridTime now, const std::vector<bool>& is_failed) {
    std::vector<bool> has_link(grid_.buses.size());
    for (const Substation& substation : grid_.substations) {
      for (const FeederId feeder : substation.feeders) {
        const Sample& sample = plant_.get_samples()[to_index(feeder)];
        if (is_failed[to_index(feeder)] || std::isnan(sample.frequency_hz)) {
          continue;
        }
        has_link[to_index(substation.bus)] = true;
        ProtectionStatus status{.is_connected = true};
        set_masks(now, feeder, status);
        status.is_sample_valid =
            sample.voltage_pu > scenario_.options.undervoltage_pu &&
            std::abs(sample.frequency_hz / scenario_.options.nominal_hz - 1) < 0.1;
        monitor_.handle_report(now,
                               {.sample_time = sample.time,
                                .feeder = feeder,
                                .frequency_hz = static_cast<float>(sample.frequency_hz),
                                .voltage_pu = static_cast<float>(sample.voltage_pu),
                                .load_mw = static_cast<float>(plant_.get_feeder_mw(feeder)),
                                .sampled_load_mw = static_cast<float>(sample.load_mw),
                                .protection = status},
                               false);
      }
    }
    for (std::size_t unit = 0; scenario_.options.unit_meters && unit < grid_.units.size(); ++unit) {
      const UnitSample& sample = plant_.get_unit_samples()[unit];
      const BusId bus = grid_.units[unit].bus;
      if (sample.status != UnitStatus::missing &&
          (has_link[to_index(bus)] ||
           std::ranges::count(grid_.substations, bus, &Substation::bus) == 0)) {
        wire::MeterReading reading;
        reading.set_sample_index(to_sample_index(plant_.get_time()));
        reading.set_is_online(sample.status == UnitStatus::online);
        reading.set_offset_mw(sample.offset_mw);
        reading.set_has_trip_command(sample.has_trip_command);
        reading.add_output_mw(sample.output_mw);
        reading.add_output_mvar(sample.output_mvar);
        monitor_.handle_meter_reading(now, to_id<UnitId>(unit), reading);
      }
    }
  }

  void command_units(GridTime now, const Outbox& outbox) {
    for (const auto& [destination, message, fragment] : outbox) {
      if (const wire::UnitCommand& command = message->unit_command(); message->has_unit_command()) {
        plant_.command_unit(now + 2ms,
                            {UnitId{command.unit()}, command.is_trip(), command.offset_mw(),
                             command.held_mw(), to_grid_time(command.expiry_ns())});
      }
    }
  }

  void follow_rounds(GridTime now, const Outbox& outbox, const std::vector<bool>& is_failed) {
    const auto message = std::ranges::find_if(outbox, [now](const OutgoingMessage& outgoing) {
      return get_live_rank(outgoing.message->incident_summary(), to_nanoseconds(now)) > 0;
    });
    if (message == outbox.end()) {
      return;
    }
    const wire::IncidentSummary& whole = message->message->incident_summary();
    follow_round(now, whole, whole, is_failed);
    for (const wire::IncidentSummary& island : whole.islands()) {
      follow_round(now, whole, island, is_failed);
    }
  }

  /// `summary` is the part of `whole` for one island.
  void follow_round(GridTime now, const wire::IncidentSummary& whole,
                    const wire::IncidentSummary& summary, const std::vector<bool>& is_failed) {
    if (now >= to_grid_time(summary.round().expiry_ns())) {
      return;
    }
    std::vector<std::uint32_t> excluded(summary.excluded_feeders_size());
    std::partial_sum(summary.excluded_feeders().begin(), summary.excluded_feeders().end(),
                     excluded.begin());
    const auto is_running = [&](FeederId feeder) { return !is_failed[to_index(feeder)]; };
    for (const FeederId feeder : std::span(ranking_).first(summary.round().rank())) {
      const bool has_relay =
          scenario_.options.backup_trip
              ? std::ranges::any_of(grid_[grid_[feeder].substation].feeders, is_running)
              : is_running(feeder);
      if (&get_island_summary(whole, grid_[grid_[feeder].substation].feeders.front()) == &summary &&
          has_relay && grid_[feeder].is_sheddable && plant_.get_feeder_mw(feeder) > 0 &&
          !is_open(feeder) && now - command_times_[to_index(feeder)] > 10s &&
          !std::ranges::binary_search(excluded, to_index(feeder))) {
        command_times_[to_index(feeder)] = now;
        const BreakerState breaker =
            plant_.get_samples()[to_index(feeder)].breakers[grid_[feeder].breaker_index];
        plant_.command_breaker(now + 2ms, {.feeder = feeder,
                                           .table_version = record_.tables.back().version,
                                           .operation_count = breaker.operation_count,
                                           .expiry = now + 100ms});
      }
    }
  }

  Scenario scenario_;
  const Grid& grid_;
  Plant plant_;
  FleetMonitor monitor_;
  std::vector<FeederId> ranking_;
  std::vector<std::vector<FeederId>> selections_;  ///< By event.
  std::vector<GridTime> command_times_;            ///< By feeder.
  std::map<std::uint32_t, double> false_positions_;
  double pause_start_s_ = 0;
  double pause_end_s_ = 0;
  wire::UnitTelemetry telemetry_;
  RunRecord record_;
  std::vector<Duration> decision_durations_;
  std::size_t largest_message_size_ = 0;
  std::size_t largest_summary_size_ = 0;
};

}  // namespace zomara

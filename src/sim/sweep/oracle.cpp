#include "sim/sweep/oracle.hpp"

#include <cmath>
#include <set>
#include <utility>

#include "sim/plant/plant.hpp"
#include "sim/scenario/plant_schedule.hpp"
#include "sim/scenario/relay_selection.hpp"
#include "sim/scenario/scenario_executor.hpp"
#include "sim/verdict/island_history.hpp"
#include "sim/verdict/net_deficit.hpp"

namespace zomara {
namespace {

/// 250 ms less the slowest breaker's travel.
constexpr Duration command_delay = 170ms;
/// Load steps change the net deficit until 2 s after a loss.
constexpr double max_follow_up_s = 2.1;
/// The last feeder may pass the deficit by this much, which is inside every tolerance.
constexpr double max_excess_mw = 0.8 * get_shed_tolerance_mw(0);
/// The shares of a loss that are within the tolerance, with whole feeders.
constexpr double min_loss_share = 0.93;
constexpr double max_loss_share = 1.07;
/// Load wander alone separates the substations of a stable grid by a few mHz.
constexpr double max_spread_hz = 0.1;

std::vector<bool> find_inoperable_feeders(const RunRecord& record, double time_s) {
  std::vector<bool> is_inoperable(record.initial_ranking.size());
  for (const FaultRow& fault : record.faults) {
    if (fault.node.role == Role::relay && fault.type != FaultType::isolate &&
        fault.start_s <= time_s && time_s < fault.end_s) {
      is_inoperable[fault.node.index] = true;
    }
  }
  return is_inoperable;
}

/// The plant of `record`'s run with no relays, on a clock whose epoch is time 0.
class ScenarioPlant : public Plant {
 public:
  ScenarioPlant(const Scenario& scenario, const RunRecord& record)
      : Plant(*scenario.grid, scenario.plant, GridTime(from_seconds(record.plant_start_s))),
        end_time_(from_seconds(scenario.duration_s)),
        record_{.faults = record.faults,
                .tables = record.tables,
                .initial_ranking = record.initial_ranking} {
    const auto selections = select_relays(scenario, record.initial_ranking);
    for (SchedulePlantEvent& entry : make_plant_schedule(scenario, selections, GridTime())) {
      schedule_event(entry.time, std::move(entry.event));
    }
  }

  bool is_finished() const { return get_time() >= end_time_; }

  /// Advances one sample, and returns the record so far.
  const RunRecord& advance_record() {
    advance_sample();
    append_plant_rows(take_record(), GridTime(), record_);
    return record_;
  }

  const RunRecord& get_run_record() const { return record_; }

 private:
  GridTime end_time_;
  RunRecord record_;
};

class Oracle {
 public:
  /// It sheds `loss_share` of the losses plus `switched_load_share` of the lasting load steps.
  /// `recovery_delay_s` after an incident's last loss, it completes the cut to `max_loss_share`.
  Oracle(const Scenario& scenario, const RunRecord& record, double switched_load_share,
         double loss_share = 1, std::optional<double> recovery_delay_s = {})
      : scenario_(scenario),
        switched_load_share_(switched_load_share),
        loss_share_(loss_share),
        recovery_delay_s_(recovery_delay_s),
        plant_(scenario, record) {}

  Verdict run_scenario() {
    std::size_t row_count = 0;
    while (!plant_.is_finished()) {
      const RunRecord& record = plant_.advance_record();
      if (const std::size_t count = record.losses.size() + record.islands.size();
          std::exchange(row_count, count) != count) {
        incidents_ = group_incidents(scenario_, record);
        cuts_.resize(incidents_.size());
      }
      for (std::size_t index = 0; index < incidents_.size(); ++index) {
        advance_cut(incidents_[index], cuts_[index]);
      }
    }
    return judge_shed(scenario_, plant_.get_run_record());
  }

 private:
  /// The oracle's progress in one incident.
  struct Cut {
    std::size_t loss_count = 0;  ///< Those that it has acted on.
    double last_loss_s = 0;
    double remaining_mw = 0;    ///< The losses less the load that was commanded to open.
    double recovery_mw = 0;     ///< What the recovery shed will add.
    double last_command_s = 0;  ///< No feeder is commanded after this time.
  };

  void advance_cut(const RecordedIncident& incident, Cut& cut) {
    const GridTime now = plant_.get_time();
    const double time_s = to_seconds(now.time_since_epoch());
    for (; cut.loss_count < incident.losses.size(); ++cut.loss_count) {
      const LossRow& loss = incident.losses[cut.loss_count];
      const GridTime command_time = GridTime(from_seconds(loss.time_s)) + command_delay;
      if (command_time >= now + sample_period) {
        break;
      }
      cut.last_loss_s = loss.time_s;
      cut.remaining_mw += loss_share_ * loss.mw;
      cut.recovery_mw += (max_loss_share - loss_share_) * loss.mw;
      cut.last_command_s = loss.time_s + max_follow_up_s;
      open_feeders(incident, cut, command_time);
    }
    if (cut.recovery_mw > 0 && recovery_delay_s_ &&
        time_s >= cut.last_loss_s + *recovery_delay_s_) {
      cut.remaining_mw += std::exchange(cut.recovery_mw, 0);
      cut.last_command_s = std::max(cut.last_command_s, time_s);
    }
    if (cut.loss_count > 0) {
      open_feeders(incident, cut, now);  // For load that was added, or a relay that has recovered.
    }
  }

  void open_feeders(const RecordedIncident& incident, Cut& cut, GridTime time) {
    const double time_s = to_seconds(time.time_since_epoch());
    if (time_s > cut.last_command_s || time_s >= incident.end_s) {
      return;
    }
    // It foresees load that will drop, but sheds for added load only after the step.
    const auto get_switched_mw = [&](double until_s) {
      return get_switched_load_mw(scenario_, incident, cut.last_loss_s, until_s);
    };
    const double switched_mw =
        switched_load_share_ *
        std::min(get_switched_mw(scenario_.duration_s), std::max(0.0, get_switched_mw(time_s)));
    const RunRecord& record = plant_.get_run_record();
    const std::vector<bool> is_inoperable = find_inoperable_feeders(record, time_s);
    for (const FeederId id : record.initial_ranking) {
      const Feeder& feeder = (*scenario_.grid)[id];
      const BreakerState breaker =
          plant_.get_samples()[to_index(id)].breakers[feeder.breaker_index];
      const double mw = plant_.get_feeder_mw(id);
      const double missing_mw = cut.remaining_mw + switched_mw;
      if (feeder.is_sheddable && !breaker.is_open && !is_inoperable[to_index(id)] && mw > 0 &&
          mw - missing_mw < std::min(missing_mw, max_excess_mw) &&
          contains_bus(incident.island, feeder.bus) && opened_.insert(id).second) {
        cut.remaining_mw -= mw;
        plant_.command_breaker(
            time, {.feeder = id, .operation_count = breaker.operation_count, .expiry = time + 1s});
      }
    }
  }

  const Scenario& scenario_;
  double switched_load_share_;
  double loss_share_;
  std::optional<double> recovery_delay_s_;
  ScenarioPlant plant_;
  std::set<FeederId> opened_;
  std::vector<RecordedIncident> incidents_;  ///< They point into the plant's record.
  std::vector<Cut> cuts_;                    ///< By incident.
};

}  // namespace

Verdict run_oracle(const Scenario& scenario, const RunRecord& record) {
  const auto get_severity = [](const Verdict& verdict) {
    return std::pair(verdict.is_collapsed, verdict.violations.size());
  };
  Verdict best = Oracle(scenario, record, 1).run_scenario();
  const bool has_switched_load =
      std::ranges::any_of(best.incidents, [](const IncidentSummary& incident) {
        return incident.net_deficit_mw != incident.deficit_mw;
      });
  for (const double share : {0.75, 0.5, 0.25, 0.0}) {
    if (has_switched_load && !best.is_passed()) {
      best =
          std::ranges::min(best, Oracle(scenario, record, share).run_scenario(), {}, get_severity);
    }
  }
  for (const double loss_share : {max_loss_share, min_loss_share}) {
    if (!best.is_passed()) {
      best = std::ranges::min(best, Oracle(scenario, record, 1, loss_share).run_scenario(), {},
                              get_severity);
    }
  }
  for (const double loss_share : {1.0, min_loss_share}) {
    for (const double delay_s : {2, 4, 6, 8}) {
      if (!best.is_passed() && !best.is_collapsed) {
        best =
            std::ranges::min(best, Oracle(scenario, record, 1, loss_share, delay_s).run_scenario(),
                             {}, get_severity);
      }
    }
  }
  return best;
}

RunRecord run_without_shed(const Scenario& scenario, const RunRecord& record) {
  ScenarioPlant plant(scenario, record);
  while (!plant.is_finished()) {
    plant.advance_record();
  }
  return plant.get_run_record();
}

bool has_swing_before_loss(const RunRecord& record) {
  const auto row = std::ranges::find_if(record.frequency, [](const FrequencyRow& sample) {
    return sample.max_hz - sample.min_hz > max_spread_hz;
  });
  return row != record.frequency.end() &&
         (record.losses.empty() || row->time_s < record.losses.front().time_s);
}

bool is_grid_unstable(const Scenario& scenario) {
  Plant plant(*scenario.grid, scenario.plant, GridTime());
  while (plant.get_time() < GridTime(from_seconds(scenario.duration_s))) {
    plant.advance_sample();
    const FrequencyRecord& row = plant.get_record().frequency.back();
    if (row.max_hz - row.min_hz > max_spread_hz) {
      return true;
    }
  }
  return false;
}

}  // namespace zomara

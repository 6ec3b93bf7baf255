#include "sim/sweep/oracle.hpp"

#include <cmath>
#include <set>

#include "sim/plant/plant.hpp"
#include "sim/scenario/plant_schedule.hpp"
#include "sim/scenario/relay_selection.hpp"

namespace zomara {
namespace {

/// 250 ms less the slowest breaker's travel.
constexpr Duration command_delay = 170ms;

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

class Oracle {
 public:
  Oracle(const Scenario& scenario, const RunRecord& record)
      : scenario_(scenario),
        record_(record),
        plant_(*scenario.grid, scenario.plant, GridTime()),
        load_mw_(scenario.grid->feeders.size()) {
    const auto selections = select_relays(scenario, record.initial_ranking);
    for (SchedulePlantEvent& entry : make_plant_schedule(scenario, selections, GridTime())) {
      plant_.schedule_event(entry.time, std::move(entry.event));
    }
  }

  bool run_scenario() {
    std::size_t relieved_count = 0;
    while (plant_.get_time() < GridTime(from_seconds(scenario_.duration_s))) {
      plant_.advance_sample();
      measure_loads();
      const std::vector<LossRecord>& losses = plant_.get_record().losses;
      while (relieved_count < losses.size() &&
             losses[relieved_count].time + command_delay < plant_.get_time() + sample_period) {
        if (!relieve_loss(losses[relieved_count++])) {
          return false;
        }
      }
      if (!losses.empty() && !is_frequency_within_limits(losses.back().time)) {
        return false;
      }
    }
    return true;
  }

 private:
  void measure_loads() {
    const bool is_first_sample = plant_.get_time() == GridTime(sample_period);
    for (std::size_t index = 0; index < load_mw_.size(); ++index) {
      const Sample& sample = plant_.get_samples()[index];
      if (is_first_sample || std::abs(sample.voltage_pu - 1) < 0.002) {
        load_mw_[index] = sample.load_mw;
      }
    }
  }

  /// Returns false if the operable load is more than 10% short of the loss.
  bool relieve_loss(const LossRecord& loss) {
    const GridTime time = loss.time + command_delay;
    const auto is_inoperable =
        find_inoperable_feeders(record_, to_seconds(time.time_since_epoch()));
    remaining_mw_ += loss.mw;
    for (const FeederId id : record_.initial_ranking) {
      const Feeder& feeder = (*scenario_.grid)[id];
      const BreakerState breaker =
          plant_.get_samples()[to_index(id)].breakers[feeder.breaker_index];
      const double mw = load_mw_[to_index(id)];
      if (feeder.is_sheddable && !breaker.is_open && !is_inoperable[to_index(id)] && mw > 0 &&
          mw < 2 * remaining_mw_ && opened_.insert(id).second) {
        remaining_mw_ -= mw;
        plant_.command_breaker(
            time, {.feeder = id, .operation_count = breaker.operation_count, .expiry = time + 1s});
      }
    }
    return remaining_mw_ <= get_shed_tolerance_mw(loss.mw);
  }

  bool is_frequency_within_limits(GridTime last_loss_time) const {
    const SystemOptions& options = scenario_.options;
    const FrequencyRecord& sample = plant_.get_record().frequency.back();
    const bool must_be_steady = to_seconds(sample.time - last_loss_time) >= loss_recovery_s;
    return sample.min_hz > (must_be_steady ? options.steady_minimum_hz : options.minimum_hz) &&
           sample.max_hz < options.maximum_hz;
  }

  const Scenario& scenario_;
  const RunRecord& record_;
  Plant plant_;
  std::vector<double> load_mw_;  ///< By feeder, as last read at nominal voltage.
  std::set<FeederId> opened_;
  double remaining_mw_ = 0;
};

}  // namespace

bool can_oracle_save(const Scenario& scenario, const RunRecord& record) {
  return Oracle(scenario, record).run_scenario();
}

}  // namespace zomara

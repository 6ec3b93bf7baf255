#include "concentrator/decision/island_monitor.hpp"

#include <numeric>

namespace zomara {
namespace {

/// In MW s/Hz. A machine of 100 kVA has more.
constexpr double min_inertia = 0.01;

/// An uncertain import counts only if it differs from the imbalance by this many standard errors.
constexpr double swing_sigmas = 3;

/// Two buses of one island differ by their swing, and by the fall in one sample.
constexpr float max_neighbor_difference_hz = 0.1F;

/// The lowest frequency on which two adjacent buses agree, among those that `trace` ignores, or
/// NaN. They may be an island that has not been found, whose fixed stages no summary may block.
float find_excluded_deviation_hz(const Grid& grid, const FleetTrace& trace, const BusFrame& frame) {
  float lowest_hz = NAN;
  for (const Line& line : grid.lines) {
    const std::size_t from = to_index(line.from_bus);
    const std::size_t to = to_index(line.to_bus);
    if (trace.is_excluded(from) && trace.is_excluded(to) &&
        std::abs(frame.deviations_hz[from] - frame.deviations_hz[to]) <
            max_neighbor_difference_hz) {
      lowest_hz = std::fmin(lowest_hz, frame.deviations_hz[from]);
    }
  }
  return lowest_hz;
}

/// Unmetered generation may be on either side of a nearly balanced split. Such a split is found
/// late, so the island's swing equation has had time to size it, and may do that more exactly.
IslandDeficit correct_by_frequency(IslandDeficit deficit, const DeficitEstimator& estimator,
                                   SampleIndex onset_index, const ShedSchedule& schedule) {
  constexpr int window_count = count_samples(300ms);
  constexpr double swing_error_share = 0.2;
  if (estimator.get_newest_index() - onset_index < window_count + schedule.jump_count) {
    return deficit;
  }
  const double mw = estimator.measure_imbalance_mw(window_count);
  const PowerEstimate measured{
      mw, std::hypot(estimator.get_resolution_mw() / 2, swing_error_share * mw)};
  // Machines that slip poles pass for a late split too, and have a large imbalance.
  if (std::abs(mw) < 2 * estimator.get_resolution_mw() &&
      2 * measured.sigma_mw < std::min(deficit.import.sigma_mw, deficit.imbalance.sigma_mw)) {
    deficit.import = deficit.imbalance = measured;
  }
  return deficit;
}

}  // namespace

IslandMonitor::IslandMonitor(const Grid& whole, const SystemOptions& options,
                             std::vector<std::size_t> buses)
    : schedule_(options),
      grid_(whole, std::move(buses)),
      estimator_(grid_.get_grid(), options),
      detector_(options),
      batteries_(grid_.get_grid(), options),
      generation_(grid_.get_grid(), options),
      planner_(options) {
  for (const Feeder& feeder : whole.feeders) {
    has_feeder_.push_back(grid_.find_bus(feeder.bus).has_value());
  }
  for (const Substation& substation : whole.substations) {
    if (grid_.find_bus(substation.bus) && !substation.feeders.empty()) {
      substations_.push_back(to_index(substation.feeders.front()));
    }
  }
  std::ranges::sort(substations_);
}

void IslandMonitor::set_model(const wire::GridModel& model) {
  const wire::GridModel own_model = grid_.restrict_model(model);
  open_lines_.assign(own_model.open_lines().begin(), own_model.open_lines().end());
  estimator_.set_model(own_model);
}

void IslandMonitor::set_header(const wire::TableHeader& header, const wire::GridModel& model,
                               const GridFrame& frame) {
  estimator_.set_header(grid_.restrict_header(header, model, frame));
}

void IslandMonitor::continue_from(const IslandMonitor& parent,
                                  const std::deque<GridFrame>& frames) {
  std::vector<GridFrame> own_frames;
  own_frames.reserve(frames.size());
  for (const GridFrame& frame : frames) {
    own_frames.push_back(grid_.restrict_frame(frame));
  }
  estimator_.continue_from(parent.estimator_, own_frames);
  for (const GridFrame& frame : own_frames) {
    batteries_.add_frame(frame, estimator_);
  }
}

/// The promise is for the import, so that sets the tolerance. Within it, the cut aims at what the
/// island lacks.
void IslandMonitor::add_split(SampleIndex onset_index, const IslandDeficit& deficit,
                              bool follows_loss) {
  if (!estimator_.has_samples()) {
    return;
  }
  const auto [import, imbalance, supply_mw] =
      follows_loss ? deficit : correct_by_frequency(deficit, estimator_, onset_index, schedule_);
  const double inertia = estimator_.get_swing_model().get_inertia(estimator_.get_newest_index());
  const double safe_mw = imbalance.mean_mw + schedule_.get_safe_surplus_mw(inertia);
  // An import omits what an unfinished incident has left.
  PowerEstimate size = imbalance;
  // Models measure a swinging import less exactly than setpoints give the imbalance.
  const bool is_import_uncertain =
      import.sigma_mw > 2 * imbalance.sigma_mw &&
      std::abs(import.mean_mw - imbalance.mean_mw) < swing_sigmas * import.sigma_mw;
  if (!follows_loss && import.sigma_mw == 0) {
    size.mean_mw = 0;  // The split preceded the samples, and governors have answered it.
  } else if (!follows_loss && !is_import_uncertain) {
    size.mean_mw = std::min(std::clamp(imbalance.mean_mw, import.mean_mw - import.sigma_mw / 2,
                                       import.mean_mw + import.sigma_mw / 2),
                            safe_mw);
  }
  const double aim_mw =
      std::min(imbalance.mean_mw, std::midpoint(size.mean_mw, add_tolerance(size.mean_mw)));
  generation_.add_split(-imbalance.mean_mw, estimator_);
  estimator_.add_split({.first_index = onset_index,
                        .size = size,
                        .supply_mw = supply_mw,
                        .extra_mw = std::max(0.0, aim_mw - size.mean_mw)});
}

std::optional<GridSplit> IslandMonitor::add_frame(const GridFrame& frame,
                                                  const ReportedLines& reported_lines) {
  const GridFrame own_frame = grid_.restrict_frame(frame);
  frame_index_ = frame.buses.index;
  estimator_.add_frame(own_frame);
  batteries_.add_frame(own_frame, estimator_);
  generation_.add_frame(estimator_);
  excluded_deviation_hz_ =
      find_excluded_deviation_hz(grid_.get_grid(), estimator_.get_trace(), own_frame.buses);
  const std::optional<SplitFinding> finding =
      detector_.add_frame(own_frame, estimator_, open_lines_, grid_.restrict_lines(reported_lines));
  return finding ? std::optional(size_split(estimator_, *finding, schedule_.jump_count))
                 : std::nullopt;
}

std::optional<wire::IncidentSummary> IslandMonitor::plan_round(GridTime now,
                                                               const ShedLedger& ledger,
                                                               bool may_decide) {
  if (!estimator_.has_samples()) {
    return std::nullopt;
  }
  planner_.update_incident(estimator_);
  // An island with no machine is dead, and a shed cannot help it.
  if (!may_decide || !has_machine() ||
      !(planner_.is_disturbed(estimator_) || batteries_.get_lost_mw() > 0)) {
    estimator_.set_unread_load({});
    return std::nullopt;
  }
  std::optional<wire::IncidentSummary> summary =
      planner_.plan_round(now, estimator_, ledger, has_feeder_, batteries_);
  estimator_.set_unread_load(grid_.restrict_load(planner_.get_unread_load()));
  // Only the highest live round is sent, so the ledger must not count a lower one.
  const bool is_superseded = summary && now < to_grid_time(get_round().expiry_ns()) &&
                             (summary->round().rank() < get_round().rank() ||
                              summary->round().order_id() != get_round().order_id());
  return is_superseded ? std::nullopt : summary;
}

std::vector<wire::UnitCommand> IslandMonitor::plan_unit_commands(bool may_decide,
                                                                 DecisionTurn turn) {
  std::vector<wire::UnitCommand> commands =
      batteries_.list_commands(may_decide, planner_.has_cut());
  if (may_decide && estimator_.has_samples()) {
    std::ranges::move(generation_.plan_commands(estimator_, turn), std::back_inserter(commands));
  }
  return commands;
}

bool IslandMonitor::has_machine() const {
  return estimator_.get_swing_model().get_inertia(estimator_.get_newest_index()) > min_inertia;
}

bool IslandMonitor::adopt_round(GridTime now, const wire::IncidentSummary& summary,
                                ShedLedger& ledger) {
  const wire::ShedRound& round = summary.round();
  const wire::ShedRound& current = summary_.round();
  const GridTime expiry = to_grid_time(round.expiry_ns());
  if (expiry <= now || expiry > now + 1s || round.issued_ns() < 0 ||
      round.issued_ns() > round.expiry_ns() || round.onset_ns() < 0) {
    return false;
  }
  ledger.add_round(now, summary, has_feeder_);
  if (now < to_grid_time(current.expiry_ns()) &&
      (round.order_id() != current.order_id() ||
       std::pair(round.rank(), round.issued_ns()) <=
           std::pair(current.rank(), current.issued_ns()))) {
    return false;
  }
  *summary_.mutable_round() = round;
  *summary_.mutable_excluded_feeders() = summary.excluded_feeders();
  *summary_.mutable_stuck_feeders() = summary.stuck_feeders();
  return true;
}

wire::IncidentSummary IslandMonitor::make_summary() const {
  wire::IncidentSummary summary = summary_;
  summary.set_deviation_hz(
      std::fmin(estimator_.get_trace().get_lowest_deviation_hz(), excluded_deviation_hz_));
  if (frame_index_ - estimator_.get_newest_index() > ShedSchedule::max_fault_count) {
    summary.set_deviation_hz(NAN);
  }
  return summary;
}

}  // namespace zomara

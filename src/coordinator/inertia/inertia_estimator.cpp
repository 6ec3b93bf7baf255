#include "coordinator/inertia/inertia_estimator.hpp"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <set>

#include "common/protocol/routing.hpp"
#include "coordinator/inertia/trace_history.hpp"

namespace zomara {
namespace {

/// From the telemetry that shows a unit offline until neighbours have logged every opening.
constexpr Duration recording_time = 3500ms;

/// A smaller loss is hidden by load noise.
constexpr double min_loss_share = 0.015;

constexpr std::size_t max_fitted_trace_count = 3;

/// After a longer gap the trace may lack the trip, and noise would be fitted as a huge inertia.
constexpr Duration max_telemetry_gap = 1500ms;
/// A fit further from the nameplates than this is wrong itself.
constexpr double min_plausible_factor = 0.6;
constexpr double max_plausible_factor = 1.5;
/// How much the factor may change between trips.
constexpr double drift_relative_sigma = 0.015;

std::int64_t to_sample(std::int64_t time_ns) { return Duration(time_ns) / sample_period; }

}  // namespace

InertiaFactor update_inertia_factor(const InertiaFactor& prior, const InertiaFactor& measurement) {
  // A Kalman update of the logarithm. An innovation larger than the prior allows shows that the
  // prior was wrong, as a nameplate can be, so its variance is raised to match.
  const double innovation = std::log(measurement.value / prior.value);
  const double prior_sigma =
      std::max(std::hypot(prior.relative_sigma, drift_relative_sigma), std::abs(innovation));
  const double gain =
      std::pow(prior_sigma / std::hypot(prior_sigma, measurement.relative_sigma), 2);
  return {prior.value * std::exp(gain * innovation), std::sqrt(gain) * measurement.relative_sigma};
}

class InertiaEstimator::Implementation {
 public:
  Implementation(const Grid& grid, const SystemOptions& options, std::uint32_t concentrator_count)
      : grid_(grid),
        nominal_hz_(options.nominal_hz),
        histories_(concentrator_count),
        openings_(grid.feeders.size()) {}

  void add_trace(NodeId concentrator, const wire::FrequencyTrace& trace) {
    if (concentrator.index < histories_.size()) {
      histories_[concentrator.index].add_trace(trace);
    }
  }

  void add_telemetry(const wire::UnitTelemetry& telemetry) {
    const auto& outputs_mw = telemetry.output_mw();
    if (telemetry.is_online_size() != std::ssize(grid_.units) ||
        outputs_mw.size() != std::ssize(grid_.units) ||
        !std::isfinite(std::accumulate(outputs_mw.begin(), outputs_mw.end(), 0.0)) ||
        telemetry.measured_ns() <= telemetry_.measured_ns()) {
      return;
    }
    if (!pending_ &&
        Duration(telemetry.measured_ns() - telemetry_.measured_ns()) <= max_telemetry_gap) {
      pending_ = detect_trip(telemetry_, telemetry);
    }
    telemetry_ = telemetry;
  }

  void add_opening(const wire::LogRecord& record) {
    if (record.feeder() >= openings_.size() || !record.has_opened_ns()) {
      return;
    }
    Opening& opening = openings_[record.feeder()];
    const std::int64_t sample = to_sample(record.opened_ns());
    if (sample > opening.sample) {
      opening = {.sample = sample};
    }
    if (sample == opening.sample && record.has_load_mw() && std::isfinite(record.load_mw())) {
      opening.load_mw = record.load_mw();
    }
  }

  std::optional<InertiaMeasurement> poll_measurement(GridTime now) {
    if (!pending_ || now < to_grid_time(pending_->offline_ns) + recording_time) {
      return std::nullopt;
    }
    PendingTrip pending = *std::exchange(pending_, std::nullopt);
    const std::optional<std::int64_t> onset = find_onset(pending);
    if (!onset) {
      return std::nullopt;
    }
    collect_traces(*onset, pending.trip);
    collect_shed(*onset, pending.trip);
    const std::optional<InertiaFactor> factor =
        pending.trip.traces.empty() ? std::nullopt : fit_inertia(grid_, nominal_hz_, pending.trip);
    if (!factor || factor->value < min_plausible_factor || factor->value > max_plausible_factor) {
      return std::nullopt;
    }
    return InertiaMeasurement{GridTime(*onset * sample_period), *factor};
  }

 private:
  struct PendingTrip {
    RecordedTrip trip;
    std::int64_t online_ns = 0;  ///< The two readings between which the unit tripped.
    std::int64_t offline_ns = 0;
  };

  struct Opening {
    std::int64_t sample = -1;
    std::optional<double> load_mw;
  };

  static std::optional<PendingTrip> detect_trip(const wire::UnitTelemetry& before,
                                                const wire::UnitTelemetry& after) {
    RecordedTrip trip{.is_online = {after.is_online().begin(), after.is_online().end()},
                      .output_mw = {before.output_mw().begin(), before.output_mw().end()}};
    int tripped_count = 0;
    for (int index = 0; index < before.is_online_size(); ++index) {
      if (before.is_online(index) && !after.is_online(index)) {
        trip.unit = to_id<UnitId>(index);
        ++tripped_count;
      }
    }
    const double load_mw = std::accumulate(trip.output_mw.begin(), trip.output_mw.end(), 0.0);
    if (tripped_count != 1 || trip.output_mw[to_index(trip.unit)] <= min_loss_share * load_mw ||
        std::count(trip.is_online.begin(), trip.is_online.end(), true) == 0) {
      return std::nullopt;
    }
    return PendingTrip{std::move(trip), before.measured_ns(), after.measured_ns()};
  }

  /// Returns the onset that most concentrators show.
  std::optional<std::int64_t> find_onset(const PendingTrip& pending) const {
    std::multiset<std::int64_t> onsets;
    std::optional<std::int64_t> best;
    for (const TraceHistory& history : histories_) {
      if (const auto onset =
              history.find_onset(to_sample(pending.online_ns), to_sample(pending.offline_ns) + 1)) {
        onsets.insert(*onset);
        best = !best || onsets.count(*onset) > onsets.count(*best) ? onset : best;
      }
    }
    return best;
  }

  void collect_traces(std::int64_t onset, RecordedTrip& trip) const {
    const auto count = static_cast<std::uint32_t>(histories_.size());
    for (std::uint32_t index = 0; index < count && trip.traces.size() < max_fitted_trace_count;
         ++index) {
      std::set<BusId> buses;
      for (const SubstationId id :
           list_served_substations(grid_, {Role::concentrator, index}, count)) {
        buses.insert(grid_[id].bus);
      }
      RecordedTrace trace{{buses.begin(), buses.end()},
                          histories_[index].extract_deviations(onset)};
      if (!trace.samples.empty() && !buses.empty()) {
        trace.initial_rocof_hz_per_s = histories_[index].fit_initial_rocof_hz_per_s(onset);
        trip.traces.push_back(std::move(trace));
      }
    }
  }

  /// A neighbour's record has no load, so it takes the feeder's share of total generation.
  void collect_shed(std::int64_t onset, RecordedTrip& trip) const {
    double peak_mw = 0;
    for (const Feeder& feeder : grid_.feeders) {
      peak_mw += feeder.peak_mw;
    }
    const double load_scale =
        std::accumulate(trip.output_mw.begin(), trip.output_mw.end(), 0.0) / peak_mw;
    trip.shed_mw.resize(trip_sample_count);
    for (std::size_t index = 0; index < openings_.size(); ++index) {
      const std::int64_t offset = openings_[index].sample - onset;
      if (offset >= 0 && offset < trip_sample_count) {
        trip.shed_mw[offset] +=
            openings_[index].load_mw.value_or(load_scale * grid_.feeders[index].peak_mw);
      }
    }
  }

  const Grid& grid_;
  double nominal_hz_;
  std::vector<TraceHistory> histories_;  ///< By concentrator.
  std::vector<Opening> openings_;        ///< By feeder: its newest.
  wire::UnitTelemetry telemetry_;
  std::optional<PendingTrip> pending_;
};

InertiaEstimator::InertiaEstimator(const Grid& grid, const SystemOptions& options,
                                   const ServerCounts& server_counts)
    : implementation_(
          std::make_unique<Implementation>(grid, options, server_counts.concentrator_count)) {}

InertiaEstimator::~InertiaEstimator() = default;

void InertiaEstimator::add_trace(NodeId concentrator, const wire::FrequencyTrace& trace) {
  implementation_->add_trace(concentrator, trace);
}

void InertiaEstimator::add_telemetry(const wire::UnitTelemetry& telemetry) {
  implementation_->add_telemetry(telemetry);
}

void InertiaEstimator::add_opening(const wire::LogRecord& record) {
  implementation_->add_opening(record);
}

std::optional<InertiaMeasurement> InertiaEstimator::poll_measurement(GridTime now) {
  return implementation_->poll_measurement(now);
}

}  // namespace zomara

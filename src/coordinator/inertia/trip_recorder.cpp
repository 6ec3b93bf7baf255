#include "coordinator/inertia/trip_recorder.hpp"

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

/// A smaller loss is hidden by load noise, and by what the unit's Mvar do to the voltage.
constexpr double min_loss_share = 0.05;

/// The phasor filter delays the steepest fall, so a recording starts this many samples before it.
constexpr int lead_sample_count = 2;

/// After a longer gap the unit's output at the trip is not known.
constexpr Duration max_telemetry_gap = 15s;

std::int64_t to_sample(std::int64_t time_ns) { return Duration(time_ns) / sample_period; }

}  // namespace

class TripRecorder::Implementation {
 public:
  Implementation(const Grid& grid, std::uint32_t concentrator_count)
      : grid_(grid),
        histories_(concentrator_count),
        openings_(grid.feeders.size()),
        timings_(grid.feeders.size()) {}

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
    if (pending_ && Duration(telemetry.measured_ns() - pending_->offline_ns) > max_telemetry_gap) {
      pending_.reset();  // Only the leader polls, and this node has not become it.
    }
    if (!pending_ &&
        Duration(telemetry.measured_ns() - telemetry_.measured_ns()) <= max_telemetry_gap) {
      pending_ = detect_trip(telemetry_, telemetry);
    } else if (pending_ && !std::ranges::equal(telemetry_.is_online(), telemetry.is_online()) &&
               Duration(telemetry_.measured_ns() - pending_->offline_ns) <
                   trip_sample_count * sample_period) {
      pending_.reset();  // Another unit may have switched within the fitted window.
    }
    telemetry_ = telemetry;
  }

  void set_open_lines(std::vector<std::uint32_t> lines) { open_lines_ = std::move(lines); }

  void add_opening(const wire::LogRecord& record) {
    if (record.feeder() >= openings_.size()) {
      return;
    }
    update_timing(record, timings_[record.feeder()]);
    if (!record.has_opened_ns()) {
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

  std::shared_ptr<const RecordedTrip> poll_trip(GridTime now,
                                                const std::function<bool(FeederId)>& is_open) {
    if (!pending_ || now < to_grid_time(pending_->offline_ns) + recording_time) {
      return nullptr;
    }
    std::shared_ptr<const RecordedTrip> trip = complete_trip(*pending_, is_open);
    pending_.reset();
    return trip;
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

  /// Whether any record of a feeder's newest opening has a time.
  struct Timing {
    std::uint32_t operation_count = 0;
    /// If none has: the time of the newest telemetry when the first record arrived.
    std::optional<std::int64_t> untimed_telemetry_ns;
  };

  void update_timing(const wire::LogRecord& record, Timing& timing) const {
    if (record.operation_count() > timing.operation_count) {
      timing = {record.operation_count(), telemetry_.measured_ns()};
    }
    if (record.operation_count() == timing.operation_count && record.has_opened_ns()) {
      timing.untimed_telemetry_ns.reset();
    }
  }

  /// The fit would take the load of such an opening for inertia. Telemetry is late, so a record
  /// that follows the trip can precede the last reading with the unit online.
  bool may_have_untimed_opening(const PendingTrip& pending) const {
    return std::ranges::any_of(timings_, [&](const Timing& timing) {
      return timing.untimed_telemetry_ns >= pending.online_ns - max_telemetry_gap.count();
    });
  }

  std::optional<PendingTrip> detect_trip(const wire::UnitTelemetry& before,
                                         const wire::UnitTelemetry& after) const {
    RecordedTrip trip;
    Dispatch dispatch;
    int tripped_count = 0;
    for (int index = 0; index < before.is_online_size(); ++index) {
      dispatch.output_mw.push_back(before.is_online(index) ? before.output_mw(index) : 0);
      if (before.is_online(index) && !after.is_online(index)) {
        trip.unit = to_id<UnitId>(index);
        trip.loss_mw = before.output_mw(index);
        ++tripped_count;
      } else if (before.is_online(index) && before.output_mw(index) == 0) {
        dispatch.idle_units.push_back(to_id<UnitId>(index));
      }
    }
    const double generation_mw =
        std::accumulate(dispatch.output_mw.begin(), dispatch.output_mw.end(), 0.0);
    if (tripped_count != 1 || trip.loss_mw <= min_loss_share * generation_mw) {
      return std::nullopt;
    }
    trip.point = make_operating_point(grid_, dispatch);
    trip.point.open_lines.assign(open_lines_.begin(), open_lines_.end());
    return PendingTrip{std::move(trip), before.measured_ns(), after.measured_ns()};
  }

  std::shared_ptr<const RecordedTrip> complete_trip(
      PendingTrip& pending, const std::function<bool(FeederId)>& is_open) const {
    const std::optional<std::int64_t> onset = find_onset(pending);
    if (!onset || may_have_untimed_opening(pending)) {
      return nullptr;
    }
    const std::int64_t first = *onset - lead_sample_count;
    RecordedTrip& trip = pending.trip;
    for (std::size_t index = 0; index < openings_.size(); ++index) {
      if (openings_[index].sample < first && is_open(to_id<FeederId>(index))) {
        trip.point.load_mw[to_index(grid_.feeders[index].bus)] -= grid_.feeders[index].peak_mw;
      }
    }
    const double peak_mw =
        std::accumulate(trip.point.load_mw.begin(), trip.point.load_mw.end(), 0.0);
    if (!collect_traces(first, peak_mw, trip)) {
      return nullptr;
    }
    collect_openings(first, trip.trace.initial_load_mw / peak_mw, trip);
    trip.start_time = GridTime((first - 1) * sample_period);
    return std::make_shared<RecordedTrip>(std::move(trip));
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

  /// Returns 1 or 0 by bus and sample: whether it is in the means of `concentrator`.
  Eigen::ArrayXXd find_measured_buses(std::uint32_t concentrator, std::int64_t first) const {
    Eigen::ArrayXXd is_measured = Eigen::ArrayXXd::Zero(grid_.buses.size(), trip_sample_count);
    for (const SubstationId id :
         list_served_substations(grid_, {Role::concentrator, concentrator}, histories_.size())) {
      const BusId bus = grid_[id].bus;
      for (int sample = 0; sample < trip_sample_count; ++sample) {
        is_measured(to_index(bus), sample) =
            histories_[concentrator].is_measured(first + sample, bus);
      }
    }
    return is_measured;
  }

  /// Averages the concentrators' complete traces. Returns false if there is none.
  bool collect_traces(std::int64_t first, double peak_mw, RecordedTrip& trip) const {
    const auto count = static_cast<std::uint32_t>(histories_.size());
    std::vector<std::pair<TripTrace, double>> traces;
    double total_bus_count = 0;
    trip.bus_weights.setZero(grid_.buses.size(), trip_sample_count);
    for (std::uint32_t index = 0; index < count; ++index) {
      if (std::optional<TripTrace> trace = histories_[index].extract_trace(first, peak_mw)) {
        const Eigen::ArrayXXd is_measured = find_measured_buses(index, first);
        const double bus_count = is_measured.sum() / trip_sample_count;
        trip.bus_weights +=
            bus_count * (is_measured.rowwise() / is_measured.colwise().sum().max(1));
        total_bus_count += bus_count;
        traces.emplace_back(std::move(*trace), bus_count);
      }
    }
    trip.bus_weights /= total_bus_count;
    for (const auto& [trace, bus_count] : traces) {
      const double weight = bus_count / total_bus_count;
      for (const auto channel : {&TripTrace::frequency_hz, &TripTrace::voltage_pu,
                                 &TripTrace::load_pu, &TripTrace::spread_hz}) {
        trip.trace.*channel += weight * trace.*channel;
      }
      trip.trace.initial_load_mw += weight * trace.initial_load_mw;
    }
    return total_bus_count > 0;
  }

  /// A neighbour's record has no load, so it takes `load_scale` times the feeder's peak.
  void collect_openings(std::int64_t first, double load_scale, RecordedTrip& trip) const {
    for (std::size_t index = 0; index < openings_.size(); ++index) {
      const Feeder& feeder = grid_.feeders[index];
      const std::int64_t offset = openings_[index].sample - first;
      if (offset >= 0 && offset < trip_sample_count) {
        trip.openings.push_back({static_cast<int>(offset), feeder.bus,
                                 openings_[index].load_mw.value_or(load_scale * feeder.peak_mw)});
      }
    }
    std::ranges::stable_sort(trip.openings, {}, &RecordedOpening::sample);
  }

  const Grid& grid_;
  std::vector<TraceHistory> histories_;  ///< By concentrator.
  std::vector<Opening> openings_;        ///< By feeder: its newest.
  std::vector<Timing> timings_;          ///< By feeder.
  std::vector<std::uint32_t> open_lines_;
  wire::UnitTelemetry telemetry_;
  std::optional<PendingTrip> pending_;
};

TripRecorder::TripRecorder(const Grid& grid, const ServerCounts& server_counts)
    : implementation_(std::make_unique<Implementation>(grid, server_counts.concentrator_count)) {}

TripRecorder::~TripRecorder() = default;

void TripRecorder::add_trace(NodeId concentrator, const wire::FrequencyTrace& trace) {
  implementation_->add_trace(concentrator, trace);
}

void TripRecorder::add_telemetry(const wire::UnitTelemetry& telemetry) {
  implementation_->add_telemetry(telemetry);
}

void TripRecorder::set_open_lines(std::vector<std::uint32_t> lines) {
  implementation_->set_open_lines(std::move(lines));
}

void TripRecorder::add_opening(const wire::LogRecord& record) {
  implementation_->add_opening(record);
}

std::shared_ptr<const RecordedTrip> TripRecorder::poll_trip(
    GridTime now, const std::function<bool(FeederId)>& is_open) {
  return implementation_->poll_trip(now, is_open);
}

}  // namespace zomara

#include "protection/protection.hpp"

#include <algorithm>
#include <cmath>
#include <limits>
#include <utility>

#include "protection/adaptive_cut.hpp"
#include "protection/incident_signaller.hpp"
#include "protection/load_profile.hpp"
#include "protection/rocof_scheme.hpp"

#include "protection/slow_round.hpp"

namespace zomara {
namespace {

/// A pause can fall between deciding and sending, and other relays soon replace the load.
constexpr Duration command_lifetime = 80ms;
/// A breaker that is still closed this long after a command is stuck.
constexpr Duration breaker_failure_time = command_lifetime + breaker_confirmation_time;
constexpr Duration fixed_stage_retry_period = 1s;
/// A relay that has not run for longer takes no further part in the losses that it slept through.
constexpr Duration max_stall = 200ms;

/// A neighbour of its sender has already corroborated a notice, so weak evidence suffices.
constexpr double min_follower_loss_probability = 0.01;

/// After this long, the concentrator may have excluded a relay that has not answered a notice.
constexpr Duration max_followed_status_age = 140ms;

constexpr double repeated_notice_share = 0.9;

constexpr Duration continuous_evaluation_duration = 700ms;
constexpr Duration late_evaluation_period = 100ms;
constexpr Duration evaluation_duration = 4000ms;

constexpr Duration first_slow_round_delay = 3s;
constexpr Duration recovery_deadline = 9s;
constexpr Duration min_recovery_horizon = 3s;
constexpr double max_slow_step_share = 0.01;
constexpr double unlimited_mw = std::numeric_limits<float>::max();

bool is_valid_status(GridTime now, const wire::IncidentStatus& status) {
  const wire::FleetLoad& load = status.load();
  return is_recent(status.sent_ns(), now, max_signal_age) &&
         is_recent(status.as_of_ns(), now, max_signal_age + signal_period) &&
         std::isfinite(status.notice().cut_mw()) &&
         (status.notice().rank() == 0 || is_recent(status.notice().issued_ns(), now, 1s)) &&
         is_valid_profile(load.following()) && is_valid_profile(load.awaited()) &&
         is_valid_profile(load.silent_closed()) && is_valid_profile(load.silent_unobserved()) &&
         std::all_of(load.opened().begin(), load.opened().end(),
                     [](const wire::OpenedLoad& group) { return group.load_mw() >= 0; });
}

}  // namespace

class Protection::Implementation {
 public:
  explicit Implementation(const ProtectionSettings& settings)
      : estimator(settings.options),
        settings_(settings),
        fixed_stage_(settings.fixed_stage),
        slow_round_(settings.options),
        rocof_(settings.options) {
    if (settings.options.naive_independent_shares) {
      settings_.options.scheme = Scheme::local_rocof;
    }
  }

  void handle_sample(Now now, const Sample& sample, ProtectionOutput& output) {
    if (now.grid - sample_time_ > max_stall + sample_period) {
      running_since_ = now.grid;
    }
    sample_time_ = sample.time;
    breaker_ = sample.breakers[settings_.breaker_index];
    if (settings_.options.scheme == Scheme::adaptive) {
      apply_adaptive_scheme(now, sample, output);
    } else if (settings_.options.scheme == Scheme::local_rocof) {
      apply_rocof_scheme(now, sample, output);
    }
    if (fixed_stage_.handle_sample(sample) && settings_.is_sheddable && !breaker_.is_open &&
        now.grid - sample.time <= max_stall &&
        now.grid - command_time_ >= fixed_stage_retry_period) {
      command_trip(now, TripMode::fallback, TableVersion{}, output);
    }
  }

  void handle_status(Now now, const wire::IncidentStatus& status, ProtectionOutput& output) {
    if (settings_.options.scheme != Scheme::adaptive || !settings_.options.use_notices ||
        now.grid - sample_time_ > max_stall || !is_valid_status(now.grid, status)) {
      return;
    }
    if (!is_in_scope(now.grid)) {
      set_disturbance(find_disturbance());
    }
    status_time_ = now.grid;
    signaller_.handle_status(status);
    census_time_ = to_grid_time(status.census_ns());
    const auto& opened = status.load().opened();
    const bool has_missed_cut =
        to_grid_time(status.onset_ns()) < running_since_ &&
        std::any_of(opened.begin(), opened.end(), [&](const wire::OpenedLoad& group) {
          return group.last_opened_ns() >= status.onset_ns() &&
                 to_grid_time(group.last_opened_ns()) < running_since_ + 1s;
        });
    missed_cut_until_ = has_missed_cut ? now.grid + 1s : distant_past;
    if (cut_) {
      if (status.has_load()) {
        tables.adopt_order(status.order_id());
      }
      cut_->handle_status(now.grid, status);
      if (const auto shed = cut_->find_confirmed_shed()) {
        estimator.set_confirmed_shed(shed->as_of, shed->load_mw, shed->unobserved_mw);
      }
      follow_notice(now, status, output);
      extend_cut(now, output);
    }
    send_signal(now, output);
  }

  bool has_incident() const {
    return disturbance_ && (expected_shed_mw_ > 0 || slow_round_.is_frequency_low());
  }

  bool is_urgent(Now now) const {
    return !breaker_.is_open && now.grid - command_time_ >= breaker_failure_time &&
           (settings_.options.scheme != Scheme::adaptive || is_in_scope(now.grid) ||
            !tables.has_fresh_table(now.monotonic));
  }

  DeficitEstimator estimator;
  TableLatch tables;

 private:
  void apply_adaptive_scheme(Now now, const Sample& sample, ProtectionOutput& output) {
    estimator.handle_sample(sample);
    signaller_.handle_sample(sample);
    is_frequency_high_ = std::min(sample.frequency_hz, slow_round_.get_mean_hz()) >
                         settings_.options.steady_maximum_hz;
    const bool is_slow_round_due = slow_round_.handle_sample(sample);
    // Relays outside the scope take turns, so that the fleet's busiest samples cost less.
    const Duration phase =
        sample.time.time_since_epoch() + to_index(settings_.feeder) * sample_period;
    if (!is_in_scope(now.grid) && !is_slow_round_due && phase % late_evaluation_period != 0s) {
      return;
    }
    set_disturbance(find_disturbance());
    if (cut_) {
      extend_cut(now, output);
      if (is_slow_round_due) {
        apply_slow_round(now, output);
      }
    }
    send_signal(now, output);
  }

  void apply_rocof_scheme(Now now, const Sample& sample, ProtectionOutput& output) {
    rocof_.handle_sample(sample);
    const std::optional<GridTime> onset = rocof_.get_onset();
    set_disturbance(onset ? std::optional(LocalEvidence{*onset, *onset}) : std::nullopt);
    if (const auto position = find_actionable_position(now)) {
      const double deficit_mw = rocof_.get_deficit_mw(position->header->kinetic_energy_mw_s());
      tables.record_cut(sample.time, deficit_mw);
      if (position->preceding_mw + position->load_mw / 2 < deficit_mw) {
        command_trip(now, TripMode::adaptive, position->version, output).estimate_mw = deficit_mw;
      }
    }
  }

  /// A drifting sensor still counts, because a slow real decline looks the same.
  bool has_failed_sensor() const {
    const SensorHealth health = estimator.get_sensor_health();
    return health == SensorHealth::stuck || health == SensorHealth::wild;
  }

  std::optional<LocalEvidence> find_disturbance() const {
    if (const IncidentOnsets* incident = estimator.get_incident()) {
      // The posterior is costly, so an old ceiling serves once the relay needs no estimate itself.
      const bool keeps_ceiling = disturbance_ && disturbance_->last_onset == incident->last_onset &&
                                 (command_time_ >= incident->onset || !is_evaluation_due());
      return LocalEvidence{
          incident->onset, incident->last_onset,
          keeps_ceiling ? disturbance_->ceiling_mw : get_ceiling_mw(*estimator.get_estimate())};
    }
    // Lasting under-frequency prolongs an incident past its estimate, or begins one without any.
    if (slow_round_.get_low_duration() < (disturbance_ ? 1ms : 1s) || has_failed_sensor()) {
      return std::nullopt;
    }
    LocalEvidence disturbance = disturbance_.value_or(LocalEvidence{sample_time_, sample_time_});
    disturbance.ceiling_mw = unlimited_mw;
    return disturbance;
  }

  void set_disturbance(const std::optional<LocalEvidence>& disturbance) {
    if (disturbance_ && (!disturbance || disturbance->onset > disturbance_->last_onset + 1s)) {
      tables.end_incident();
      cut_.reset();
      expected_shed_mw_ = 0;
    }
    disturbance_ = disturbance;
    if (disturbance) {
      if (!cut_) {
        tables.begin_incident(disturbance->onset);
        cut_ = std::make_unique<AdaptiveCut>(disturbance->onset, settings_.options);
      }
      cut_->set_onsets(disturbance->onset, disturbance->last_onset);
    }
  }

  /// Returns nothing if the relay must not open adaptively now.
  std::optional<ArmedPosition> find_actionable_position(Now now) const {
    // One command in an incident: a stuck breaker that frees later must add no late cut.
    if (!disturbance_ || command_time_ >= disturbance_->onset || breaker_.is_open ||
        running_since_ >= disturbance_->last_onset || now.grid < missed_cut_until_ ||
        !settings_.is_sheddable || tables.is_blocked(now.grid)) {
      return std::nullopt;
    }
    return tables.find_position(now.monotonic);
  }

  void record_expected_shed(GridTime now, double shed_mw) {
    if (shed_mw > expected_shed_mw_) {
      expected_shed_mw_ = shed_mw;
      estimator.set_expected_shed(shed_mw);
      tables.record_cut(now, shed_mw);
    }
  }

  void follow_notice(Now now, const wire::IncidentStatus& status, ProtectionOutput& output) {
    const wire::ShedNotice& notice = status.notice();
    if (notice.rank() == 0 || !is_recent(status.sent_ns(), now.grid, max_followed_status_age) ||
        !is_recent(notice.issued_ns(), now.grid, notice_lifetime)) {
      return;
    }
    record_expected_shed(now.grid, notice.cut_mw());
    const DeficitEstimate* estimate = estimator.get_estimate();
    const bool has_evidence =
        slow_round_.is_frequency_low() ||
        (estimate != nullptr && estimate->loss_probability > min_follower_loss_probability);
    const auto position = find_actionable_position(now);
    if (has_evidence && status.participation() <= wire::PARTICIPATION_LATE && position &&
        position->order_id == notice.order_id() && position->rank <= notice.rank()) {
      command_trip(now, TripMode::adaptive, position->version, output);
    }
  }

  /// Estimates change quickly at first, then slowly, and then only with the wander of load.
  bool is_evaluation_due() const {
    const Duration elapsed = sample_time_ - disturbance_->last_onset;
    return elapsed < continuous_evaluation_duration ||
           (elapsed < evaluation_duration &&
            (sample_time_.time_since_epoch() % late_evaluation_period == 0s ||
             !is_in_scope(sample_time_)));
  }

  void extend_cut(Now now, ProtectionOutput& output) {
    if (!is_evaluation_due() || is_frequency_high_) {
      return;
    }
    const auto position = find_actionable_position(now);
    const DeficitEstimate* estimate = position ? estimator.get_estimate() : nullptr;
    if (estimate == nullptr || !estimate->is_loss_confirmed) {
      return;
    }
    const ShedPolicy policy(*estimate, *position->header, sample_time_);
    cut_->update_local_cut(sample_time_, policy);
    record_expected_shed(now.grid, cut_->get_local_cut_mw());
    if (const auto cut_mw = cut_->find_cut_mw(now.grid, policy, *position)) {
      lead_cut(now, *position, *cut_mw, output);
    }
  }

  void apply_slow_round(Now now, ProtectionOutput& output) {
    const auto position = find_actionable_position(now);
    const Duration elapsed = disturbance_ ? sample_time_ - disturbance_->last_onset : 0s;
    if (!position || elapsed < first_slow_round_delay) {
      return;
    }
    const wire::TableHeader& header = *position->header;
    const double step_mw = std::min(
        slow_round_.get_shortfall_mw(std::max(recovery_deadline - elapsed, min_recovery_horizon),
                                     header.kinetic_energy_mw_s()),
        max_slow_step_share * header.load_mw());
    const DeficitEstimate* estimate = estimator.get_estimate();
    const double limit_mw = estimate != nullptr
                                ? ShedPolicy(*estimate, header, sample_time_).get_limit_mw()
                                : unlimited_mw;
    if (step_mw > 0) {
      if (const auto cut_mw = cut_->apply_slow_round(now.grid, step_mw, limit_mw, *position)) {
        lead_cut(now, *position, *cut_mw, output);
      }
    }
  }

  void lead_cut(Now now, const ArmedPosition& position, double cut_mw, ProtectionOutput& output) {
    wire::ShedNotice notice;
    notice.set_order_id(position.order_id);
    notice.set_rank(position.rank);
    notice.set_issued_ns(to_nanoseconds(now.grid));
    notice.set_cut_mw(static_cast<float>(cut_mw));
    // Higher notices supersede those from far inside the cut.
    signaller_.set_notice(notice, cut_mw > repeated_notice_share * cut_->get_local_cut_mw());
    command_trip(now, TripMode::adaptive, position.version, output);
  }

  TripDecision& command_trip(Now now, TripMode mode, TableVersion version,
                             ProtectionOutput& output) {
    command_time_ = now.grid;
    TripDecision trip = {.command = {.feeder = settings_.feeder,
                                     .operation = BreakerOperation::open,
                                     .mode = mode,
                                     .table_version = version,
                                     .operation_count = breaker_.operation_count,
                                     .expiry = now.grid + command_lifetime}};
    if (mode == TripMode::adaptive && disturbance_) {
      trip.onset = disturbance_->onset;
      if (const DeficitEstimate* estimate = estimator.get_estimate()) {
        trip.estimate_mw = estimate->total_mw.get_quantile_mw(0.5);
      }
    }
    return output.trip.emplace(trip);
  }

  /// Whether other relays may count on this one's load.
  bool is_following(Now now) const {
    if (disturbance_) {
      return sample_time_ - command_time_ < breaker_failure_time ||
             (!cut_->has_lost_statuses(sample_time_) && find_actionable_position(now));
    }
    // Its trace may show the loss a few samples after the others do.
    return running_since_ < census_time_ && sample_time_ - census_time_ < status_period &&
           tables.has_fresh_table(now.monotonic) && !has_failed_sensor();
  }

  bool is_in_scope(GridTime now) const {
    const bool has_further_loss = disturbance_ && disturbance_->last_onset > disturbance_->onset;
    return now - status_time_ < 2 * status_period || now - command_time_ < 1s ||
           tables.is_in_scope(has_further_loss ? 2 * expected_shed_mw_ : 0);
  }

  void send_signal(Now now, ProtectionOutput& output) {
    if (settings_.options.use_notices) {
      const RelayRole role = {
          .is_in_scope = is_in_scope(now.grid),
          .is_following = !breaker_.is_open && is_following(now),
          .is_opening = !breaker_.is_open && sample_time_ - command_time_ < breaker_failure_time,
          .is_open = breaker_.is_open};
      if (auto signal = signaller_.take_signal(disturbance_, role)) {
        output.signal = std::move(signal);
      }
    }
  }

  ProtectionSettings settings_;
  FixedStageTimer fixed_stage_;
  SlowRound slow_round_;
  RocofScheme rocof_;
  IncidentSignaller signaller_;
  BreakerState breaker_;
  bool is_frequency_high_ = false;  ///< No estimate justifies a cut above the steady band.
  GridTime sample_time_ = distant_past;
  GridTime running_since_ = distant_past;
  GridTime command_time_ = distant_past;
  GridTime status_time_ = distant_past;
  GridTime census_time_ = distant_past;
  /// A relay that starts or wakes during an incident can mistake the recovery for a loss.
  GridTime missed_cut_until_ = distant_past;

  std::optional<LocalEvidence> disturbance_;
  std::unique_ptr<AdaptiveCut> cut_;  ///< Set while `disturbance_` is.
  double expected_shed_mw_ = 0;
};

Protection::Protection(const ProtectionSettings& settings)
    : implementation_(std::make_unique<Implementation>(settings)) {}
Protection::Protection(Protection&&) noexcept = default;
Protection& Protection::operator=(Protection&&) noexcept = default;
Protection::~Protection() = default;

void Protection::set_table(std::shared_ptr<const wire::TableHeader> header,
                           const wire::TableRow& row, MonotonicTime expiry) {
  implementation_->estimator.set_table(*header);
  implementation_->tables.set_table(std::move(header), row, expiry);
}

void Protection::set_model(std::shared_ptr<const ResponseModel> model) {
  implementation_->estimator.set_model(std::move(model));
}

void Protection::handle_sample(Now now, const Sample& sample, ProtectionOutput& output) {
  implementation_->handle_sample(now, sample, output);
}

void Protection::handle_status(Now now, const wire::IncidentStatus& status,
                               ProtectionOutput& output) {
  implementation_->handle_status(now, status, output);
}

bool Protection::is_urgent(Now now) const { return implementation_->is_urgent(now); }

bool Protection::has_incident() const { return implementation_->has_incident(); }

SensorHealth Protection::get_sensor_health() const {
  return implementation_->estimator.get_sensor_health();
}

}  // namespace zomara

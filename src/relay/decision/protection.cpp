#include "relay/decision/protection.hpp"

#include <utility>

#include "relay/decision/adaptive_scheme.hpp"
#include "relay/decision/rocof_scheme.hpp"

#include "common/core/prefetch.hpp"

namespace zomara {

struct Protection::Implementation {
  explicit Implementation(const ProtectionSettings& settings)
      : scheme(settings.options.naive_independent_shares ? Scheme::local_rocof
                                                         : settings.options.scheme),
        estimator(settings.options),
        control(settings),
        fixed_stage(settings.fixed_stage),
        rocof(settings.options),
        adaptive(settings, estimator, tables, control) {}

  void apply_rocof_scheme(Now now, const Sample& sample, ProtectionOutput& output) {
    const bool had_onset = rocof.get_onset().has_value();
    rocof.handle_sample(sample);
    const std::optional<GridTime> onset = rocof.get_onset();
    if (!onset) {
      tables.end_incident(std::exchange(rocof_cut_mw, 0));
      return;
    }
    if (!had_onset) {
      tables.begin_incident(*onset);
    }
    const auto position = tables.find_position(now.monotonic);
    if (position && control.may_trip_adaptively(*onset, *onset) && !tables.is_blocked(now.grid)) {
      const double deficit_mw = rocof.get_deficit_mw(position->header->kinetic_energy_mw_s());
      tables.record_cut(sample.time, deficit_mw);
      rocof_cut_mw = deficit_mw;
      if (position->get_threshold_mw() < deficit_mw) {
        TripDecision& trip =
            control.command_trip(now.grid, TripMode::adaptive, position->version, output);
        trip.estimate_mw = deficit_mw;
        trip.onset = onset;
      }
    }
  }

  Scheme scheme;
  DeficitEstimator estimator;
  TableLatch tables;
  TripControl control;
  FixedStageTimer fixed_stage;
  RocofScheme rocof;
  double rocof_cut_mw = 0;
  AdaptiveScheme adaptive;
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
  Implementation& state = *implementation_;
  prefetch_object(state);
  state.control.handle_sample(now.grid, sample);
  if (state.scheme == Scheme::adaptive) {
    state.adaptive.handle_sample(now, sample, output);
  } else if (state.scheme == Scheme::local_rocof) {
    state.apply_rocof_scheme(now, sample, output);
  }
  if (state.fixed_stage.handle_sample(sample) && state.control.may_trip_on_stage(now.grid)) {
    state.control.command_trip(now.grid, TripMode::fallback, TableVersion{}, output);
  }
}

void Protection::handle_status(Now now, const wire::IncidentStatus& status,
                               ProtectionOutput& output) {
  if (implementation_->scheme == Scheme::adaptive) {
    implementation_->adaptive.handle_status(now, status, output);
  }
}

bool Protection::is_urgent(Now now) const {
  const Implementation& state = *implementation_;
  return !state.control.is_open() && !state.control.is_opening() &&
         (state.scheme != Scheme::adaptive || state.adaptive.is_in_scope(now.grid) ||
          !state.tables.has_fresh_table(now.monotonic));
}

void Protection::handle_operator_opening(Now now, ProtectionOutput& output) {
  implementation_->adaptive.handle_operator_opening(now, output);
}

bool Protection::has_incident() const { return implementation_->adaptive.has_incident(); }

bool Protection::is_sizing_loss() const { return implementation_->adaptive.is_sizing_loss(); }

SensorHealth Protection::get_sensor_health() const {
  return implementation_->estimator.get_sensor_health();
}

}  // namespace zomara

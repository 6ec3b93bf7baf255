#pragma once

#include "relay/decision/fleet_knowledge.hpp"
#include "relay/decision/incident_signaller.hpp"
#include "relay/decision/load_profile.hpp"
#include "relay/decision/model_fleet.hpp"
#include "relay/decision/tables.hpp"
#include "relay/decision/trip_control.hpp"

namespace zomara {

/// `AdaptiveScheme` with an exact lower bound in place of the estimator and the policy.
class ModelRelay {
 public:
  /// It learns each figure of `losses` later than the fastest relay, by `evidence_delay`.
  ModelRelay(const ProtectionSettings& settings, std::uint32_t rank,
             const std::vector<ModelLoss>& losses, Duration evidence_delay)
      : control_(settings), rank_(rank), losses_(losses), evidence_delay_(evidence_delay) {}

  /// `shed_mw` is what the whole fleet has shed by `sample`.
  ProtectionOutput handle_sample(GridTime now, const Sample& sample, double shed_mw) {
    control_.handle_sample(now, sample);
    signaller_.handle_sample(sample);
    shed_mw_ = shed_mw;
    deficit_mw_ = 0;
    for (const ModelLoss& loss : losses_) {
      const Duration elapsed = sample.time - start_time - loss.onset;
      // A further loss is recognized only at its third sample.
      if (elapsed >= (&loss == losses_.data() ? 0ms : 40ms)) {
        evidence_ = {start_time + losses_[0].onset, start_time + loss.onset, 1000};
        evidence_->is_loss_probable = true;
        fleet_.set_onsets(evidence_->onset, evidence_->last_onset);
      }
      if (elapsed >= 40ms + evidence_delay_) {
        deficit_mw_ +=
            loss.mw * (elapsed < loss.top_up_delay + evidence_delay_ ? loss.first_share : 1);
      }
    }
    return make_output(now, {});
  }

  ProtectionOutput handle_status(GridTime now, const wire::IncidentStatus& status) {
    ProtectionOutput output;
    if (!control_.has_current_sample(now) || !is_valid_status(now, status)) {
      return output;
    }
    is_in_scope_ = true;
    signaller_.handle_status(status);
    fleet_.handle_status(now, status);
    if (can_open() && is_lease(now, status) && rank_ <= status.notice().rank()) {
      control_.command_trip(now, TripMode::adaptive, {}, output);
    }
    return make_output(now, output);
  }

 private:
  static constexpr std::uint32_t last_scope_rank = 157;

  bool can_open() const {
    return evidence_ && control_.may_trip_adaptively(evidence_->onset, evidence_->onset);
  }

  /// The cut through this relay, with the shed load from breaker positions or from the trace.
  double get_cut_mw() const {
    const wire::FleetLoad& load = fleet_.get_load();
    return get_load_below_mw(load.following(), rank_ - 1) + feeder_mw +
           std::min(fleet_.get_opened_mw() + get_load_below_mw(load.silent_unobserved(), 1000),
                    shed_mw_ + fleet_.get_opened_after_mw(control_.get_sample_time()));
  }

  ProtectionOutput make_output(GridTime now, ProtectionOutput output) {
    if (can_open() && fleet_.has_current_load(now) && get_cut_mw() <= deficit_mw_) {
      wire::ShedNotice notice;
      notice.set_order_id(1);
      notice.set_rank(rank_);
      notice.set_issued_ns(to_nanoseconds(now));
      fleet_.expect_status(now);
      signaller_.set_notice(notice, true);
      if (fleet_.may_lead(now)) {
        control_.command_trip(now, TripMode::adaptive, {}, output);
      }
    }
    RelayRole role{
        .is_in_scope = is_in_scope_,
        .is_status_lost = can_open() && fleet_.has_lost_statuses(control_.get_sample_time()),
        .is_open = control_.is_open()};
    if (control_.is_opening()) {
      role.readiness = wire::READINESS_OPENING;
    } else if (evidence_ && !can_open() && !role.is_open) {
      role.readiness = wire::READINESS_UNABLE;
    }
    output.signal = signaller_.take_signal(evidence_ ? &*evidence_ : nullptr, role);
    return output;
  }

  TripControl control_;
  IncidentSignaller signaller_;
  FleetKnowledge fleet_;
  std::uint32_t rank_;
  const std::vector<ModelLoss>& losses_;
  Duration evidence_delay_;
  std::optional<LocalEvidence> evidence_;
  double deficit_mw_ = 0;
  double shed_mw_ = 0;
  bool is_in_scope_ = rank_ <= last_scope_rank;
};

}  // namespace zomara

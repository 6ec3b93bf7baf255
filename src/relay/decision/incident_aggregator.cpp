#include "relay/decision/incident_aggregator.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

#include "relay/decision/incident_census.hpp"
#include "relay/decision/incident_share.hpp"
#include "relay/decision/notice_merger.hpp"
#include "relay/decision/status_schedule.hpp"
#include "relay/estimation/step_pool.hpp"

namespace zomara {
namespace {

/// The notices of one sample arrive in a burst, and are forwarded together.
constexpr Duration min_publication_gap = 2ms;
/// A publication passes over the whole ledger. In a large fleet, one that is not urgent waits this
/// long for each feeder, and a notice is urgent only if it adds a share of the ranks.
constexpr Duration routine_gap_per_feeder = 700ns;
constexpr std::size_t feeders_per_urgent_rank = 2000;
/// After this long with no change, the state is published only once a sample.
constexpr Duration busy_duration = 300ms;

}  // namespace

class IncidentAggregator::Implementation {
 public:
  Implementation(const Grid& grid, AggregatorSettings settings)
      : grid_(grid),
        settings_(std::move(settings)),
        ledger_(grid.feeders.size(), settings_.served_feeders, settings_.options),
        clock_(settings_.concentrator_count),
        shares_(settings_.served_feeders),
        schedule_(ledger_, settings_.served_feeders, settings_.concentrator_index),
        evidence_(grid, settings_.served_feeders) {}

  void add_slice(const std::shared_ptr<const wire::TableSlice>& slice) { ledger_.add_slice(slice); }

  void handle_signal(GridTime now, FeederId sender, const wire::IncidentSignal& signal) {
    if (!is_valid_signal(now, sender, signal)) {
      ++rejected_count_;
      return;
    }
    if (!is_recent(signal.sample_ns(), now, max_signal_age)) {
      return;
    }
    expire_state(now);
    const GridTime time = to_grid_time(signal.sample_ns());
    clock_.record_signal(now, signal);
    ledger_.record_signal(sender, grid_[grid_[sender].substation].feeders, signal);
    has_unshared_opening_ =
        has_unshared_opening_ ||
        std::ranges::count(signal.openings(), 0U, &wire::BreakerOpening::age_ms) > 0;
    if (signal.is_status_lost() && census_.is_active()) {
      ledger_.record_status_timeout(sender, time, times_.lateness);
    }
    if (signal.is_unacknowledged()) {
      schedule_.record_request(sender, time);
    }

    if (signal.onset_ns() != 0) {
      evidence_.record_ceiling(sender, signal);
      steps_.add_step(sender, grid_[sender].bus, to_grid_time(signal.onset_ns()), signal.step_mw());
      if (census_.handle_signal(now, sender, signal)) {
        announce_census(now);
      }
      if (census_.is_active()) {
        notices_.handle_signal(now, sender, signal);
      }
    }
  }

  void handle_share(GridTime now, std::uint32_t sender_index, const wire::IncidentShare& share) {
    if (sender_index >= settings_.concentrator_count ||
        !is_valid_share(now, share, grid_.feeders.size())) {
      ++rejected_count_;
      return;
    }
    if (!is_recent(share.as_of_ns(), now, max_signal_age) ||
        !is_recent(share.disturbed_ns(), now, IncidentCensus::idle_timeout)) {
      return;
    }
    expire_state(now);
    clock_.record_share(now, sender_index, share);
    if (census_.handle_share(now, share)) {
      announce_census(now);
    }
    merge_observations(sender_index, share);
    notices_.merge_notice(now, share.notice());
  }

  void finish_batch(GridTime now, Outbox& outbox) {
    if (census_.is_active() && now - published_time_ >= min_publication_gap && is_urgent(now)) {
      publish_state(now, outbox);
    }
    forward_signals(now, outbox);
  }

  void handle_timer(GridTime now, Outbox& outbox) {
    expire_state(now);
    if (census_.is_active() && now - published_time_ >= get_publication_gap(now)) {
      publish_state(now, outbox);
    }
    forward_signals(now, outbox);
  }

  bool is_active() const { return census_.is_active(); }
  std::uint64_t get_rejected_count() const { return rejected_count_; }

 private:
  bool is_valid_signal(GridTime now, FeederId sender, const wire::IncidentSignal& signal) const {
    if (to_index(sender) >= grid_.feeders.size() || !std::isfinite(signal.ceiling_mw()) ||
        !wire::Readiness_IsValid(signal.readiness())) {
      return false;
    }
    const std::size_t breaker_count = grid_[grid_[sender].substation].feeders.size();
    return (signal.onset_ns() == 0 || (is_recent(signal.onset_ns(), now, max_onset_age) &&
                                       is_recent(signal.last_onset_ns(), now, max_onset_age))) &&
           std::all_of(
               signal.openings().begin(), signal.openings().end(),
               [&](const auto& opening) { return opening.breaker_index() < breaker_count; });
  }

  void expire_state(GridTime now) {
    census_.expire_incident(now);
    notices_.expire_notice(now);
  }

  void merge_observations(std::uint32_t sender_index, const wire::IncidentShare& share) {
    const bool is_earlier_incident =
        to_grid_time(share.census_ns()) < ledger_.get_onset() - onset_tolerance;
    if (!is_earlier_incident && share.complete_ns() != 0) {
      ledger_.adopt_order(share.order_id());
    }
    for (int index = 0; index < share.feeders_size(); ++index) {
      const FeederId feeder{share.feeders(index)};
      FeederObservation observation = read_observation(share, index);
      if (is_earlier_incident) {
        observation.excluded_time = distant_past;
      }
      ledger_.get_account(feeder).merge_share(sender_index, observation);
    }
  }

  void announce_census(GridTime now) {
    schedule_.record_census(now);
    has_new_census_ = true;
  }

  bool has_new_notice() const {
    const wire::ShedNotice& notice = notices_.get_notice();
    return notice.rank() != 0 && (notice.rank() != published_notice_.rank() ||
                                  notice.issued_ns() != published_notice_.issued_ns());
  }

  bool is_urgent(GridTime now) const {
    const bool has_urgent_notice =
        has_new_notice() && notices_.get_notice().rank() - published_notice_.rank() >=
                                grid_.feeders.size() / feeders_per_urgent_rank;
    return has_new_census_ || has_urgent_notice || clock_.get_complete(now) > times_.complete ||
           clock_.get_reported(now) > times_.reported;
  }

  Duration get_publication_gap(GridTime now) const {
    if (is_urgent(now)) {
      return min_publication_gap;
    }
    return now - changed_time_ >= busy_duration
               ? sample_period
               : std::clamp<Duration>(routine_gap_per_feeder * grid_.feeders.size(),
                                      min_publication_gap, sample_period);
  }

  void publish_state(GridTime now, Outbox& outbox) {
    const FleetTimes previous = std::exchange(times_, clock_.get_times(now));
    if (times_.reported > previous.reported || times_.complete > previous.complete) {
      schedule_.record_sample_progress(now);
    }
    notices_.retry_held_notice(now);
    const bool has_change = std::exchange(has_new_census_, false) || has_new_notice();
    published_notice_ = notices_.get_notice();
    if (ledger_.classify_feeders(times_, published_notice_.rank()) || has_change) {
      changed_time_ = now;
      schedule_.record_change(now);
    }
    send_shares(now, times_, outbox);
    if (clock_.knows_exclusions(now)) {
      schedule_.send_statuses(
          now, times_, [&] { return make_status(now); }, outbox);
    }
    published_time_ = now;
  }

  /// Sends the peers what a top-up waits for, without the cost of a publication.
  void forward_signals(GridTime now, Outbox& outbox) {
    const bool is_opening_due = has_unshared_opening_ && now - shared_time_ >= min_publication_gap;
    if (census_.is_active() &&
        (is_opening_due || clock_.get_local_complete(now) > shared_complete_)) {
      send_shares(now, clock_.get_times(now), outbox);
    }
  }

  bool has_reliable_load(const FleetTimes& times) const {
    return ledger_.is_complete() && !times.has_gap;
  }

  /// Whether another concentrator is down or lacks the load too, which leaves relays with none.
  bool needs_partial_load() const {
    return ledger_.has_ranking() && !times_.has_gap &&
           std::ranges::count(times_.is_peer_current, true) + 1 < settings_.concentrator_count;
  }

  void send_shares(GridTime now, const FleetTimes& times, Outbox& outbox) {
    shared_time_ = now;
    has_unshared_opening_ = false;
    shared_complete_ = clock_.get_local_complete(now);
    wire::IncidentShare header;
    header.set_sent_ns(to_nanoseconds(now));
    header.set_first_sent_ns(to_nanoseconds(census_.get_activation_time()));
    header.set_as_of_ns(to_nanoseconds(times.as_of));
    header.set_complete_ns(has_reliable_load(times) ? to_nanoseconds(shared_complete_) : 0);
    header.set_order_id(ledger_.get_order_id());
    header.set_onset_ns(to_nanoseconds(ledger_.get_onset()));
    header.set_census_ns(to_nanoseconds(ledger_.get_census_time()));
    header.set_disturbed_ns(to_nanoseconds(census_.get_disturbed_time()));
    *header.mutable_notice() = published_notice_;
    for (const auto& message : shares_.make_shares(header, ledger_)) {
      for (std::uint32_t index = 0; index < settings_.concentrator_count; ++index) {
        if (index != settings_.concentrator_index) {
          outbox.push_back({{Role::concentrator, index}, message});
        }
      }
    }
  }

  wire::Message make_status(GridTime now) const {
    wire::Message message;
    wire::IncidentStatus& status = *message.mutable_incident_status();
    status.set_sent_ns(to_nanoseconds(now));
    status.set_as_of_ns(to_nanoseconds(times_.as_of));
    status.set_census_ns(to_nanoseconds(ledger_.get_census_time()));
    status.set_onset_ns(to_nanoseconds(ledger_.get_onset()));
    GridTime incident_end = census_.get_incident_end();
    if (published_notice_.rank() != 0) {
      *status.mutable_notice() = published_notice_;
      incident_end = std::max(incident_end, now);
    }
    status.set_incident_end_ns(to_nanoseconds(incident_end));
    steps_.write_step(now, status);
    if (has_reliable_load(times_) || needs_partial_load()) {
      status.set_order_id(ledger_.get_order_id());
      ledger_.write_load(times_, *status.mutable_load());
    }
    return message;
  }

  const Grid& grid_;
  AggregatorSettings settings_;
  FleetLedger ledger_;
  FleetClock clock_;
  ShareWriter shares_;
  StatusSchedule schedule_;
  FleetEvidence evidence_;
  StepPool steps_;
  NoticeMerger notices_{ledger_, evidence_};
  IncidentCensus census_{ledger_, clock_, evidence_, notices_};
  wire::ShedNotice published_notice_;
  bool has_new_census_ = false;
  bool has_unshared_opening_ = false;
  FleetTimes times_;  ///< Of the last publication.
  GridTime changed_time_ = distant_past;
  GridTime shared_complete_ = distant_past;
  GridTime shared_time_ = distant_past;
  GridTime published_time_ = distant_past;
  std::uint64_t rejected_count_ = 0;
};

IncidentAggregator::IncidentAggregator(const Grid& grid, AggregatorSettings settings)
    : implementation_(std::make_unique<Implementation>(grid, std::move(settings))) {}
IncidentAggregator::IncidentAggregator(IncidentAggregator&&) noexcept = default;
IncidentAggregator::~IncidentAggregator() = default;

void IncidentAggregator::handle_slice(Now /*now*/,
                                      const std::shared_ptr<const wire::TableSlice>& slice) {
  implementation_->add_slice(slice);
}

void IncidentAggregator::handle_signal(Now now, FeederId sender,
                                       const wire::IncidentSignal& signal) {
  implementation_->handle_signal(now.grid, sender, signal);
}

void IncidentAggregator::handle_share(Now now, std::uint32_t sender_index,
                                      const wire::IncidentShare& share) {
  implementation_->handle_share(now.grid, sender_index, share);
}

void IncidentAggregator::finish_batch(Now now, Outbox& outbox) {
  implementation_->finish_batch(now.grid, outbox);
}

void IncidentAggregator::handle_timer(Now now, Outbox& outbox) {
  implementation_->handle_timer(now.grid, outbox);
}

bool IncidentAggregator::is_active() const { return implementation_->is_active(); }

std::uint64_t IncidentAggregator::get_rejected_count() const {
  return implementation_->get_rejected_count();
}

}  // namespace zomara

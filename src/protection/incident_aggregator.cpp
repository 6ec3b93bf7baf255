#include "protection/incident_aggregator.hpp"

#include <algorithm>
#include <array>
#include <cmath>
#include <optional>
#include <utility>

#include "protection/fleet_evidence.hpp"
#include "protection/fleet_ledger.hpp"
#include "protection/incident_share.hpp"
#include "protection/status_schedule.hpp"

namespace zomara {
namespace {

/// An onset this long after the last loss that was shed begins a separate incident.
constexpr Duration incident_gap = 9900ms;
constexpr Duration idle_timeout = 500ms;

/// The notices of one sample arrive in a burst, and are forwarded together.
constexpr Duration min_publication_gap = 2ms;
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
        schedule_(grid.feeders.size(), settings_.concentrator_index),
        evidence_(grid, settings_.served_feeders) {}

  void add_slice(const std::shared_ptr<const wire::TableSlice>& slice) { ledger_.add_slice(slice); }

  void handle_signal(GridTime now, FeederId sender, const wire::IncidentSignal& signal,
                     Outbox& outbox) {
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
    record_observations(sender, signal);
    if (signal.is_unacknowledged()) {
      schedule_.record_request(sender, time);
    }

    if (signal.onset_ns() != 0) {
      evidence_.record_ceiling(sender, signal);
      record_onset(now, sender, signal);
      handle_notice(now, sender, signal, signal.notice());
      if (raises_cut(now, signal.proposal())) {
        handle_notice(now, sender, signal, evidence_.match_proposal(sender, signal.proposal()));
      }
    }
    publish_if_urgent(now, outbox);
  }

  void handle_share(GridTime now, std::uint32_t sender_index, const wire::IncidentShare& share,
                    Outbox& outbox) {
    if (sender_index >= settings_.concentrator_count ||
        !is_valid_share(now, share, grid_.feeders.size())) {
      ++rejected_count_;
      return;
    }
    if (!is_recent(share.as_of_ns(), now, max_signal_age) ||
        !is_recent(share.disturbed_ns(), now, idle_timeout)) {
      return;
    }
    expire_state(now);
    clock_.record_share(now, sender_index, share);
    disturbed_time_ = std::max(disturbed_time_, to_grid_time(share.disturbed_ns()));
    adopt_census(now, to_grid_time(share.onset_ns()), to_grid_time(share.census_ns()));
    merge_observations(sender_index, share);
    if (raises_cut(now, share.notice())) {
      accept_notice(share.notice());
    }
    publish_if_urgent(now, outbox);
  }

  void handle_timer(GridTime now, Outbox& outbox) {
    expire_state(now);
    const bool is_quiet = now - changed_time_ >= busy_duration && !is_urgent(now);
    if (is_active_ && now - published_time_ >= (is_quiet ? sample_period : min_publication_gap)) {
      publish_state(now, outbox);
    }
  }

  bool is_active() const { return is_active_; }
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
    is_active_ = is_active_ && now - disturbed_time_ <= idle_timeout;
    if (!is_active_) {
      clock_.stop_expecting_shares();
    }
    if (notice_.rank() != 0 && !is_recent(notice_.issued_ns(), now, notice_lifetime)) {
      notice_.Clear();
    }
  }

  void record_observations(FeederId sender, const wire::IncidentSignal& signal) {
    const GridTime time = to_grid_time(signal.sample_ns());
    const std::vector<FeederId>& feeders = grid_[grid_[sender].substation].feeders;
    const auto merge_reading = [&](FeederId feeder, const FeederObservation& observation) {
      if (feeder == sender || settings_.options.use_breaker_positions) {
        ledger_.get_account(feeder).observation.merge_with(observation);
      }
    };
    if (!signal.is_deaf()) {
      merge_reading(sender, {.heard = time, .readiness = signal.readiness()});
    } else if (is_active_) {
      ledger_.get_account(sender).request_signal(time, 2 * times_.lateness);
    }
    for (std::size_t index = 0; index < feeders.size(); ++index) {
      merge_reading(feeders[index],
                    {.read = time, .is_open = ((signal.open_breakers() >> index) & 1U) != 0});
    }
    for (const wire::BreakerOpening& opening : signal.openings()) {
      merge_reading(feeders[opening.breaker_index()], {.opened = time - opening.age_ms() * 1ms});
    }
  }

  void merge_observations(std::uint32_t sender_index, const wire::IncidentShare& share) {
    const bool is_earlier_incident = to_grid_time(share.census_ns()) < onset_ - onset_tolerance;
    for (int index = 0; index < share.feeders_size(); ++index) {
      const FeederId feeder{share.feeders(index)};
      FeederObservation observation = read_observation(share, index);
      if (is_earlier_incident) {
        observation.excluded = distant_past;
      }
      ledger_.get_account(feeder).observation.merge_with(observation);
      schedule_.record_peer(feeder, sender_index);
    }
  }

  void adopt_census(GridTime now, GridTime onset, GridTime time) {
    if (!is_active_ || time > census_time_ + onset_tolerance) {
      begin_census(now, onset, time);
    } else if (onset < onset_ && onset_ - onset < signal_period) {
      // Concentrators converge on the earliest onset, and so on one order.
      onset_ = onset;
      ledger_.latch_order(onset);
    }
  }

  void record_onset(GridTime now, FeederId sender, const wire::IncidentSignal& signal) {
    const GridTime time = to_grid_time(signal.sample_ns());
    // One relay alone cannot prolong an incident.
    if (std::exchange(last_disturbed_feeder_, sender) != sender) {
      disturbed_time_ = std::max(disturbed_time_, time);
    }
    // If a peer has acknowledged the onset, its next share starts the incident here.
    const bool is_new = is_active_
                            ? to_grid_time(signal.last_onset_ns()) > census_time_ + onset_tolerance
                            : signal.is_unacknowledged();
    if (is_new && evidence_.count_onset(sender)) {
      begin_census(now, to_grid_time(signal.onset_ns()), time);
    }
  }

  void begin_census(GridTime now, GridTime onset, GridTime time) {
    // A new incident discards exclusions, which an unexpired notice still relies on.
    const bool is_new_incident =
        !is_active_ || (notice_.rank() == 0 && onset > cut_census_time_ + incident_gap &&
                        onset > census_time_ + signal_period);
    if (is_new_incident) {
      onset_ = onset;
      ledger_.latch_order(onset);
      ledger_.begin_incident(time);
    }
    if (!is_active_) {
      activation_time_ = now;
    }
    ledger_.begin_census(time);
    schedule_.record_census(now);
    census_time_ = time;

    is_active_ = is_urgent_ = true;
  }

  bool raises_cut(GridTime now, const wire::ShedNotice& notice) const {
    const bool is_same_order = notice.order_id() == ledger_.get_order_id();
    return notice.rank() > notice_.rank() && notice.rank() <= grid_.feeders.size() &&
           std::isfinite(notice.cut_mw()) && is_recent(notice.issued_ns(), now, notice_lifetime) &&
           (is_same_order || !ledger_.is_complete());
  }

  bool is_corroborated(FeederId sender, const wire::IncidentSignal& signal,
                       std::uint32_t rank) const {
    const double cut_mw = ledger_.get_cut_mw(rank);
    const bool saw_every_loss = to_grid_time(signal.onset_ns()) <= onset_ + onset_tolerance;
    const std::optional<bool> result = evidence_.count_votes(
        sender, signal, cut_mw + (saw_every_loss ? ledger_.get_earlier_shed_mw() : 0));
    return result
               ? *result
               : evidence_.has_witness(sender, cut_mw,
                                       std::max(census_time_, clock_.get_as_of() - max_signal_age));
  }

  void handle_notice(GridTime now, FeederId sender, const wire::IncidentSignal& signal,
                     const wire::ShedNotice& notice) {
    if (!is_active_ || !raises_cut(now, notice)) {
      return;
    }
    if (is_corroborated(sender, signal, notice.rank())) {
      accept_notice(notice);
    } else if (notice.rank() > held_signal_.notice().rank() ||
               !raises_cut(now, held_signal_.notice())) {
      held_sender_ = sender;
      held_signal_ = signal;
      *held_signal_.mutable_notice() = notice;
    }
  }

  void accept_notice(const wire::ShedNotice& notice) {
    notice_ = notice;
    if (to_grid_time(notice.issued_ns()) - census_time_ < 1s) {
      cut_census_time_ = census_time_;
    }
    is_urgent_ = true;
  }

  bool is_urgent(GridTime now) const {
    return is_urgent_ || clock_.get_local_complete(now) > shared_complete_ ||
           clock_.get_complete(now) > times_.complete;
  }

  void publish_if_urgent(GridTime now, Outbox& outbox) {
    if (is_active_ && now - published_time_ >= min_publication_gap && is_urgent(now)) {
      publish_state(now, outbox);
    }
  }

  void publish_state(GridTime now, Outbox& outbox) {
    const GridTime previous_complete = std::exchange(times_, clock_.get_times(now)).complete;
    if (times_.complete > previous_complete) {
      schedule_.record_complete_sample(now);
    }
    handle_notice(now, held_sender_, held_signal_, held_signal_.notice());
    if (ledger_.classify_feeders(times_, notice_.rank()) || is_urgent_) {
      changed_time_ = now;
      schedule_.record_change(now);
    }
    send_shares(now, outbox);
    if (clock_.knows_exclusions(now)) {
      send_statuses(now, outbox);
    }
    published_time_ = now;
    is_urgent_ = false;
  }

  bool has_reliable_load() const { return ledger_.is_complete() && !times_.has_gap; }

  void send_shares(GridTime now, Outbox& outbox) {
    shared_complete_ = clock_.get_local_complete(now);
    wire::IncidentShare header;
    header.set_sent_ns(to_nanoseconds(now));
    header.set_first_sent_ns(to_nanoseconds(activation_time_));
    header.set_as_of_ns(to_nanoseconds(times_.as_of));
    header.set_complete_ns(has_reliable_load() ? to_nanoseconds(shared_complete_) : 0);
    header.set_onset_ns(to_nanoseconds(onset_));
    header.set_census_ns(to_nanoseconds(census_time_));
    header.set_disturbed_ns(to_nanoseconds(disturbed_time_));
    *header.mutable_notice() = notice_;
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
    status.set_census_ns(to_nanoseconds(census_time_));
    status.set_onset_ns(to_nanoseconds(onset_));
    if (notice_.rank() != 0) {
      *status.mutable_notice() = notice_;
    }
    if (has_reliable_load()) {
      status.set_order_id(ledger_.get_order_id());
      ledger_.write_load(times_, *status.mutable_load());
    }
    return message;
  }

  void send_statuses(GridTime now, Outbox& outbox) {
    std::optional<wire::Message> common;
    std::array<std::shared_ptr<const wire::Message>, wire::Participation_ARRAYSIZE> messages;
    const auto get_message = [&](wire::Participation participation) {
      if (!common) {
        common = make_status(now);
      }
      if (!messages[participation]) {
        common->mutable_incident_status()->set_participation(participation);
        messages[participation] = std::make_shared<wire::Message>(*common);
      }
      return messages[participation];
    };
    for (const auto relevance : {Relevance::covered, Relevance::candidate, Relevance::reserve}) {
      for (const FeederId feeder : settings_.served_feeders) {
        const RelayStanding standing = ledger_.get_standing(feeder);
        if (standing.relevance == relevance &&
            schedule_.take_status(now, clock_, feeder, standing)) {
          outbox.push_back({to_node(feeder), get_message(standing.participation)});
        }
      }
    }
  }

  const Grid& grid_;
  AggregatorSettings settings_;
  FleetLedger ledger_;
  FleetClock clock_;
  ShareWriter shares_;
  StatusSchedule schedule_;
  FleetEvidence evidence_;
  FeederId last_disturbed_feeder_{max_feeder_count};
  wire::ShedNotice notice_;
  /// The highest notice that lacks support, which may be in signals that are still arriving.
  wire::IncidentSignal held_signal_;
  FeederId held_sender_{};
  bool is_active_ = false;
  bool is_urgent_ = false;
  GridTime activation_time_ = distant_past;
  GridTime onset_ = distant_past;
  GridTime census_time_ = distant_past;
  GridTime cut_census_time_ = distant_past;  ///< The newest census that a notice followed.
  FleetTimes times_;                         ///< Of the last publication.
  GridTime disturbed_time_ = distant_past;
  GridTime changed_time_ = distant_past;
  GridTime shared_complete_ = distant_past;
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

void IncidentAggregator::handle_signal(Now now, FeederId sender, const wire::IncidentSignal& signal,
                                       Outbox& outbox) {
  implementation_->handle_signal(now.grid, sender, signal, outbox);
}

void IncidentAggregator::handle_share(Now now, std::uint32_t sender_index,
                                      const wire::IncidentShare& share, Outbox& outbox) {
  implementation_->handle_share(now.grid, sender_index, share, outbox);
}

void IncidentAggregator::handle_timer(Now now, Outbox& outbox) {
  implementation_->handle_timer(now.grid, outbox);
}

bool IncidentAggregator::is_active() const { return implementation_->is_active(); }

std::uint64_t IncidentAggregator::get_rejected_count() const {
  return implementation_->get_rejected_count();
}

}  // namespace zomara

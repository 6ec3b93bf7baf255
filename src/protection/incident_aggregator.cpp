#include "protection/incident_aggregator.hpp"

#include <algorithm>
#include <array>
#include <cmath>
#include <utility>

#include "protection/fleet_evidence.hpp"
#include "protection/fleet_ledger.hpp"
#include "protection/incident_share.hpp"
#include "protection/status_schedule.hpp"

namespace zomara {
namespace {

/// Relays detect one loss up to this long apart.
constexpr Duration onset_tolerance = 60ms;
/// An onset this long after the last loss that was shed begins a separate incident.
constexpr Duration incident_gap = 9900ms;
constexpr Duration idle_timeout = 500ms;

/// The notices of one sample arrive in a burst, and are forwarded together.
constexpr Duration min_publication_gap = 2ms;
constexpr Duration share_period = 10ms;
constexpr Duration slow_share_period = 40ms;
constexpr Duration fast_share_duration = 300ms;

}  // namespace

class IncidentAggregator::Implementation {
 public:
  Implementation(const Grid& grid, AggregatorSettings settings)
      : grid_(grid),
        settings_(std::move(settings)),
        ledger_(grid.feeders.size(), settings_.options),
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
    if (time > as_of_) {
      as_of_ = time;
      schedule_.record_new_sample(now);
    }
    record_observations(sender, signal);
    if (signal.is_unacknowledged()) {
      schedule_.record_request(sender, time);
    }

    if (signal.onset_ns() != 0) {
      evidence_.record_ceiling(sender, time, signal.ceiling_mw());
      record_onset(now, sender, signal);
    }
    handle_notice(now, sender, signal.notice());
    if (raises_cut(now, signal.proposal())) {
      handle_notice(now, sender, evidence_.match_proposal(sender, signal.proposal()));
    }
    publish_if_urgent(now, outbox);
  }

  void handle_share(GridTime now, std::uint32_t sender_index, const wire::IncidentShare& share,
                    Outbox& outbox) {
    if (sender_index >= settings_.concentrator_count ||
        !has_valid_observations(share, grid_.feeders.size()) ||
        !is_recent(share.onset_ns(), now, max_onset_age) ||
        !is_recent(share.census_ns(), now, max_onset_age)) {
      ++rejected_count_;
      return;
    }
    if (!is_recent(share.as_of_ns(), now, max_signal_age) ||
        !is_recent(share.disturbed_ns(), now, idle_timeout)) {
      return;
    }
    expire_state(now);
    as_of_ = std::max(as_of_, to_grid_time(share.as_of_ns()));
    disturbed_time_ = std::max(disturbed_time_, to_grid_time(share.disturbed_ns()));
    for (int index = 0; index < share.feeders_size(); ++index) {
      ledger_.merge_observation(FeederId{share.feeders(index)}, read_observation(share, index));
      if (share.is_complete()) {
        schedule_.record_peer(FeederId{share.feeders(index)}, sender_index,
                              to_grid_time(share.as_of_ns()));
      }
    }
    const GridTime onset = to_grid_time(share.onset_ns());
    if (!is_active_) {
      begin_census(now, onset,
                   is_recent(share.census_ns(), now, onset_tolerance)
                       ? to_grid_time(share.census_ns())
                       : as_of_);
    } else if (onset < onset_ && onset_ - onset < signal_period) {
      // Concentrators converge on the earliest onset, and so on one order.
      onset_ = onset;
      ledger_.latch_order(onset);
    }
    if (raises_cut(now, share.notice())) {
      accept_notice(share.notice());
    }
    publish_if_urgent(now, outbox);
  }

  void handle_timer(GridTime now, Outbox& outbox) {
    expire_state(now);
    const bool is_quiet = now - changed_time_ >= fast_share_duration && !is_urgent_;
    if (is_active_ && now - published_time_ >= (is_quiet ? sample_period : min_publication_gap)) {
      publish_state(now, outbox);
    }
  }

  bool is_active() const { return is_active_; }
  std::uint64_t get_rejected_count() const { return rejected_count_; }

 private:
  bool is_valid_signal(GridTime now, FeederId sender, const wire::IncidentSignal& signal) const {
    if (to_index(sender) >= grid_.feeders.size() || !std::isfinite(signal.ceiling_mw())) {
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
    if (notice_.rank() != 0 && !is_recent(notice_.issued_ns(), now, notice_lifetime)) {
      notice_.Clear();
    }
  }

  void record_observations(FeederId sender, const wire::IncidentSignal& signal) {
    const GridTime time = to_grid_time(signal.sample_ns());
    const std::vector<FeederId>& feeders = grid_[grid_[sender].substation].feeders;
    const auto merge_reading = [&](FeederId feeder, const FeederObservation& observation) {
      if (feeder == sender || settings_.options.use_breaker_positions) {
        ledger_.merge_observation(feeder, observation);
      }
    };
    merge_reading(
        sender,
        {.heard = time, .is_following = signal.is_following(), .is_opening = signal.is_opening()});
    for (std::size_t index = 0; index < feeders.size(); ++index) {
      merge_reading(feeders[index],
                    {.read = time, .is_open = ((signal.open_breakers() >> index) & 1U) != 0});
    }
    for (const wire::BreakerOpening& opening : signal.openings()) {
      merge_reading(feeders[opening.breaker_index()], {.opened = time - opening.age_ms() * 1ms});
    }
  }

  void record_onset(GridTime now, FeederId sender, const wire::IncidentSignal& signal) {
    const GridTime time = to_grid_time(signal.sample_ns());
    // One relay alone cannot prolong an incident.
    if (std::exchange(last_disturbed_feeder_, sender) != sender) {
      disturbed_time_ = std::max(disturbed_time_, time);
    }
    if (is_active_ && to_grid_time(signal.last_onset_ns()) <= census_time_ + onset_tolerance) {
      return;
    }
    if (evidence_.count_onset(sender)) {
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
    }
    ledger_.begin_census(time, is_new_incident);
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

  void handle_notice(GridTime now, FeederId sender, const wire::ShedNotice& notice) {
    if (is_active_ && raises_cut(now, notice) &&
        evidence_.is_corroborated(sender, ledger_.get_cut_mw(notice.rank()),
                                  std::max(census_time_, as_of_ - max_signal_age))) {
      accept_notice(notice);
    }
  }

  void accept_notice(const wire::ShedNotice& notice) {
    notice_ = notice;
    if (to_grid_time(notice.issued_ns()) - census_time_ < 1s) {
      cut_census_time_ = census_time_;
    }
    is_urgent_ = true;
  }

  void publish_if_urgent(GridTime now, Outbox& outbox) {
    if (is_active_ && is_urgent_ && now - published_time_ >= min_publication_gap) {
      publish_state(now, outbox);
    }
  }

  void publish_state(GridTime now, Outbox& outbox) {
    if (ledger_.classify_feeders(as_of_, notice_.rank()) || is_urgent_) {
      changed_time_ = now;
      schedule_.record_change(now);
    }
    if (notice_.rank() != 0) {
      ledger_.expect_followers(as_of_, notice_.rank());
    }
    const Duration period =
        now - changed_time_ < fast_share_duration ? share_period : slow_share_period;
    if (settings_.concentrator_count > 1 && (is_urgent_ || now - shared_time_ >= period)) {
      send_shares(outbox);
      shared_time_ = now;
    }
    send_statuses(now, outbox);
    published_time_ = now;
    is_urgent_ = false;
  }

  void send_shares(Outbox& outbox) const {
    wire::IncidentShare* share = &append_share(outbox);
    for (const FeederId feeder : settings_.served_feeders) {
      if (!ledger_.is_in_scope(feeder) && !ledger_.get_observation(feeder).is_open) {
        continue;
      }
      if (share->feeders_size() == max_share_feeder_count) {
        share = &append_share(outbox);
      }
      append_observation(feeder, ledger_.get_observation(feeder), *share);
    }
  }

  /// Addresses a share with no feeders to every peer, and returns it for the caller to fill.
  wire::IncidentShare& append_share(Outbox& outbox) const {
    const auto message = std::make_shared<wire::Message>();
    wire::IncidentShare& share = *message->mutable_incident_share();
    share.set_as_of_ns(to_nanoseconds(as_of_));
    share.set_onset_ns(to_nanoseconds(onset_));
    share.set_census_ns(to_nanoseconds(census_time_));
    share.set_disturbed_ns(to_nanoseconds(disturbed_time_));
    share.set_is_complete(ledger_.is_complete());
    *share.mutable_notice() = notice_;
    for (std::uint32_t index = 0; index < settings_.concentrator_count; ++index) {
      if (index != settings_.concentrator_index) {
        outbox.push_back({{Role::concentrator, index}, message});
      }
    }
    return share;
  }

  wire::Message make_status(GridTime now, wire::Participation participation) const {
    wire::Message message;
    wire::IncidentStatus& status = *message.mutable_incident_status();
    status.set_sent_ns(to_nanoseconds(now));
    status.set_as_of_ns(to_nanoseconds(as_of_));
    status.set_census_ns(to_nanoseconds(census_time_));
    status.set_onset_ns(to_nanoseconds(onset_));
    status.set_participation(participation);
    if (notice_.rank() != 0) {
      *status.mutable_notice() = notice_;
    }
    if (ledger_.is_complete()) {
      status.set_order_id(ledger_.get_order_id());
      ledger_.write_load(as_of_, *status.mutable_load());
    }
    return message;
  }

  void send_statuses(GridTime now, Outbox& outbox) {
    std::array<std::shared_ptr<const wire::Message>, wire::Participation_ARRAYSIZE> messages;
    for (const FeederId feeder : settings_.served_feeders) {
      const RelayStanding standing = ledger_.get_standing(feeder);
      if (schedule_.take_status(now, as_of_, feeder, standing)) {
        auto& message = messages[standing.participation];
        if (!message) {
          message = std::make_shared<wire::Message>(make_status(now, standing.participation));
        }
        outbox.push_back({to_node(feeder), message});
      }
    }
  }

  const Grid& grid_;
  AggregatorSettings settings_;
  FleetLedger ledger_;
  StatusSchedule schedule_;
  FleetEvidence evidence_;
  FeederId last_disturbed_feeder_{max_feeder_count};
  wire::ShedNotice notice_;
  bool is_active_ = false;
  bool is_urgent_ = false;
  GridTime onset_ = distant_past;
  GridTime census_time_ = distant_past;
  GridTime cut_census_time_ = distant_past;  ///< The newest census that a notice followed.
  /// Timeouts run on the samples that signals describe, so a backlog here excludes no relay.
  GridTime as_of_ = distant_past;
  GridTime disturbed_time_ = distant_past;
  GridTime changed_time_ = distant_past;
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

#include "coordinator/state/replica.hpp"

#include <algorithm>
#include <utility>

#include "common/protocol/event_cursor_limits.hpp"
#include "coordinator/state/write_gaps.hpp"

namespace zomara {
namespace {

/// Each request costs CPU on every store member, so polls are frequent only while a write is
/// overdue.
constexpr Duration poll_period = 400ms;
constexpr Duration overdue_poll_period = 100ms;
constexpr Duration retry_delay = 40ms;
constexpr Duration error_poll_period = 1s;
constexpr Duration synchronization_timeout = 1500ms;

/// After a store outage the leader gets this long to write before a follower replaces it.
constexpr Duration recovery_timeout = 300ms;

/// While coordinators are updated in turn, those on the previous grid lead for as long as one runs.
/// Otherwise the first to be updated would leave the others unable to replace it.
constexpr Duration extended_grid_timeout = election_timeout + 2 * poll_period;

/// Masters that have been removed keep their cursors until they are the oldest of too many.
void merge_cursor(const wire::EventCursor& cursor,
                  google::protobuf::RepeatedPtrField<wire::EventCursor>& cursors) {
  const auto match = std::ranges::find(cursors, cursor.master(), &wire::EventCursor::master);
  if (match != cursors.end()) {
    match->set_write_ns(std::max(match->write_ns(), cursor.write_ns()));
  } else if (static_cast<std::size_t>(cursors.size()) < 2 * max_master_count) {
    *cursors.Add() = cursor;
  } else {
    *std::ranges::min_element(cursors, {}, &wire::EventCursor::write_ns) = cursor;
  }
}

}  // namespace

ReplicaEvent Replica::advance_protocol(Now now, bool is_eligible,
                                       std::vector<StoreRequest>& requests) {
  ineligible_since_ =
      is_eligible ? std::nullopt : std::optional(ineligible_since_.value_or(now.monotonic));
  if (is_request_pending_) {
    return ReplicaEvent::none;
  }
  if (is_leading_ && !write_) {
    is_leading_ = !ineligible_since_ || now.monotonic - *ineligible_since_ < lease_duration;
    return is_leading_ ? ReplicaEvent::none : ReplicaEvent::deposed;
  }
  if (!write_ && is_eligible && should_campaign(now)) {
    submit_write(now, {}, requests);
  } else if (now.monotonic >= next_request_time_) {
    send_request(now, write_ ? write_->get_next_request() : mirror_.make_read(), requests);
  }
  return ReplicaEvent::none;
}

void Replica::handle_peer_exit(std::uint32_t index) {
  if (!mirror_.is_store_empty() && mirror_.get_head().leader() == index) {
    exited_boot_id_ = mirror_.get_head().leader_boot_id();
  }
}

bool Replica::should_campaign(Now now) const {
  if (!available_since_ || !mirror_.is_caught_up() || !is_synchronized(now)) {
    return false;
  }
  if (!mirror_.is_store_empty() && mirror_.would_add_names() &&
      request_time_ - std::max(head_change_time_, *available_since_) < extended_grid_timeout) {
    return false;
  }
  // The head was unchanged when the last read was sent, so a pause since then is not counted.
  return mirror_.is_store_empty() || has_leader_exited() ||
         (request_time_ - head_change_time_ >= election_timeout &&
          request_time_ - *available_since_ >= recovery_timeout);
}

void Replica::propose_event_cursor(const wire::EventCursor& cursor) {
  merge_cursor(cursor, proposed_cursors_);
}

void Replica::submit_write(Now now, WriteBatch batch, std::vector<StoreRequest>& requests) {
  stored::Head head = mirror_.get_head();
  if (mirror_.is_store_empty()) {
    head.set_cluster_id(to_index(boot_id_) ^ static_cast<std::uint64_t>(to_nanoseconds(now.grid)));
  }
  set_submission_time(now.grid, head);
  for (const wire::EventCursor& cursor : std::exchange(proposed_cursors_, {})) {
    merge_cursor(cursor, *head.mutable_event_cursors());
  }
  // A cursor from before a correction of the clock would cover the events that follow.
  for (wire::EventCursor& cursor : *head.mutable_event_cursors()) {
    cursor.set_write_ns(std::min(cursor.write_ns(), head.submitted_ns()));
  }
  if (!is_leading_) {
    head.set_term(head.term() + 1);
    head.set_leader(index_);
    head.set_leader_boot_id(to_index(boot_id_));
  }
  const PreparedWrite& write =
      write_.emplace(mirror_.prepare_write(std::move(head), std::move(batch)));
  write_submit_time_ = now.monotonic;
  send_request(now, write.get_next_request(), requests);
}

void Replica::send_request(Now now, StoreRequest request, std::vector<StoreRequest>& requests) {
  request.id = ++request_id_;
  request.timeout = request_timeout_;
  requests.push_back(std::move(request));
  is_request_pending_ = true;
  request_time_ = now.monotonic;
}

ReplicaEvent Replica::handle_response(Now now, const StoreResponse& response) {
  if (!is_request_pending_ || response.id != request_id_) {
    return ReplicaEvent::none;
  }
  is_request_pending_ = false;
  if (response.status == StoreStatus::unavailable) {
    ++counters_.unavailable_requests;
    available_since_.reset();
    request_timeout_ = std::min(2 * request_timeout_, max_store_timeout);
    next_request_time_ = request_time_ + retry_delay;
    return ReplicaEvent::none;
  }
  available_since_ = available_since_.value_or(now.monotonic);
  // A process that was paused reads its response long after the timeout.
  const Duration elapsed = now.monotonic - request_time_;
  const Duration latency = std::min(elapsed, request_timeout_);
  request_timeout_ = std::clamp(2 * latency, store_timeout, max_store_timeout);
  if (write_ && !write_->part_requests.empty() && response.status == StoreStatus::succeeded) {
    write_->part_requests.pop_front();
    next_request_time_ = now.monotonic;
    return ReplicaEvent::none;
  }
  if (const std::optional<PreparedWrite> write = std::exchange(write_, std::nullopt)) {
    commit_time_ = now.grid - elapsed + latency;
    return resolve_write(now, *write, response);
  }
  apply_read(now, response);
  return ReplicaEvent::none;
}

ReplicaEvent Replica::resolve_write(Now now, const PreparedWrite& write,
                                    const StoreResponse& response) {
  // If an earlier attempt applied, the comparison fails and the head is the one that it wrote.
  const std::vector<KeyValue>& head = response.reads.at(0);
  const bool has_applied = !head.empty() && head.front().value == write.request.puts.back().value;
  const bool was_leading = std::exchange(is_leading_, has_applied);
  if (!has_applied) {
    apply_read(now, response);
    return was_leading ? ReplicaEvent::deposed : ReplicaEvent::none;
  }
  mirror_.apply_write(write);
  mirror_.apply_loss_mark(response);
  commit_latency_ = std::min(now.monotonic - write_submit_time_, lease_duration);
  ++counters_.commits;
  counters_.commit_duration += now.monotonic - write_submit_time_;
  counters_.elections_won += was_leading ? 0 : 1;
  lease_start_ = write_submit_time_;
  head_change_time_ = now.monotonic;
  synchronized_time_ = request_time_;
  return was_leading ? ReplicaEvent::committed : ReplicaEvent::elected;
}

void Replica::apply_read(Now now, const StoreResponse& response) {
  const std::uint64_t previous_sequence = mirror_.get_head().sequence();
  mirror_.apply_read(response);
  if (mirror_.get_head().sequence() != previous_sequence) {
    // A head that a store election hid counts from when a poll would have found it. Otherwise the
    // two elections would run one after the other.
    static_assert(poll_period + election_timeout - lease_duration >= 500ms, "allowed clock skew");
    const Duration delay = now.grid - to_grid_time(mirror_.get_head().submitted_ns()) - poll_period;
    head_change_time_ = now.monotonic - std::clamp(delay, Duration::zero(), election_timeout);
  }
  if (mirror_.is_caught_up()) {
    synchronized_time_ = request_time_;
    next_request_time_ =
        std::clamp(head_change_time_ + election_timeout, request_time_ + overdue_poll_period,
                   request_time_ + poll_period);
  } else {
    next_request_time_ = now.monotonic + (mirror_.get_error().empty() ? 0s : error_poll_period);
  }
}

bool Replica::is_synchronized(Now now) const {
  return synchronized_time_ && now.monotonic - *synchronized_time_ <= synchronization_timeout &&
         mirror_.get_error().empty();
}

std::optional<std::uint32_t> Replica::get_leader_index(Now now) const {
  if (mirror_.is_store_empty() || has_leader_exited() ||
      now.monotonic - head_change_time_ > election_timeout) {
    return std::nullopt;
  }
  return mirror_.get_head().leader();
}

}  // namespace zomara

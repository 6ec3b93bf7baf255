#include "concentrator/reports/downlink_scheduler.hpp"

#include <algorithm>
#include <array>

#include "common/core/link_traffic.hpp"
#include "common/core/prefetch.hpp"
#include "common/protocol/bundle.hpp"
#include "common/protocol/envelope.hpp"
#include "common/protocol/fragment.hpp"
#include "common/protocol/island_summaries.hpp"

namespace zomara {
namespace {

/// The summaries of both concentrators take at most this share of the link.
constexpr double summary_share = 0.7;

/// By `SenderRole`: the share of the link for the summaries of both and the sender's other
/// messages. The primary does not know what a standby sends, so a standby has only what it leaves,
/// and spends none of that on summaries.
constexpr std::array sender_shares = {0.85, 0.12, 0.9};

/// A relay turns to the other concentrator whenever an answer is slow. Two senders would waste
/// the link, so a standby waits until the relay has lacked one chunk for this long.
constexpr Duration model_takeover_time = 5s;
constexpr Duration max_request_gap = 2500ms;

/// A message that is requested again within this time of its transmission is still on its way, or
/// was when the relay asked. That is a round trip with a full datagram ahead each way at 64 kbit/s.
constexpr Duration repeat_time = 500ms;

/// Every sender repeats a message that it still needs, or replaces it, within this time.
constexpr Duration max_wait = 1s;

/// A relay repeats no request while chunks arrive. A whole answer takes 7 s at 64 kbit/s.
constexpr Duration max_chunk_wait = 15s;

/// The copies of a table for one substation can fall into two timer periods.
constexpr Duration table_collection_time = 10ms;

/// Tables are always on their way, so any round may wait behind one. Only a model's chunks, which
/// are rare and many, take longer, but less than half of what the order allows.
constexpr Duration max_fragment_time = 12ms;
constexpr Duration max_chunk_fragment_time = 40ms;

/// A smaller fragment would spend too much on its headers. This takes 63 ms at 64 kbit/s.
constexpr std::size_t min_fragment_size = 450;

/// The envelopes of a message are sealed with its first fragment, and expire.
constexpr Duration max_fragment_span = max_stamp_error - 500ms;

/// Loss alone rarely drops this many slices in a row, over this long.
constexpr int max_unconfirmed_table_count = 4;
constexpr Duration max_unconfirmed_time = 4s;

/// This is enough for a model at the lowest rate.
constexpr Duration whole_message_time = 120s;

/// A datagram that the timer has delayed by up to this long does not delay the next one.
constexpr Duration max_timer_delay = 5ms;

/// A relay stays with a concentrator that answers, so a standby, which is slow, soon stops.
Duration get_max_wait(const wire::Message& message, SenderRole role) {
  if (!message.has_model_chunk()) {
    return max_wait;
  }
  return role == SenderRole::standby ? max_request_gap : max_chunk_wait;
}

int get_priority(const wire::Message& message) {
  switch (message.body_case()) {
    case wire::Message::kLogAcknowledgement:
      return 1;
    case wire::Message::kTableSlice:
      return 2;
    case wire::Message::kModelChunk:
      return 3;
    default:
      return 0;
  }
}

}  // namespace

DownlinkScheduler::DownlinkScheduler(const Grid& grid, double link_kbit_s)
    : link_kbit_s_(link_kbit_s),
      links_(link_kbit_s > 0 ? grid.substations.size() : 0),
      due_times_(links_.size(), GridTime::max()),
      receipts_(links_.empty() ? 0 : grid.feeders.size()) {
  std::ranges::transform(grid.feeders, std::back_inserter(substations_), &Feeder::substation);
}

void DownlinkScheduler::set_role(SubstationId substation, SenderRole role) {
  if (!links_.empty()) {
    links_[to_index(substation)].role = role;
  }
}

void DownlinkScheduler::prefetch_feeder(FeederId feeder) const {
  if (to_index(feeder) < receipts_.size()) {
    prefetch_line(&receipts_[to_index(feeder)]);
  }
}

void DownlinkScheduler::add_report(GridTime now, const Report& report) {
  if (links_.empty()) {
    return;
  }
  TableReceipt& receipt = receipts_[to_index(report.feeder)];
  if (report.table_version != receipt.version) {
    receipt = {report.table_version};
  } else if (receipt.unconfirmed_count >= max_unconfirmed_table_count &&
             now - receipt.first_unconfirmed_time > max_unconfirmed_time) {
    links_[to_index(substations_[to_index(report.feeder)])].whole_message_end =
        now + whole_message_time;
    receipt.unconfirmed_count = 0;
  }
}

void DownlinkScheduler::expect_receipts(GridTime now, const Entry& entry) {
  for (const NodeId relay : entry.relays) {
    if (TableReceipt& receipt = receipts_[relay.index]; receipt.unconfirmed_count++ == 0) {
      receipt.first_unconfirmed_time = now;
    }
  }
}

Duration DownlinkScheduler::get_busy_time(std::size_t size, double share) const {
  return get_transmission_time(datagram_header_size + size, share * link_kbit_s_);
}

DownlinkScheduler::SummaryFacts DownlinkScheduler::describe_summary(const wire::Message& message) {
  const wire::IncidentSummary& summary = message.incident_summary();
  const auto trimmed = trim_summary(summary, {});
  SummaryFacts facts{&message, envelope_overhead + (trimmed ? *trimmed : message).ByteSizeLong(),
                     summary.round().issued_ns(), summary.round().expiry_ns()};
  for (const wire::IncidentSummary& island : summary.islands()) {
    facts.issued_ns = std::max(facts.issued_ns, island.round().issued_ns());
    facts.expiry_ns = std::max(facts.expiry_ns, island.round().expiry_ns());
  }
  return facts;
}

bool DownlinkScheduler::admit_summary(GridTime now, const SummaryFacts& summary,
                                      Downlink& link) const {
  const bool is_new_round =
      std::exchange(link.round_issued_ns, summary.issued_ns) != summary.issued_ns;
  link.round_expiry = to_grid_time(summary.expiry_ns);
  if (!is_new_round && now < link.next_summary_time) {
    return false;
  }
  const int sender_count = link.role == SenderRole::sole ? 1 : 2;
  // Summaries come at their own period, so unused time carries over to the next one.
  const Duration interval = sender_count * get_busy_time(summary.size, summary_share);
  link.next_summary_time = std::clamp(link.next_summary_time, now - interval, now) + interval;
  if (link.role != SenderRole::standby) {
    link.idle_time =
        std::max(link.idle_time, now) +
        sender_count * get_busy_time(summary.size, sender_shares.at(to_index(link.role)));
  }
  return true;
}

bool DownlinkScheduler::admit_chunk(GridTime now, std::uint32_t chunk_index, Downlink& link) {
  if (link.role != SenderRole::standby) {
    return true;
  }
  // The chunks of one answer come at one time.
  if (now != link.last_request_time) {
    if (chunk_index != link.missing_chunk_index || now - link.last_request_time > max_request_gap) {
      link.first_request_time = now;
    }
    link.missing_chunk_index = chunk_index;
    link.last_request_time = now;
  }
  return now - link.first_request_time >= model_takeover_time;
}

void DownlinkScheduler::queue_message(GridTime now, const OutgoingMessage& outgoing,
                                      Downlink& link) {
  const auto has_relay = [&](const Entry& entry) {
    return std::ranges::count(entry.relays, outgoing.destination) > 0;
  };
  const auto is_repeated = [&](const Entry& entry) {
    return entry.message == outgoing.message && has_relay(entry);
  };
  if (std::ranges::any_of(link.sent_entries, is_repeated) ||
      (link.current_entry && is_repeated(*link.current_entry))) {
    return;
  }
  std::deque<Entry>& entries = link.waiting_entries;
  // Chunks are last, and a request for another model replaces them.
  while (outgoing.message->has_model_chunk() && !entries.empty() &&
         entries.back().message->has_model_chunk() &&
         entries.back().message->model_chunk().hash() != outgoing.message->model_chunk().hash()) {
    entries.pop_back();
  }
  auto entry = std::ranges::find(entries, outgoing.message, &Entry::message);
  if (entry == entries.end()) {
    entry = entries.insert(
        std::ranges::upper_bound(entries, get_priority(*outgoing.message), {},
                                 [](const Entry& other) { return get_priority(*other.message); }),
        {outgoing.message});
  }
  entry->time = now;
  if (!has_relay(*entry)) {
    entry->relays.push_back(outgoing.destination);
  }
}

void DownlinkScheduler::hold_messages(GridTime now, std::size_t first_index, Outbox& outbox) {
  if (links_.empty()) {
    return;
  }
  SummaryFacts summary;
  const Downlink* summary_link = nullptr;
  bool is_admitted = false;
  const auto is_held = [&](const OutgoingMessage& outgoing) {
    if (outgoing.destination.role != Role::relay) {
      return false;
    }
    const std::size_t substation = to_index(substations_[outgoing.destination.index]);
    Downlink& link = links_[substation];
    if (!outgoing.message->has_incident_summary() || !link.waiting_entries.empty() ||
        link.current_entry) {
      due_times_[substation] = GridTime::min();
    }
    if (!outgoing.message->has_incident_summary()) {
      if (!outgoing.message->has_model_chunk() ||
          admit_chunk(now, outgoing.message->model_chunk().chunk_index(), link)) {
        queue_message(now, outgoing, link);
      }
      return true;
    }
    if (outgoing.message.get() != summary.message) {
      summary = describe_summary(*outgoing.message);
      summary_link = nullptr;
    }
    if (std::exchange(summary_link, &link) != &link) {
      is_admitted = admit_summary(now, summary, link);
    }
    return !is_admitted;
  };
  outbox.erase(std::remove_if(outbox.begin() + first_index, outbox.end(), is_held), outbox.end());
}

std::size_t DownlinkScheduler::count_fragments(const Entry& entry) const {
  const std::size_t size = get_bundle_size(entry.message->ByteSizeLong(), entry.relays.size());
  const Duration max_time =
      entry.message->has_model_chunk() ? max_chunk_fragment_time : max_fragment_time;
  const std::size_t count = std::min<std::size_t>(
      (size - 1) / min_fragment_size, get_transmission_time(size, link_kbit_s_) / max_time);
  return std::min(count + 1, max_fragment_count);
}

void DownlinkScheduler::send_fragment(GridTime now, Downlink& link, Outbox& outbox) const {
  Entry& entry = link.current_entry.value();
  for (const NodeId relay : entry.relays) {
    outbox.push_back({relay, entry.message, entry.fragment});
  }
  std::size_t size = get_bundle_size(entry.message->ByteSizeLong(), entry.relays.size());
  size = entry.fragment.count > 1 ? get_fragment_size(size, entry.fragment.count) : size;
  link.idle_time = (now - link.idle_time <= max_timer_delay ? link.idle_time : now) +
                   get_busy_time(size, sender_shares.at(to_index(link.role)));
  if (entry.fragment.is_last()) {
    link.sent_entries.emplace_back(std::move(entry)).time = now;
    link.current_entry.reset();
  } else {
    ++entry.fragment.index;
  }
}

void DownlinkScheduler::release_messages(GridTime now, Outbox& outbox) {
  for (std::size_t substation = 0; substation < links_.size(); ++substation) {
    if (now < due_times_[substation]) {
      continue;
    }
    Downlink& link = links_[substation];
    while (!link.sent_entries.empty() && now - link.sent_entries.front().time > repeat_time) {
      link.sent_entries.pop_front();
    }
    std::deque<Entry>& entries = link.waiting_entries;
    std::erase_if(entries, [&](const Entry& entry) {
      return now - entry.time > get_max_wait(*entry.message, link.role);
    });
    if (link.current_entry && now - link.current_entry->time > max_fragment_span) {
      link.current_entry.reset();
    }
    while (now >= link.round_expiry && now >= link.idle_time) {
      if (!link.current_entry) {
        if (entries.empty() || (entries.front().message->has_table_slice() &&
                                now - entries.front().time < table_collection_time)) {
          break;
        }
        Entry& entry = link.current_entry.emplace(std::move(entries.front()));
        entries.pop_front();
        entry.time = now;
        const std::size_t count = now < link.whole_message_end ? 1 : count_fragments(entry);
        entry.fragment = {.substation = static_cast<std::uint32_t>(substation),
                          .count = static_cast<std::uint8_t>(count)};
        if (count > 1 && entry.message->has_table_slice()) {
          expect_receipts(now, entry);
        }
      }
      send_fragment(now, link, outbox);
    }
    due_times_[substation] = find_due_time(link);
  }
}

GridTime DownlinkScheduler::find_due_time(const Downlink& link) {
  GridTime time =
      link.sent_entries.empty() ? GridTime::max() : link.sent_entries.front().time + repeat_time;
  if (link.current_entry) {
    time = std::min(time, std::max(link.round_expiry, link.idle_time));
  }
  for (const Entry& entry : link.waiting_entries) {
    time = std::min({time, std::max(link.round_expiry, link.idle_time),
                     entry.time + get_max_wait(*entry.message, link.role)});
  }
  return time;
}

}  // namespace zomara

#include "concentrator/reports/downlink_scheduler.hpp"

#include <algorithm>

#include "common/core/link_traffic.hpp"
#include "common/protocol/bundle.hpp"
#include "common/protocol/envelope.hpp"
#include "common/protocol/island_summaries.hpp"

namespace zomara {
namespace {

/// Of the link, for each of a substation's two concentrators.
constexpr double sender_share = 0.45;
constexpr double summary_share = 0.35;

/// A message that is requested again within this time of its transmission is still on its way, or
/// was when the relay asked. That is a round trip with a full datagram ahead each way at 64 kbit/s.
constexpr Duration repeat_time = 500ms;

/// Every sender repeats a message that it still needs, or replaces it, within this time.
constexpr Duration max_wait = 1s;

/// The copies of a table for one substation can fall into two timer periods.
constexpr Duration table_collection_time = 10ms;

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
    : grid_(grid),
      link_kbit_s_(link_kbit_s),
      links_(link_kbit_s > 0 ? grid.substations.size() : 0) {}

void DownlinkScheduler::set_sole_sender(SubstationId substation, bool is_sole_sender) {
  if (!links_.empty()) {
    links_[to_index(substation)].is_sole_sender = is_sole_sender;
  }
}

Duration DownlinkScheduler::get_busy_time(const Downlink& link, std::size_t size,
                                          double share) const {
  return get_transmission_time(datagram_header_size + size,
                               (link.is_sole_sender ? 2 : 1) * share * link_kbit_s_);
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
  // Summaries come at their own period, so unused time carries over to the next one.
  const Duration interval = get_busy_time(link, summary.size, summary_share);
  link.next_summary_time = std::clamp(link.next_summary_time, now - interval, now) + interval;
  link.idle_time = std::max(link.idle_time, now) + get_busy_time(link, summary.size, sender_share);
  return true;
}

void DownlinkScheduler::queue_message(GridTime now, const OutgoingMessage& outgoing,
                                      Downlink& link) {
  const auto has_relay = [&](const Entry& entry) {
    return std::ranges::count(entry.relays, outgoing.destination) > 0;
  };
  if (std::ranges::any_of(link.sent_entries, [&](const Entry& entry) {
        return entry.message == outgoing.message && has_relay(entry);
      })) {
    return;
  }
  std::deque<Entry>& entries = link.waiting_entries;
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
    Downlink& link = links_[to_index(grid_.feeders[outgoing.destination.index].substation)];
    if (!outgoing.message->has_incident_summary()) {
      queue_message(now, outgoing, link);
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

void DownlinkScheduler::release_messages(GridTime now, Outbox& outbox) {
  for (Downlink& link : links_) {
    while (!link.sent_entries.empty() && now - link.sent_entries.front().time > repeat_time) {
      link.sent_entries.pop_front();
    }
    std::deque<Entry>& entries = link.waiting_entries;
    std::erase_if(entries, [now](const Entry& entry) { return now - entry.time > max_wait; });
    while (!entries.empty() && now >= link.round_expiry && now >= link.idle_time &&
           (!entries.front().message->has_table_slice() ||
            now - entries.front().time >= table_collection_time)) {
      Entry& entry = link.sent_entries.emplace_back(std::move(entries.front()));
      entries.pop_front();
      entry.time = now;
      send_to_each(entry.relays, entry.message, outbox);
      link.idle_time =
          now + get_busy_time(link,
                              get_bundle_size(entry.message->ByteSizeLong(), entry.relays.size()),
                              sender_share);
    }
  }
}

}  // namespace zomara

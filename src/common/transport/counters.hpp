#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <cstdint>
#include <map>
#include <string>

#include "common/protocol/envelope.hpp"

namespace zomara {

/// Any thread may add or read.
class EventCounter {
 public:
  void add_events(std::uint64_t count = 1) { count_.fetch_add(count, std::memory_order_relaxed); }

  std::uint64_t get_count() const { return count_.load(std::memory_order_relaxed); }

 private:
  std::atomic<std::uint64_t> count_ = 0;
};

using CounterTotals = std::map<std::string, std::uint64_t>;

/// What happened to one channel's datagrams.
struct ChannelCounters {
  std::array<EventCounter, envelope_status_names.size()> received;  ///< By `EnvelopeStatus`.
  EventCounter malformed;   ///< A bundle, or an authentic payload, that did not parse.
  EventCounter overflowed;  ///< Dropped because the socket's buffer or a delay queue was full.
  EventCounter sent;
  EventCounter send_failed;

  bool has_drops() const {
    const auto is_nonzero = [](const EventCounter& counter) { return counter.get_count() > 0; };
    return std::any_of(received.begin() + 1, received.end(), is_nonzero) || is_nonzero(malformed) ||
           is_nonzero(overflowed) || is_nonzero(send_failed);
  }

  /// Adds the counters of dropped datagrams to `totals`, each as "datagrams_CAUSE".
  void add_drops_to(CounterTotals& totals) const {
    for (std::size_t status = 1; status < received.size(); ++status) {
      totals["datagrams_" + std::string(envelope_status_names[status])] +=
          received[status].get_count();
    }
    totals["datagrams_malformed"] += malformed.get_count();
    totals["datagrams_overflowed"] += overflowed.get_count();
    totals["datagrams_send_failed"] += send_failed.get_count();
  }

  void add_to(CounterTotals& totals) const {
    add_drops_to(totals);
    totals["datagrams_accepted"] += received[to_index(EnvelopeStatus::accepted)].get_count();
    totals["datagrams_sent"] += sent.get_count();
  }
};

}  // namespace zomara

#pragma once

#include <deque>
#include <vector>

#include "common/core/grid.hpp"
#include "common/core/time.hpp"
#include "common/protocol/outbox.hpp"
#include "common/protocol/report.hpp"

namespace zomara {

/// A concentrator's part in the traffic to one substation.
enum class SenderRole : std::uint8_t {
  primary,  ///< It sends the tables and models.
  standby,  ///< It sends those only where the primary has failed to.
  sole,     ///< The other concentrator is not heard.
};

/// Keeps what a concentrator sends to each substation within its share of that substation's link.
/// The link then has no queue, so a round waits only for the datagram in transmission. A long
/// message travels in fragments, to keep that short.
///
/// A new round leaves at once. Other summaries are dropped if they come too often, since each
/// replaces the last. All else waits until no round is live, and leaves by priority: switch orders,
/// acknowledgements, tables, and then models.
class DownlinkScheduler {
 public:
  /// A `link_kbit_s` of 0 passes every message at once.
  DownlinkScheduler(const Grid& grid, double link_kbit_s);

  void set_role(SubstationId substation, SenderRole role);

  /// A substation with a relay that reports but takes no table in fragments gets whole messages for
  /// a while. Its bus nodes may be of a release that cannot join fragments.
  void add_report(GridTime now, const Report& report);

  /// Starts loading what `add_report` reads for `feeder`, which may be any value.
  void prefetch_feeder(FeederId feeder) const;

  /// Removes the messages from `outbox[first_index]` on that must wait or are not needed.
  void hold_messages(GridTime now, std::size_t first_index, Outbox& outbox);

  void release_messages(GridTime now, Outbox& outbox);

 private:
  /// One bundle.
  struct Entry {
    std::shared_ptr<const wire::Message> message;
    std::vector<NodeId> relays;
    GridTime time;           ///< When it was last requested, or when it was sent.
    FragmentIndex fragment;  ///< The next to leave.
  };

  struct Downlink {
    GridTime idle_time;          ///< When everything that was sent has used up its share.
    GridTime next_summary_time;  ///< The same, of the summaries' own share.
    GridTime round_expiry;
    std::int64_t round_issued_ns = 0;
    std::deque<Entry> waiting_entries;   ///< By priority.
    std::optional<Entry> current_entry;  ///< Its first fragment has left.
    std::deque<Entry> sent_entries;      ///< By time.
    /// The first chunk of the newest request to a standby, and since when requests have begun with
    /// it.
    std::uint32_t missing_chunk_index = 0;
    GridTime first_request_time;
    GridTime last_request_time;
    GridTime whole_message_end;  ///< Until then, no message travels in fragments.
    SenderRole role = SenderRole::primary;
  };

  struct TableReceipt {
    TableVersion version{};     ///< The newest that the relay has reported.
    int unconfirmed_count = 0;  ///< Slices that have left for it in fragments since then.
    GridTime first_unconfirmed_time;
  };

  /// What all the links have in common for one summary.
  struct SummaryFacts {
    const wire::Message* message = nullptr;
    std::size_t size = 0;
    std::int64_t issued_ns = 0;
    std::int64_t expiry_ns = 0;
  };

  static SummaryFacts describe_summary(const wire::Message& message);
  static bool admit_chunk(GridTime now, std::uint32_t chunk_index, Downlink& link);
  static void queue_message(GridTime now, const OutgoingMessage& outgoing, Downlink& link);
  static GridTime find_due_time(const Downlink& link);
  void expect_receipts(GridTime now, const Entry& entry);
  std::size_t count_fragments(const Entry& entry) const;
  void send_fragment(GridTime now, Downlink& link, Outbox& outbox) const;
  Duration get_busy_time(std::size_t size, double share) const;
  bool admit_summary(GridTime now, const SummaryFacts& summary, Downlink& link) const;

  double link_kbit_s_;
  std::vector<Downlink> links_;  ///< By substation.
  /// By substation: until then, `release_messages` has nothing to send or to discard.
  std::vector<GridTime> due_times_;
  std::vector<SubstationId> substations_;  ///< By feeder.
  std::vector<TableReceipt> receipts_;     ///< By feeder.
};

}  // namespace zomara

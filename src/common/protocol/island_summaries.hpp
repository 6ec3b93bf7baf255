#pragma once

#include <memory>
#include <span>
#include <vector>

#include "common/core/ids.hpp"
#include "common/protocol/message.pb.h"

// A host passes on only the newest summary of each concentrator, so one summary holds every island.
// A substation is named by its first feeder.
namespace zomara {

/// `substations` ascend.
void add_island_summary(wire::IncidentSummary island, std::span<const std::uint32_t> substations,
                        wire::IncidentSummary& summary);

/// `island` is an entry of a summary's `islands`.
std::vector<std::uint32_t> list_island_substations(const wire::IncidentSummary& island);

/// Returns the part of `summary` that describes the island of the substation.
const wire::IncidentSummary& get_island_summary(const wire::IncidentSummary& summary,
                                                FeederId first_feeder);

/// Removes from one summary what does not concern a host, so that its size does not grow with the
/// grid. The time for each host does not either.
class SummaryTrimmer {
 public:
  explicit SummaryTrimmer(const wire::IncidentSummary& summary);

  /// Returns a message with the summary, without the entries of its lists that name none of
  /// `feeders`, which ascend. Returns null if no entry is removed. All results that keep no entry
  /// are one object.
  std::shared_ptr<const wire::Message> trim_lists(std::span<const FeederId> feeders) const;

 private:
  std::vector<std::vector<FeederId>> lists_;
  std::size_t entry_count_ = 0;                  ///< Of all `lists_`.
  std::shared_ptr<wire::Message> bare_message_;  ///< With every list empty.
};

/// `SummaryTrimmer::trim_lists` for a single host.
std::shared_ptr<const wire::Message> trim_summary(const wire::IncidentSummary& summary,
                                                  std::span<const FeederId> feeders);

/// Also sets the time of each island's part.
void set_sent_time(std::int64_t sent_ns, wire::IncidentSummary& summary);

/// The highest rank of a round of any island that expires after `now_ns`, or 0.
std::uint32_t get_live_rank(const wire::IncidentSummary& summary, std::int64_t now_ns);

}  // namespace zomara

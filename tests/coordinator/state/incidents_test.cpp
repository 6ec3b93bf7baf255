#include "coordinator/state/incidents.hpp"

#include <gtest/gtest.h>

namespace zomara {

// The linker redirects other files' calls of `EventLog::find_entry` to `count_and_find_entry`.
const LogEntry* find_entry_uncounted(const EventLog* log, FeederId feeder, std::uint32_t count) asm(
    "__real__ZNK6zomara8EventLog10find_entryENS_8FeederIdEj");
const LogEntry* count_and_find_entry(const EventLog* log, FeederId feeder, std::uint32_t count) asm(
    "__wrap__ZNK6zomara8EventLog10find_entryENS_8FeederIdEj");

namespace {

std::size_t lookup_count = 0;

TEST(IncidentScan, LooksUpOneEntryForEachFeederOfAFullUntimedLog) {
  constexpr std::uint32_t feeder_count = 460;
  constexpr GridTime onset(1000s);
  CommittedState state(feeder_count);
  for (std::uint32_t operation_count = 1; operation_count <= 430; ++operation_count) {
    stored::LogBatch batch;
    batch.set_committed_ns(to_nanoseconds(onset + operation_count * 1min));
    for (std::uint32_t feeder = 0; feeder < feeder_count; ++feeder) {
      wire::LogRecord& record = *batch.add_records();
      record.set_feeder(feeder);
      record.set_operation_count(operation_count);
    }
    state.log.apply_batch(batch);
  }
  stored::Incident incident;
  incident.set_onset_ns(to_nanoseconds(onset));
  incident.set_end_ns(to_nanoseconds(onset + incident_tail_duration));

  lookup_count = 0;
  const std::vector<const LogEntry*> openings = list_possible_openings(state, incident);
  EXPECT_EQ(lookup_count, feeder_count);
  // Only a breaker's first opening after the incident can belong to it.
  ASSERT_EQ(openings.size(), feeder_count);
  for (const LogEntry* entry : openings) {
    EXPECT_EQ(entry->record.operation_count(), 1);
  }
}

}  // namespace

const LogEntry* count_and_find_entry(const EventLog* log, FeederId feeder, std::uint32_t count) {
  ++lookup_count;
  return find_entry_uncounted(log, feeder, count);
}

}  // namespace zomara

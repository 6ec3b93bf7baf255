#pragma once

#include <map>
#include <set>
#include <tuple>

#include "coordinator/observations.hpp"

namespace zomara {

/// Checks the ids, the cause and the values of `record`, and that its reporter can see the breaker.
bool is_valid_record(const Grid& grid, const wire::LogRecord& record, GridTime now);

/// The leader's side of the event log. Records that arrive during one write share the next.
class LogWriter {
 public:
  /// A full queue drops records, and relays resend them.
  static constexpr std::size_t max_queued_count = 20'000;
  /// About 330 kB, well under etcd's request limit of 1.5 MB.
  static constexpr std::size_t max_batch_count = 4'000;

  explicit LogWriter(Observations& node);

  /// `record` must be valid. It is acknowledged once the log holds all that it says.
  void add_record(const wire::LogRecord& record);
  /// Adds a record that no relay sent. Acknowledging it would make the relay delete its own.
  void add_local_record(const wire::LogRecord& record) { queue_record(record); }

  void prepare_write(Now now, WriteBatch& batch);
  void handle_commit(Now now);
  void send_acknowledgements(Outbox& outbox);

 private:
  struct PendingRecord {
    wire::LogRecord record;
    std::set<std::uint32_t> reporters;
  };

  bool is_committed(const wire::LogRecord& record) const;
  void acknowledge_record(const PendingRecord& pending);
  /// Returns null if the queue is full.
  PendingRecord* queue_record(const wire::LogRecord& record);
  void recover_lost_records(GridTime now);
  void pin_table(WriteBatch& batch);

  Observations& node_;
  std::map<std::pair<std::uint32_t, std::uint32_t>, PendingRecord> queued_;
  std::vector<PendingRecord> in_flight_;
  /// Feeder, operation count and reporter.
  std::set<std::tuple<std::uint32_t, std::uint32_t, std::uint32_t>> acknowledgements_;
  std::set<TableVersion> versions_to_pin_;
  GridTime last_commit_time_;
  /// The operation count of each breaker whose log was incomplete at `recovery_time_`.
  std::vector<std::pair<FeederId, std::uint32_t>> incomplete_breakers_;
  GridTime recovery_time_;
  GridTime submit_time_;
};

}  // namespace zomara

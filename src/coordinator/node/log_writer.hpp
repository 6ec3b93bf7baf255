#pragma once

#include <map>
#include <set>
#include <tuple>

#include "coordinator/node/observations.hpp"

namespace zomara {

/// The leader's side of the log of openings, or of closings. Records that arrive during one write
/// share the next.
class LogWriter {
 public:
  /// At most 460 kB, well under etcd's request limit of 1.5 MB.
  static constexpr std::size_t max_batch_count = 4'000;

  LogWriter(Observations& node, BreakerOperation operation);

  void prepare_write(Now now, WriteBatch& batch);
  void handle_commit();
  void send_acknowledgements(Outbox& outbox);

 private:
  bool logs_closings() const { return operation_ == BreakerOperation::close; }
  EventLog& get_log() const;
  LogQueue& get_queue() const { return logs_closings() ? node_.closing_queue : node_.log_queue; }
  std::uint32_t get_expected_count(FeederId feeder) const;
  void acknowledge_record(const QueuedRecord& pending);
  void queue_missing_records(FeederId feeder, std::uint32_t operation_count);
  void recover_lost_records(GridTime now);
  void pin_table(WriteBatch& batch);

  Observations& node_;
  BreakerOperation operation_;
  std::vector<QueuedRecord> in_flight_;
  /// Feeder, operation count and reporter.
  std::set<std::tuple<std::uint32_t, std::uint32_t, std::uint32_t>> acknowledgements_;
  std::set<TableVersion> versions_to_pin_;
  GridTime last_commit_time_;
  struct IncompleteBreaker {
    std::uint32_t operation_count = 0;
    GridTime time;  ///< When a scan first found that the log lacks records up to that count.
  };
  std::map<FeederId, IncompleteBreaker> incomplete_breakers_;
  GridTime scan_time_;
  bool is_first_write_ = true;
};

}  // namespace zomara

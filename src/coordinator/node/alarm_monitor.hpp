#pragma once

#include <optional>
#include <vector>

#include "coordinator/node/alarms.hpp"
#include "coordinator/state/store_mirror.hpp"

namespace zomara {

/// It acknowledges an alarm that clears while the nodes start.
inline constexpr const char* startup_acknowledger = "(start-up)";

Alarm decode_alarm(const stored::AlarmRecord& record);

/// Returns true if the condition of `record` held for `feeder` when `record` was last written.
bool has_active_feeder(const stored::AlarmRecord& record, FeederId feeder);

/// As `has_active_feeder`, for a server's name. A record that lists no server stands for all.
bool has_active_node(const stored::AlarmRecord& record, const std::string& node);

/// Combines the conditions that this coordinator observes with the committed alarms. The leader
/// commits the result, so times and acknowledgements survive restarts.
class AlarmMonitor {
 public:
  bool is_evaluation_due(GridTime now) const;

  /// `alarms` are the conditions that hold. Unless `is_complete`, some could not be evaluated, so
  /// none clears. Unless `is_store_loaded`, no alarm that only `committed` has clears.
  void set_conditions(GridTime now, std::vector<Alarm> alarms, bool is_complete,
                      const stored::AlarmList& committed = {}, bool is_store_loaded = true);

  /// Drops the cleared conditions that a leader has had time to commit. `commit_time` is that of
  /// the newest write.
  void remove_cleared(GridTime commit_time);

  /// Returns the time of the first evaluation.
  GridTime get_start_time() const { return start_time_; }

  /// Returns the alarms that are active or unacknowledged: unacknowledged first, then by severity,
  /// then newest first.
  std::vector<Alarm> rank_alarms(const stored::AlarmList& committed) const;

  /// Adds to `batch` the records, if any, that bring `committed` up to date.
  void prepare_write(GridTime now, const stored::AlarmList& committed, WriteBatch& batch) const;

  /// Adds the acknowledgement to `batch` and returns the alarm's message. Returns nothing unless
  /// `rank_alarms` lists `id`.
  std::optional<std::string> acknowledge_alarm(GridTime now, const std::string& id,
                                               const std::string& operator_name,
                                               const stored::AlarmList& committed,
                                               WriteBatch& batch) const;

 private:
  struct Condition : Alarm {
    /// False if it has held only during start-up, when other nodes are not running yet.
    bool is_recordable = false;
    bool was_listed = false;  ///< `rank_alarms` has listed it, even if it is not recordable.
    /// `raised_ns` of the committed record that has accounted for it since it last spread, or 0.
    std::int64_t committed_raised_ns = 0;
    /// Of the first write that was seen after it cleared. After an outage that is only an election.
    GridTime next_commit_time;
  };

  struct Update {
    stored::AlarmList alarms;
    stored::AlarmList replaced;  ///< The occurrences that move to the history.

    void append_to(GridTime now, const stored::AlarmList& committed, WriteBatch& batch);
  };

  template <typename Predicate>
  Update merge_conditions(const stored::AlarmList& committed, Predicate may_raise) const;
  const Condition* find_condition(std::string_view id) const;

  /// Active conditions, and cleared ones that a leader may not have committed yet.
  std::vector<Condition> conditions_;
  GridTime start_time_;
  GridTime evaluation_time_;
  bool is_starting_ = true;
  bool is_complete_ = false;
};

}  // namespace zomara

#pragma once

#include <map>
#include <vector>

#include "coordinator/iec104/snapshot.hpp"

namespace zomara::iec104 {

/// The states of lines that a master has written on one connection. It writes each only on a
/// change, so a write is confirmed only once the store holds its state.
class LineWrites {
 public:
  /// It covers an election.
  static constexpr Duration commit_timeout = 8s;
  static constexpr Duration post_interval = 500ms;

  struct Outcome {
    Request request;
    bool is_committed = false;
  };

  void add_write(MonotonicTime now, std::uint32_t line, const Request& request);
  std::size_t get_pending_count() const { return pending_writes_.size(); }

  /// Returns `open_lines` with the written states.
  LineSet apply_states(LineSet open_lines) const;

  /// Removes the writes that `snapshot` shows committed, or that have timed out.
  std::vector<Outcome> take_outcomes(MonotonicTime now, const Snapshot& snapshot);
  /// Whether the states must be posted now. The master may send no scan until it has its answer.
  bool take_due_post(MonotonicTime now);

 private:
  struct State {
    bool is_open = false;
    /// An earlier snapshot may not yet show the opposite state, which was written just before.
    MonotonicTime min_snapshot_time = MonotonicTime::min();
  };

  struct PendingWrite {
    Request request;
    std::uint32_t line = 0;
    MonotonicTime deadline;
  };

  bool is_committed(std::uint32_t line, const Snapshot& snapshot) const;

  std::map<std::uint32_t, State> states_;
  std::vector<PendingWrite> pending_writes_;
  MonotonicTime next_post_time_ = MonotonicTime::min();
};

}  // namespace zomara::iec104

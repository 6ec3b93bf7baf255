#include "coordinator/iec104/line_writes.hpp"

namespace zomara::iec104 {

void LineWrites::add_write(MonotonicTime now, std::uint32_t line, const Request& request) {
  const bool is_open = request.value != 0;
  State& state = states_.try_emplace(line, State{is_open}).first->second;
  if (state.is_open != is_open) {
    state = {is_open, now + post_interval};
  }
  pending_writes_.push_back({request, line, now + commit_timeout});
}

LineSet LineWrites::apply_states(LineSet open_lines) const {
  for (const auto& [line, state] : states_) {
    if (state.is_open) {
      open_lines.insert(line);
    } else {
      open_lines.erase(line);
    }
  }
  return open_lines;
}

std::vector<LineWrites::Outcome> LineWrites::take_outcomes(MonotonicTime now,
                                                           const Snapshot& snapshot) {
  std::vector<Outcome> outcomes;
  std::erase_if(pending_writes_, [&](const PendingWrite& write) {
    const bool is_stored = is_committed(write.line, snapshot);
    if (!is_stored && now < write.deadline) {
      return false;
    }
    outcomes.push_back({write.request, is_stored});
    return true;
  });
  return outcomes;
}

bool LineWrites::take_due_post(MonotonicTime now) {
  if (pending_writes_.empty() || now < next_post_time_) {
    return false;
  }
  next_post_time_ = now + post_interval;
  return true;
}

bool LineWrites::is_committed(std::uint32_t line, const Snapshot& snapshot) const {
  const State& state = states_.at(line);
  const auto has_state = [&](const std::optional<LineSet>& open_lines) {
    return open_lines && open_lines->contains(line) == state.is_open;
  };
  return snapshot.now.monotonic >= state.min_snapshot_time && has_state(snapshot.open_lines) &&
         has_state(snapshot.committed_open_lines);
}

}  // namespace zomara::iec104

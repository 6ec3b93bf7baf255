#include "concentrator/decision/rank_selection.hpp"

namespace zomara {
namespace {

/// Appends `feeders`, each as its difference from the previous one.
void encode_feeders(std::span<const FeederId> feeders,
                    google::protobuf::RepeatedField<std::uint32_t>& differences) {
  std::uint32_t previous_index = 0;
  for (const FeederId feeder : feeders) {
    differences.Add(to_index(feeder) - std::exchange(previous_index, to_index(feeder)));
  }
}

}  // namespace

CutProgress sum_progress(std::span<const LedgerEntry> entries, std::optional<double> reach_mw) {
  CutProgress progress;
  visit_cut(entries, reach_mw, [&](const LedgerEntry& entry, bool is_reserved) {
    const double load_mw = std::max(entry.load_mw, 0.0F);
    const bool is_expected = entry.is_dependable();
    progress.expected_mw += is_expected ? entry.load_mw : 0;
    progress.possible_mw += is_expected ? entry.load_mw : load_mw;
    progress.reserved_mw += is_reserved ? load_mw : 0;
  });
  return progress;
}

std::optional<CutSelection> select_rank(std::span<const LedgerEntry> entries,
                                        const CutRequest& request) {
  CutProgress progress = sum_progress(entries, request.reach_mw);
  std::uint32_t opened_rank = 0;
  double late_mw = 0;
  for (const LedgerEntry& entry : entries) {
    if (entry.is_recent_opening) {
      opened_rank = entry.rank;
    }
    late_mw += entry.state == FeederState::late ? std::max(entry.load_mw, 0.0F) : 0;
  }
  const bool includes_late_relays = late_mw <= request.max_late_mw.value_or(late_mw);
  CutSelection selection;
  for (const LedgerEntry& entry : entries) {
    if (entry.state != FeederState::available &&
        !(entry.state == FeederState::late && includes_late_relays)) {
      continue;
    }
    const double load_mw = std::max(entry.load_mw, 0.0F);
    const double expected_mw = progress.expected_mw + (entry.is_dependable() ? entry.load_mw : 0);
    const double possible_mw =
        progress.possible_mw + (entry.is_dependable() ? entry.load_mw : load_mw);
    const bool is_for_relief = progress.expected_mw < request.relief_mw &&
                               expected_mw <= request.limit_mw &&
                               possible_mw <= request.relief_limit_mw;
    // A feeder that has begun to export opens only on the way to one that does not.
    const bool is_needed = progress.expected_mw + load_mw / 2 < request.target_mw &&
                           (possible_mw <= request.limit_mw || is_for_relief);
    if (!is_needed && !(entry.rank < opened_rank && possible_mw <= request.order_limit_mw)) {
      break;
    }
    progress.possible_mw = possible_mw;
    progress.expected_mw = expected_mw;
    if (entry.load_mw > 0 || entry.rank < opened_rank) {
      selection.rank = entry.rank;
      selection.expected_mw = progress.expected_mw;
    }
  }
  if (selection.rank == 0) {
    return std::nullopt;
  }
  for (const LedgerEntry& entry : entries) {
    if (entry.rank <= selection.rank &&
        (entry.state == FeederState::silent || entry.state == FeederState::stuck ||
         entry.is_overdue || (entry.state == FeederState::late && !includes_late_relays))) {
      selection.excluded.push_back(entry.feeder);
      if (entry.state == FeederState::stuck || entry.state == FeederState::opening ||
          entry.is_stopped) {
        selection.stuck.push_back(entry.feeder);
      }
    }
  }
  std::ranges::sort(selection.excluded);
  std::ranges::sort(selection.stuck);
  return selection;
}

wire::IncidentSummary make_summary(const CutSelection& selection) {
  wire::IncidentSummary summary;
  summary.mutable_round()->set_rank(selection.rank);
  summary.mutable_round()->set_amount_mw(static_cast<float>(selection.expected_mw));
  encode_feeders(selection.stuck, *summary.mutable_stuck_feeders());
  encode_feeders(selection.excluded, *summary.mutable_excluded_feeders());
  return summary;
}

}  // namespace zomara

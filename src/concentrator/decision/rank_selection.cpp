#include "concentrator/decision/rank_selection.hpp"

namespace zomara {
namespace {

/// The fault budget, and half as much for lost datagrams. A concentrator that misses more feeders
/// has a fault of its own.
constexpr double max_unheard_share = 0.15;

bool is_unheard(const LedgerEntry& entry) {
  return entry.state == FeederState::late ||
         (entry.state == FeederState::available && entry.is_missing);
}

/// The expected and possible load once the round for `request`, if any, has been sent.
CutProgress predict_progress(std::span<const LedgerEntry> entries, const CutRequest& request) {
  const std::optional<CutSelection> selection = select_rank(entries, request);
  return selection ? CutProgress{selection->expected_mw, selection->possible_mw}
                   : sum_progress(entries, request.reach_mw);
}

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
  const std::uint32_t excluding_rank = request.excluding_rank.value_or(0);
  // Whether a round must not count on `entry`, which follows `position_mw` of other entries.
  const auto is_excluded = [&](const LedgerEntry& entry, double position_mw) {
    // The order is not promised for a relay that has resumed, and it has been replaced.
    const bool has_resumed = entry.is_stopped && entry.state == FeederState::available;
    return entry.state == FeederState::silent || entry.state == FeederState::stuck ||
           (has_resumed && entry.rank < opened_rank) || entry.is_overdue ||
           (entry.state == FeederState::late && !includes_late_relays) ||
           (is_unheard(entry) && request.excluding_rank && request.reach_mw &&
            !is_within_reach(entry, position_mw, *request.reach_mw));
  };
  CutSelection selection;
  std::uint32_t max_rank = excluding_rank;
  for (double end_mw = 0; const LedgerEntry& entry : entries) {
    const double load_mw = std::max(entry.load_mw, 0.0F);
    const double position_mw = std::exchange(end_mw, end_mw + load_mw);
    if ((entry.state != FeederState::available && entry.state != FeederState::late) ||
        is_excluded(entry, position_mw)) {
      continue;
    }
    const double expected_mw = progress.expected_mw + (entry.is_dependable() ? entry.load_mw : 0);
    const double possible_mw =
        progress.possible_mw + (entry.is_dependable() ? entry.load_mw : load_mw);
    const bool is_for_relief = progress.expected_mw < request.relief_mw &&
                               expected_mw <= request.limit_mw &&
                               possible_mw <= request.relief_limit_mw;
    // A feeder that has begun to export opens only on the way to one that does not.
    const bool is_needed = progress.expected_mw + load_mw / 2 < request.target_mw &&
                           (possible_mw <= request.limit_mw || is_for_relief);
    const bool is_for_order = (entry.rank < opened_rank && possible_mw <= request.order_limit_mw) ||
                              (entry.rank < excluding_rank && entry.is_dependable() &&
                               expected_mw <= request.relief_limit_mw);
    if (!is_needed && !is_for_order) {
      max_rank = std::min(max_rank, entry.rank - 1);
      break;
    }
    progress.possible_mw = possible_mw;
    progress.expected_mw = expected_mw;
    if (entry.load_mw > 0 || entry.rank < std::max(opened_rank, excluding_rank)) {
      selection.rank = entry.rank;
      selection.expected_mw = progress.expected_mw;
      selection.possible_mw = progress.possible_mw;
    }
  }
  if (selection.rank == 0) {
    return std::nullopt;
  }
  // A live round supersedes every lower one.
  selection.rank = std::max(selection.rank, max_rank);
  for (double end_mw = 0; const LedgerEntry& entry : entries) {
    const double position_mw = std::exchange(end_mw, end_mw + std::max(entry.load_mw, 0.0F));
    if (entry.rank <= selection.rank && is_excluded(entry, position_mw)) {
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

bool is_relief_blocked(std::span<const LedgerEntry> entries, const CutRequest& request,
                       const PowerEstimate& net) {
  // The estimate's error shrinks within a few samples, and the unheard load does not.
  const double limit_mw = add_tolerance(net.mean_mw);
  CutRequest exact{.target_mw = request.relief_mw,
                   .limit_mw = std::numeric_limits<double>::infinity(),
                   .reach_mw = request.reach_mw};
  const double covering_mw = predict_progress(entries, exact).possible_mw;
  if (covering_mw <= limit_mw || static_cast<double>(std::ranges::count_if(entries, is_unheard)) >
                                     max_unheard_share * static_cast<double>(entries.size())) {
    return false;
  }
  exact.excluding_rank = 0;
  // The excluded feeders may all be healthy, and must then fit too.
  const double excluded_mw = covering_mw - predict_progress(entries, exact).possible_mw;
  exact.limit_mw = limit_mw;
  return request.relief_mw + excluded_mw <= limit_mw &&
         !is_under_shed(predict_progress(entries, exact).expected_mw, net.mean_mw) &&
         is_under_shed(predict_progress(entries, request).expected_mw,
                       net.mean_mw + 2 * net.sigma_mw);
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

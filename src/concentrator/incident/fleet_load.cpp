#include "concentrator/incident/fleet_load.hpp"

#include <cmath>
#include <utility>

namespace zomara {
namespace {

constexpr double cut_off_reach = 0.8;

}  // namespace

FleetLoad::FleetLoad(std::size_t rank_count, OpeningHistory openings)
    : rank_count_(rank_count),
      available_(rank_count, RankHistogram::fine_bin_count),
      unconfirmed_(rank_count, RankHistogram::coarse_bin_count),
      silent_(unconfirmed_),
      unobserved_(unconfirmed_),
      openings_(std::move(openings)) {}

void FleetLoad::add_shard(const wire::ShardLoad& load) {
  available_.add_message(load.available());
  unconfirmed_.add_message(load.unconfirmed());
  silent_.add_message(load.silent());
  unobserved_.add_message(load.unobserved());
  relay_count_ += load.relay_count();
  opening_mw_ += load.opening_mw();
  pending_mw_ += load.pending_mw();
  disconnected_mw_ += load.disconnected_mw();
  silent_error_mw_ += load.silent_error_mw();
  opened_error_mw_ += load.opened_error_mw();
  commanded_rank_ = std::max(commanded_rank_, load.commanded_rank());
}

double FleetLoad::sum_unobserved_mw(std::uint32_t last_rank) const {
  return unobserved_.sum_load_mw(std::min<std::size_t>(last_rank, rank_count_));
}

std::optional<FleetLoad::Selection> FleetLoad::select_rank(const ShedRequest& request) const {
  std::optional<Selection> selection;
  double expected_mw = opening_mw_;
  double possible_mw = opening_mw_ + pending_mw_;
  const double error_share = silent_error_mw_ / std::max(sum_silent_mw(rank_count_), 1e-3);
  double awaited_mw = 0;
  double error_mw = opened_error_mw_;
  bool is_within_request = request.target_mw > 0;
  std::optional<std::uint32_t> reach_rank = request.reach_rank;
  for (std::uint32_t rank = 1;
       rank <= rank_count_ && (is_within_request || rank <= commanded_rank_); ++rank) {
    const double available_mw = available_.get_load_mw(rank, request.covered_rank);
    // Cut-off relays stop short of the amount, unless too little opens for them to see it.
    if (request.is_first_round && !reach_rank && possible_mw >= cut_off_reach * request.target_mw &&
        expected_mw >= request.target_mw / 2) {
      reach_rank = rank - 1;
    }
    const bool counts_silent = request.may_silent_relays_open && rank <= reach_rank.value_or(rank);
    const double uncertain_mw =
        unconfirmed_.get_load_mw(rank) + (counts_silent ? silent_.get_load_mw(rank) : 0);
    const double silent_mw = counts_silent ? silent_.get_earliest_load_mw(rank) : 0;
    possible_mw +=
        available_.get_earliest_load_mw(rank) + unconfirmed_.get_earliest_load_mw(rank) + silent_mw;
    error_mw = std::min(error_mw + error_share * silent_mw, request.max_error_mw);
    // A relay whose reports are late may still follow. Only the first round replaces it in advance,
    // because the tolerance is also needed for the error of the size.
    awaited_mw += request.is_first_round ? 0 : unconfirmed_.get_load_mw(rank);
    is_within_request = is_within_request && possible_mw + error_mw <= request.limit_mw &&
                        expected_mw + awaited_mw + available_mw / 2 < request.target_mw;
    expected_mw += available_mw;
    const bool restores_order = rank == commanded_rank_ && rank > request.covered_rank &&
                                expected_mw > opening_mw_ &&
                                expected_mw + error_mw <= request.order_limit_mw;
    if ((is_within_request && available_mw + (request.is_first_round ? uncertain_mw : 0) > 0) ||
        restores_order) {
      selection = {rank, expected_mw, reach_rank};
    }
  }
  return selection;
}

std::optional<FleetLoad::Selection> FleetLoad::select_oversized_rank(std::uint32_t covered_rank,
                                                                     double min_mw,
                                                                     double limit_mw) const {
  std::uint32_t rank = 1;
  while (rank <= rank_count_ && available_.get_load_mw(rank, covered_rank) == 0) {
    ++rank;
  }
  if (rank > rank_count_ || opening_mw_ + pending_mw_ > 0) {
    return std::nullopt;
  }
  const double mw = available_.get_bin_load_mw(rank);
  return mw > min_mw && mw + unconfirmed_.sum_load_mw(rank) <= limit_mw
             ? std::optional(Selection{rank, mw})
             : std::nullopt;
}

bool is_valid_load(const wire::ShardLoad& load, GridTime now) {
  // A sum is finite only if every term is.
  const float sum = load.relay_count() + load.opening_mw() + load.pending_mw() +
                    load.disconnected_mw() + load.silent_error_mw() + load.opened_error_mw() +
                    load.available().quantum_mw() + load.unconfirmed().quantum_mw() +
                    load.silent().quantum_mw() + load.unobserved().quantum_mw();
  const float lowest_mw = std::min({load.available().quantum_mw(), load.unconfirmed().quantum_mw(),
                                    load.silent().quantum_mw(), load.unobserved().quantum_mw(),
                                    load.silent_error_mw(), load.opened_error_mw()});
  return std::isfinite(sum) && lowest_mw >= 0 && load.table_ns() <= to_nanoseconds(now + 1s) &&
         load.movement_version() <= to_nanoseconds(now + 1s);
}

}  // namespace zomara

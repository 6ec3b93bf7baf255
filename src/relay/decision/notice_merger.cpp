#include "relay/decision/notice_merger.hpp"

#include <algorithm>
#include <cmath>

namespace zomara {

void NoticeMerger::handle_signal(GridTime now, FeederId sender,
                                 const wire::IncidentSignal& signal) {
  check_notice(now, sender, signal, signal.notice());
  if (raises_cut(now, signal.proposal())) {
    check_notice(now, sender, signal, evidence_.match_proposal(sender, signal.proposal()));
  }
}

void NoticeMerger::merge_notice(GridTime now, const wire::ShedNotice& notice) {
  if (raises_cut(now, notice)) {
    notice_ = notice;
  }
}

void NoticeMerger::retry_held_notice(GridTime now) {
  // A notice that is accepted just before it expires reaches only some of the concentrators.
  constexpr Duration max_held_age = notice_lifetime / 2;
  if (!is_recent(held_signal_.notice().issued_ns(), now, max_held_age)) {
    held_signal_.clear_notice();
  }
  check_notice(now, held_sender_, held_signal_, held_signal_.notice());
}

void NoticeMerger::expire_notice(GridTime now) {
  if (notice_.rank() != 0 && !is_recent(notice_.issued_ns(), now, notice_lifetime)) {
    notice_.Clear();
  }
}

bool NoticeMerger::raises_cut(GridTime now, const wire::ShedNotice& notice) const {
  return notice.rank() > notice_.rank() && notice.rank() <= ledger_.get_feeder_count() &&
         std::isfinite(notice.cut_mw()) && is_recent(notice.issued_ns(), now, notice_lifetime) &&
         (notice.order_id() == ledger_.get_order_id() || !ledger_.is_complete());
}

bool NoticeMerger::is_corroborated(FeederId sender, const wire::IncidentSignal& signal,
                                   std::uint32_t rank) const {
  const double cut_mw = ledger_.get_cut_mw(rank);
  const bool saw_every_loss =
      to_grid_time(signal.onset_ns()) <= ledger_.get_onset() + onset_tolerance;
  if (const std::optional<bool> result = evidence_.count_votes(
          sender, signal, cut_mw + (saw_every_loss ? ledger_.get_earlier_shed_mw() : 0))) {
    return *result;
  }
  const GridTime oldest = to_grid_time(signal.sample_ns()) - max_signal_age;
  return evidence_.has_corroboration(sender, cut_mw, std::max(ledger_.get_census_time(), oldest));
}

void NoticeMerger::check_notice(GridTime now, FeederId sender, const wire::IncidentSignal& signal,
                                const wire::ShedNotice& notice) {
  if (!raises_cut(now, notice)) {
    return;
  }
  if (is_corroborated(sender, signal, notice.rank())) {
    notice_ = notice;
  } else if (notice.rank() > held_signal_.notice().rank() ||
             !raises_cut(now, held_signal_.notice())) {
    held_sender_ = sender;
    held_signal_ = signal;
    *held_signal_.mutable_notice() = notice;
  }
}

}  // namespace zomara

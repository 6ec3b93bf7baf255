#include "concentrator/decision/shed_bound.hpp"

#include <numeric>

namespace zomara {
namespace {

/// A window that ended longer ago than one swing between machines supports no opening.
constexpr int evidence_count = count_samples(1200ms);

/// A window this long spans any outage after which a loss can still be shed in time.
constexpr int max_window_count = count_samples(2400ms);

/// Inertia and tabled loads are known to this share.
constexpr double error_share = 0.2;

/// A short window that ends in a whole jump shows this multiple of the loss, or more.
constexpr double jump_ratio = 2;

}  // namespace

ShedBound::ShedBound(const Trace& means, const SwingModel& model, const ShedSchedule& schedule)
    : means_(means),
      model_(model),
      schedule_(schedule),
      now_(means.get_newest_index()),
      first_index_(now_ - evidence_count - max_window_count),
      evidence_(means, first_index_,
                {.jump_count = schedule.jump_count,
                 .load_mw = model.get_load_mw(),
                 .nominal_hz = model.get_nominal_hz(),
                 .governors_mw = model.replay_governors(means)}),
      later_mw_(now_ - first_index_ + 1),
      trip_index_(now_) {}

void ShedBound::add_openings(std::span<const LedgerEntry> entries) {
  for (const LedgerEntry& entry : entries) {
    if (entry.opening_index > first_index_) {
      for (double& mw :
           std::span(later_mw_).first(std::min(*entry.opening_index, now_) - first_index_)) {
        mw += std::max(entry.load_mw, 0.0F);
      }
    }
  }
}

void ShedBound::add_trip(const TrippedUnit& trip) {
  if (trip.is_certain && trip.index > now_ - evidence_count && trip.index <= now_ &&
      trip.output.mean_mw < bound_jump_mw(means_, trip.index, schedule_.jump_count,
                                          model_.get_inertia(trip.index - 1))) {
    trip_mw_ += trip.output.mean_mw;
    trip_index_ = std::min(trip_index_, trip.index - 1);
  }
}

void ShedBound::add_split(const PowerStep& split) {
  const auto get_deviation_hz = [&](int offset) {
    return means_.get_point(split.first_index + offset).deviation_hz;
  };
  if (get_deviation_hz(1) < get_deviation_hz(-schedule_.jump_count)) {
    add_trip({.index = split.first_index, .output = split.size});
  }
}

/// What has opened since, as a mean over the `count` samples until `last`.
double ShedBound::average_later_mw(SampleIndex last, int count) const {
  const auto end = later_mw_.begin() + (last + 1 - first_index_);
  return std::reduce(end - count, end) / count;
}

/// Whether more than one feeder's load has opened within the median at sample `index`.
bool ShedBound::has_opening_near(SampleIndex index) const {
  return average_later_mw(std::max(index - schedule_.jump_count, first_index_), 1) -
             average_later_mw(index + schedule_.jump_count, 1) >
         max_excess_mw;
}

/// How much may open beyond what is open, after a cut of `cut_mw` in this incident.
double ShedBound::compute_headroom_mw(double cut_mw) const {
  // The surplus also covers a loss that swings or a drop of load hide. A phase jump still shows
  // such a loss, so a grid with no disturbance is allowed no surplus.
  double disturbance_mw = 0;
  double headroom_mw = 0;
  for (SampleIndex last = now_ - evidence_count; last <= now_; ++last) {
    const int count = 2 * schedule_.jump_count - 1;
    const double mw = evidence_.measure_imbalance_mw(
        last, count, means_.get_point(last).deviation_hz, model_.get_inertia(last));
    disturbance_mw = std::fmax(disturbance_mw, mw);
    // Until it has left the phasor filter, the jump is all that shows a loss with no unit.
    if (trip_mw_ == 0 && now_ - last <= schedule_.jump_count) {
      headroom_mw = std::fmax(headroom_mw, mw / jump_ratio - average_later_mw(last, count));
    }
  }
  const double surplus_mw = std::max(
      std::min(disturbance_mw, schedule_.get_survivable_surplus_mw(model_.get_inertia(now_))),
      error_share * cut_mw);
  const auto add_surplus = [&](double mw) { return mw + std::fmax(surplus_mw, error_share * mw); };
  if (trip_mw_ > 0) {
    headroom_mw = add_surplus(trip_mw_) - average_later_mw(trip_index_, 1);
  }
  evidence_.visit_windows(
      now_ - evidence_count, max_window_count, [&](SampleIndex last, int count) {
        // A median rounds the turn of frequency at an opening, and lags the rise after it. Either
        // would understate the surplus, and let each opening justify the next.
        if (has_opening_near(last - count)) {
          return;
        }
        const double last_hz =
            std::max<double>(evidence_.get_level_hz(last), means_.get_point(last).deviation_hz);
        const double mw =
            evidence_.measure_imbalance_mw(last, count, last_hz, model_.get_inertia(last));
        headroom_mw = std::fmax(headroom_mw, add_surplus(mw) - average_later_mw(last, count));
      });
  // A cut that has left frequency low may grow by one feeder, and by another only once the windows
  // have shown that one's effect. In a small island, one feeder exceeds every allowance above.
  if (cut_mw > 0 && evidence_.get_level_hz(now_) < 0 &&
      average_later_mw(now_ - evidence_count, 1) == 0) {
    headroom_mw = std::max(headroom_mw, max_excess_mw);
  }
  return headroom_mw;
}

std::optional<CutSelection> ShedBound::select_bounded_rank(std::span<const LedgerEntry> entries,
                                                           CutRequest request) const {
  double open_mw = 0;
  for (const LedgerEntry& entry : entries) {
    open_mw += entry.state == FeederState::open ? entry.load_mw : 0;
  }
  const double bound_mw = open_mw + compute_headroom_mw(open_mw);
  for (double* limit_mw : {&request.limit_mw, &request.relief_limit_mw, &request.order_limit_mw}) {
    *limit_mw = std::min(*limit_mw, bound_mw);
  }
  return select_rank(entries, request);
}

}  // namespace zomara

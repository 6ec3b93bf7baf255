#include "concentrator/incident/late_reservation.hpp"

#include <algorithm>
#include <array>
#include <utility>

namespace zomara {
namespace {

/// At its deadline, a cut-off relay opens within this share of the loss.
constexpr double late_reach_share = 0.8;

/// This share of the silent load must have opened. It exceeds the rounding of the histograms.
constexpr double min_opened_share = 0.1;

/// The fault budget, spread over all ranks, leaves far less than this share of a loss silent.
constexpr double min_block_share = 0.25;

/// For this long after an opening, one bus swings too much for a signature to fit.
constexpr int hidden_signature_count = count_samples(1s);

/// From a loss until a relay that shed it alone has opened for each of its first top-ups.
constexpr std::array top_up_counts{count_samples(3900ms), count_samples(5900ms)};

/// The highest rank whose midpoint is within `mw` of the closed load, as a relay counts its own.
std::uint32_t find_last_rank(const FleetLoad& load, double mw) {
  std::uint32_t low = 0;
  for (std::uint32_t high = load.get_rank_count() + 1; high - low > 1;) {
    const std::uint32_t middle = (low + high) / 2;
    const double position_mw = (load.sum_closed_mw(middle - 1) + load.sum_closed_mw(middle)) / 2;
    (position_mw <= mw ? low : high) = middle;
  }
  return low;
}

}  // namespace

void LateReservation::update_request(const DeficitTracker& tracker, const Disturbance* loss,
                                     const FleetLoad& load, ShedRequest& request) {
  is_active_ = false;
  if (loss == nullptr) {
    return;
  }
  // Another concentrator's first round can precede this one's size.
  if (std::exchange(onset_index_, loss->first_index) != loss->first_index ||
      request.is_first_round) {
    last_rank_ = find_last_rank(load, late_reach_share * loss->size->mean_mw);
    max_silent_mw_ = 0;
  }
  const double silent_mw = load.sum_silent_mw(last_rank_);
  max_silent_mw_ = std::max(max_silent_mw_, silent_mw);
  const SampleIndex now = tracker.get_trace().get_means().get_newest_index();
  // A larger imbalance would be an emergency before the deadline.
  const double inertia = tracker.get_swing_model().get_inertia(now);
  const double max_mw = schedule_.urgent_hz_per_s / 2 * inertia;
  const bool is_standalone_loss =
      loss->size->mean_mw > 0.8 * ShedSchedule::undersized_share *
                                schedule_.get_standalone_mw(tracker.get_header().load_mw());
  // A fault just before the loss hides its signature from cut-off relays, although the fleet can
  // tell the two apart. They open in time if frequency falls fast.
  const bool follows_fault =
      std::ranges::any_of(tracker.get_disturbances(), [&](const Disturbance& item) {
        return item.first_index < loss->first_index &&
               loss->first_index - item.last_index < ShedSchedule::max_fault_count;
      });
  const bool have_some_opened = silent_mw < (1 - min_opened_share) * max_silent_mw_;
  // Relays that run will open, so to replace them is an over-shed. Only the minimum frequency
  // justifies that. The forecast counts on no response of the governors.
  const bool are_running = have_some_opened || load.get_disconnected_mw() > silent_mw / 2;
  if (are_running && now > running_onset_index_ + top_up_counts.back()) {
    running_onset_index_ = loss->first_index;
  }
  SampleIndex deadline =
      loss->first_index + ShedSchedule::standalone_count + schedule_.max_breaker_count;
  // Relays that shed an earlier loss alone would top it up before they can measure a replacement.
  if (const auto count = std::ranges::lower_bound(top_up_counts, deadline - running_onset_index_);
      running_onset_index_ < loss->first_index && count != top_up_counts.end()) {
    deadline = running_onset_index_ + *count;
  }
  const double forecast_hz = tracker.get_trace().get_sustained_deviation_hz() -
                             silent_mw / inertia * to_seconds((deadline - now) * sample_period);
  // Openings just before the loss hide its signature too, so none of them may open early.
  const bool follows_shed = tracker.sum_automatic_mw(loss->first_index - hidden_signature_count) >
                            tracker.sum_automatic_mw(loss->first_index);
  const bool can_wait = silent_mw < max_mw || follows_fault ||
                        ((are_running || follows_shed) && forecast_hz > min_deviation_hz_);
  is_active_ = can_wait && (is_standalone_loss || have_some_opened) && now <= deadline;
  // A block of them can reach beyond `late_reach_share`, so the tolerance is left for that.
  if (is_active_ && are_running && silent_mw < max_mw &&
      silent_mw > min_block_share * loss->size->mean_mw) {
    request.limit_mw = std::min(request.limit_mw, request.target_mw);
  }
  if (is_active_ && !request.may_silent_relays_open) {
    request.may_silent_relays_open = true;
    request.reach_rank = last_rank_;
  }
}

}  // namespace zomara

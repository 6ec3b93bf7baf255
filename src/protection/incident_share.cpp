#include "protection/incident_share.hpp"

#include <algorithm>

namespace zomara {

void append_observation(FeederId feeder, const FeederObservation& observation,
                        wire::IncidentShare& share) {
  const auto encode_age = [as_of = to_grid_time(share.as_of_ns())](GridTime time) {
    const Duration age = std::max(as_of - time, Duration::zero());
    return age > opening_retention ? 0 : static_cast<std::uint32_t>(1 + age / sample_period);
  };
  share.add_feeders(to_index(feeder));
  share.add_heard_ages(encode_age(observation.heard));
  share.add_read_ages(encode_age(observation.read));
  share.add_opened_ages(encode_age(observation.opened));
  share.add_is_following(observation.is_following);
  share.add_is_opening(observation.is_opening);
  share.add_is_replaced(observation.is_replaced);
  share.add_is_open(observation.is_open);
}

bool has_valid_observations(const wire::IncidentShare& share, std::size_t feeder_count) {
  const int size = share.feeders_size();
  return share.heard_ages_size() == size && share.read_ages_size() == size &&
         share.opened_ages_size() == size && share.is_following_size() == size &&
         share.is_opening_size() == size && share.is_replaced_size() == size &&
         share.is_open_size() == size &&
         std::all_of(share.feeders().begin(), share.feeders().end(),
                     [&](std::uint32_t feeder) { return feeder < feeder_count; });
}

FeederObservation read_observation(const wire::IncidentShare& share, int index) {
  const auto decode_age = [as_of = to_grid_time(share.as_of_ns())](std::uint32_t age) {
    return age == 0 ? distant_past : as_of - (age - 1) * sample_period;
  };
  return {.heard = decode_age(share.heard_ages(index)),
          .read = decode_age(share.read_ages(index)),
          .opened = decode_age(share.opened_ages(index)),
          .is_following = share.is_following(index),
          .is_opening = share.is_opening(index),
          .is_open = share.is_open(index),
          .is_replaced = share.is_replaced(index)};
}

}  // namespace zomara

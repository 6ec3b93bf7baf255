#include "common/core/feeder_names.hpp"

#include "common/core/error.hpp"

namespace zomara {

FeederNames::FeederNames(const Grid& grid) {
  for (std::size_t index = 0; index < grid.feeders.size(); ++index) {
    feeders_.emplace(to_lower_case(grid.feeders[index].name), to_id<FeederId>(index));
  }
}

FeederId FeederNames::get_feeder(std::string_view name) const {
  const auto feeder = feeders_.find(to_lower_case(name));
  if (feeder == feeders_.end()) {
    throw InputError("unknown feeder \"{}\"", name);
  }
  return feeder->second;
}

}  // namespace zomara

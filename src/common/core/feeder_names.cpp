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

std::string make_ascii_label(std::string_view name, std::size_t row_index, std::size_t max_size) {
  std::string label(name);
  std::erase_if(label, [](unsigned char byte) { return byte < ' ' || byte >= '~' || byte == ','; });
  if (label == name && label.size() <= max_size) {
    return label;
  }
  const std::string suffix = '~' + std::to_string(row_index + 1);
  return label.substr(0, max_size - suffix.size()) + suffix;
}

}  // namespace zomara

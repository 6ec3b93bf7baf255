#pragma once

#include <string>
#include <string_view>
#include <unordered_map>

#include "common/core/grid.hpp"

namespace zomara {

/// Finds feeders by name in constant time, without regard to case.
class FeederNames {
 public:
  explicit FeederNames(const Grid& grid);

  /// Throws `InputError` for an unknown name.
  FeederId get_feeder(std::string_view name) const;

 private:
  std::unordered_map<std::string, FeederId> feeders_;
};

}  // namespace zomara

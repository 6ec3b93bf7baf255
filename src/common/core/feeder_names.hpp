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

/// Returns `name` for a format that takes `max_size` ASCII characters. A name that has to change
/// ends in "~" and its row number, `row_index` plus 1, so different rows never share a label.
std::string make_ascii_label(std::string_view name, std::size_t row_index, std::size_t max_size);

}  // namespace zomara

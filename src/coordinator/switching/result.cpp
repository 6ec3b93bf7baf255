#include "coordinator/switching/result.hpp"

#include <utility>

#include <fmt/format.h>

#include "common/core/grid.hpp"

namespace zomara {

SwitchingResult make_acceptance(std::string message) {
  return {.is_accepted = true, .message = std::move(message)};
}

SwitchingResult make_refusal(std::string_view reason, std::string message,
                             std::vector<FeederId> feeders) {
  return {
      .reason = std::string(reason), .message = std::move(message), .feeders = std::move(feeders)};
}

std::string join_items(std::vector<std::string> items) {
  if (const std::size_t count = items.size(); count > max_feeders_per_substation) {
    items.resize(max_feeders_per_substation);
    items.push_back(fmt::format("and {} more", count - items.size()));
  }
  return items.empty() ? "none" : fmt::format("{}", fmt::join(items, ", "));
}

}  // namespace zomara

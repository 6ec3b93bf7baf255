#include "coordinator/switching/shed_selection.hpp"

#include <algorithm>

#include <fmt/core.h>

#include "coordinator/switching/intent.hpp"
#include "coordinator/switching/opening_steps.hpp"

namespace zomara {
namespace {

/// Returns why feeder `id` cannot be opened or kept open, or an empty string.
std::string_view describe_obstacle(FeederId id, const SwitchingContext& context) {
  const SwitchingFeeder& feeder = context[id];
  if (feeder.breaker.is_open && !feeder.is_blocked) {
    return "";
  }
  if (!feeder.is_known || !feeder.is_relay_reachable) {
    return "has an unreachable relay";
  }
  if (!(*context.grid)[id].is_sheddable) {
    return "is not sheddable";
  }
  if (!is_shed_permitted(id, context)) {
    return feeder.is_shadowed ? "is in shadow mode" : "is protected or inhibited";
  }
  return feeder.load_mw < 0 ? "is exporting" : "";  // Its opening would be a loss of generation.
}

/// Keeps the prefix of `feeders` whose load is nearest to `mw`, and at least one.
void truncate_to_amount(double mw, const SwitchingContext& context,
                        std::vector<FeederId>& feeders) {
  std::size_t count = 0;
  while (count < feeders.size() && (count == 0 || context[feeders[count]].load_mw / 2 <= mw)) {
    mw -= context[feeders[count++]].load_mw;
  }
  feeders.resize(count);
}

}  // namespace

SwitchingResult refuse_amount(double mw, double available_mw) {
  return make_refusal(
      "insufficient_load",
      fmt::format("The amount of {:g} MW exceeds the {:.1f} MW that can be shed now.", mw,
                  available_mw));
}

SwitchingResult select_named_feeders(const ManualShedCommand& command,
                                     const std::set<FeederId>& pending_feeders,
                                     const SwitchingContext& context,
                                     const wire::SwitchingState& state) {
  std::vector<FeederId> feeders;
  std::vector<FeederId> refused_feeders;
  std::vector<std::string> obstacles;
  for (const FeederId id : context.ranking) {
    const Feeder& feeder = (*context.grid)[id];
    const bool is_named = std::ranges::binary_search(command.feeders, id);
    const bool is_selected =
        is_named ||
        (!feeder.is_retired && std::ranges::binary_search(command.substations, feeder.bus));
    const bool is_open = context[id].breaker.is_open;
    // An amount is in addition to the load that is off, or that an earlier command opens.
    if (!is_selected || (command.mw > 0 ? is_open || pending_feeders.contains(id)
                                        : is_open && !is_due_to_close(id, context, state))) {
      continue;
    }
    const std::string_view obstacle = describe_obstacle(id, context);
    if (obstacle.empty()) {
      feeders.push_back(id);
      continue;
    }
    obstacles.push_back(fmt::format("{} {}", feeder.name, obstacle));
    if (is_named) {
      refused_feeders.push_back(id);
    }
  }
  if (!refused_feeders.empty() || (feeders.empty() && !obstacles.empty())) {
    return make_refusal("feeders_unavailable",
                        fmt::format("Nothing was opened: {}.", join_items(obstacles)),
                        std::move(refused_feeders));
  }
  if (feeders.empty()) {
    return make_refusal("nothing_to_shed", "Each of these feeders is open, or about to open.");
  }
  if (const double available_mw = sum_connected_load_mw(feeders, context);
      command.mw > available_mw) {
    return refuse_amount(command.mw, available_mw);
  }
  if (command.mw > 0) {
    truncate_to_amount(command.mw, context, feeders);
  }
  std::vector<std::string> open_names;
  for (const FeederId id : feeders) {
    if (context[id].breaker.is_open) {
      open_names.push_back((*context.grid)[id].name);
    }
  }
  const auto format_list = [](std::string_view title, const std::vector<std::string>& items) {
    return items.empty() ? "" : fmt::format(" {}: {}.", title, join_items(items));
  };
  SwitchingResult result = make_acceptance(
      fmt::format("Shedding {:.1f} MW. Feeders to open: {}.{}{}",
                  sum_connected_load_mw(feeders, context), feeders.size() - open_names.size(),
                  format_list("Already open, and now kept open until a restore", open_names),
                  format_list("Left closed", obstacles)));
  result.feeders = std::move(feeders);
  return result;
}

}  // namespace zomara

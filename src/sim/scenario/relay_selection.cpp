#include "sim/scenario/relay_selection.hpp"

#include <algorithm>

#include "common/core/random.hpp"

namespace zomara {
namespace {

constexpr std::uint64_t selection_stream = 0x5e1ec7;

std::vector<FeederId> draw_healthy_relays(const ScenarioEvent& event,
                                          const std::vector<double>& fault_end_s, Random& random) {
  std::vector<FeederId> relays;
  for (std::size_t index = 0; index < fault_end_s.size(); ++index) {
    if (fault_end_s[index] <= event.at_s) {
      relays.push_back(to_id<FeederId>(index));
    }
  }
  random.shuffle(relays);
  relays.resize(std::min(relays.size(), event.relays.count));
  relays.shrink_to_fit();
  std::ranges::sort(relays);
  return relays;
}

}  // namespace

std::vector<std::vector<FeederId>> select_relays(const Scenario& scenario,
                                                 const std::vector<FeederId>& ranking) {
  Random random(scenario.seed, selection_stream);
  std::vector<double> fault_end_s(scenario.grid->feeders.size());
  std::vector<std::vector<FeederId>> selections;
  for (const ScenarioEvent& event : scenario.events) {
    std::vector<FeederId>& relays = selections.emplace_back(event.relays.feeders);
    if (event.relays.kind == RelaySelector::Kind::random) {
      relays = draw_healthy_relays(event, fault_end_s, random);
    } else if (event.relays.kind == RelaySelector::Kind::rank && !ranking.empty()) {
      const auto first = ranking.begin() + event.relays.first_rank - 1;
      relays.assign(first, first + event.relays.count);
    }
    // Isolating the whole fleet is a fault of the network, and would leave no relay to draw.
    const bool is_blackout =
        event.type == EventType::isolate && relays.size() == fault_end_s.size();
    if (event.is_node_fault() && !is_blackout) {
      for (const FeederId relay : relays) {
        double& end_s = fault_end_s[to_index(relay)];
        end_s = std::max(end_s, scenario.get_end_s(event));
      }
    }
  }
  return selections;
}

}  // namespace zomara

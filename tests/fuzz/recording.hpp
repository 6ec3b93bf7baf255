#pragma once

#include <functional>
#include <string>
#include <vector>

#include "concentrator/reports/concentrator.hpp"
#include "coordinator/node/coordinator.hpp"
#include "relay/node/relay.hpp"
#include "store/interface/memory_store.hpp"

namespace zomara {

/// A coordinator with a store of its own that answers at once.
struct StoredCoordinator {
  StoredCoordinator();

  /// Answers the store requests and model jobs in `output`.
  void perform_requests(Now now, CoordinatorOutput& output);

  Coordinator coordinator;
  MemoryStore store;
};

/// One input that a node received. `message` is null for samples, timers and completions.
template <typename Node>
struct RecordedInput {
  Now now;
  std::function<void(Node&, Outbox&)> apply_input;
  NodeId sender;
  std::shared_ptr<const wire::Message> message;
};

/// The inputs of one node of each role while a small fleet arms, sheds and logs. A target replays
/// them into a new node, so its own input meets a node in any phase of an incident, repeatably.
struct Recording {
  std::vector<RecordedInput<Relay>> relay_inputs;
  std::vector<RecordedInput<Concentrator>> concentrator_inputs;
  std::vector<RecordedInput<StoredCoordinator>> coordinator_inputs;
};

const Recording& get_recording();

/// The grid of examples/small-island.
const Grid& get_small_grid();

using ModelParser = std::function<std::shared_ptr<const ResponseModel>(std::string_view content)>;

/// `parse_model` replaces `parse_response_model`, unless it is null.
Relay make_relay(std::uint32_t feeder, const ModelParser& parse_model = nullptr);
Concentrator make_concentrator(std::uint32_t index);

void deliver_message(Relay& node, Now now, NodeId sender, const wire::Message& message,
                     Outbox& outbox);
void deliver_message(Concentrator& node, Now now, NodeId sender, const wire::Message& message,
                     Outbox& outbox);
void deliver_message(StoredCoordinator& node, Now now, NodeId sender, const wire::Message& message,
                     Outbox& outbox);

}  // namespace zomara

#include <array>
#include <map>
#include <span>

#include <fmt/core.h>

#include "common/protocol/packing.hpp"
#include "coordinator/api/service.hpp"
#include "fuzz/recording.hpp"
#include "fuzz/targets.hpp"
#include "model/signatures/response_model.hpp"

namespace zomara {
namespace {

/// The start of a message target's input. A serialized `wire::Message` follows.
struct Injection {
  std::uint16_t input_index;  ///< The message arrives just before this recorded input.
  std::uint8_t sender_role;
  std::uint8_t sender_index;
};

/// The transport delivers messages only from nodes of the deployment.
NodeId get_sender(const Injection& injection) {
  const std::array<std::size_t, 6> node_counts = {get_small_grid().feeders.size(), 2, 1, 3, 1, 1};
  const std::size_t role = injection.sender_role % node_counts.size();
  return {to_id<Role>(role),
          static_cast<std::uint32_t>(injection.sender_index % node_counts[role])};
}

template <typename Node>
void replay_inputs(Node& node, std::span<const RecordedInput<std::type_identity_t<Node>>> inputs) {
  for (const RecordedInput<Node>& input : inputs) {
    Outbox outbox;
    input.apply_input(node, outbox);
  }
}

template <typename Node, typename Factory>
bool inject_message(std::string_view bytes, const std::vector<RecordedInput<Node>>& inputs,
                    const Factory& make_node) {
  const auto injection = consume_struct<Injection>(bytes);
  wire::Message message;
  if (!injection || bytes.size() > max_datagram_size ||
      !message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
    return false;
  }
  const std::size_t index = injection->input_index % inputs.size();
  Node node = make_node();
  replay_inputs(node, std::span(inputs).first(index));
  Outbox outbox;
  deliver_message(node, inputs[index].now, get_sender(*injection), message, outbox);
  replay_inputs(node, std::span(inputs).subspan(index));
  return true;
}

/// Returns up to 8 evenly spaced messages of each type, or 32 of `only_type`.
template <typename Node>
std::vector<std::string> make_message_seeds(const std::vector<RecordedInput<Node>>& inputs,
                                            std::optional<wire::Message::BodyCase> only_type = {}) {
  std::map<wire::Message::BodyCase, std::vector<std::uint16_t>> indexes_by_type;
  for (std::size_t index = 0; index < inputs.size(); ++index) {
    const auto& message = inputs[index].message;
    if (message && (!only_type || only_type == message->body_case())) {
      indexes_by_type[message->body_case()].push_back(index);
    }
  }
  std::vector<std::string> seeds;
  for (const auto& [type, indexes] : indexes_by_type) {
    for (std::size_t offset = 0; offset < indexes.size();
         offset += indexes.size() / (only_type ? 32 : 8) + 1) {
      const RecordedInput<Node>& input = inputs[indexes[offset]];
      const Injection injection{indexes[offset], to_index(input.sender.role),
                                static_cast<std::uint8_t>(input.sender.index)};
      seeds.push_back(std::string(view_bytes(injection)) + input.message->SerializeAsString());
    }
  }
  return seeds;
}

bool run_relay_message(std::string_view input) {
  return inject_message(input, get_recording().relay_inputs, [] { return make_relay(0); });
}

bool run_concentrator_message(std::string_view input) {
  return inject_message(input, get_recording().concentrator_inputs,
                        [] { return make_concentrator(0); });
}

bool run_coordinator_message(std::string_view input) {
  return inject_message(input, get_recording().coordinator_inputs,
                        [] { return StoredCoordinator(); });
}

/// A model that parses must also be safe to estimate with.
bool run_response_model(std::string_view input) {
  std::shared_ptr<const ResponseModel> model = parse_response_model(input);
  if (model) {
    Relay relay = make_relay(0, [&](std::string_view) { return model; });
    replay_inputs(relay, get_recording().relay_inputs);
  }
  return model != nullptr;
}

/// Returns the model that the recorded relay fetched.
std::vector<std::string> make_model_seeds() {
  std::string seed;
  Relay relay = make_relay(0, [&](std::string_view content) {
    seed = content;
    return parse_response_model(content);
  });
  replay_inputs(relay, get_recording().relay_inputs);
  return {seed};
}

std::string consume_line(std::string_view& text) {
  std::string line(text.substr(0, text.find('\n')));
  text.remove_prefix(std::min(text.size(), line.size() + 1));
  return line;
}

/// The input is a line each for the method, target and token, and then the body.
bool run_api_request(std::string_view input) {
  const HttpRequest request{consume_line(input), consume_line(input), consume_line(input),
                            std::string(input)};
  const std::span inputs(get_recording().coordinator_inputs);
  const std::size_t index = inputs.size() * 9 / 10;
  StoredCoordinator node;
  replay_inputs(node, inputs.first(index));

  ApiService service(node.coordinator,
                     {.accounts = {make_account("a", Access::operator_role, "operator"),
                                   make_account("b", Access::viewer, "viewer")}});
  CoordinatorOutput output;
  ApiOutput responses;
  service.handle_request(inputs[index].now, 1, request, output, responses);
  for (const RecordedInput<StoredCoordinator>& later_input : inputs.subspan(index)) {
    service.advance_commands(later_input.now, output, responses);
    node.perform_requests(later_input.now, output);
    later_input.apply_input(node, output.messages);
  }
  const int status = responses.empty() ? 200 : responses.front().response.status;
  check_property(status != 500, "no request causes an internal error");
  return status != 400;
}

std::vector<std::string> make_api_seeds() {
  get_recording();
  std::vector<std::string> seeds = {
      "GET\n/metrics\nviewer\n", "POST\n/api/v1/settings/preview\nviewer\n{\"reserve_credit\":1}"};
  for (const std::string target :
       {"view", "status", "frequency?since_s=1735689601.5", "coverage", "tables?after=1",
        "table?search=H%61&state=armed&offset=1&limit=5", "tables/1/ranking", "log.csv",
        "feeders/Harbour1/history?since_s=0&until_s=1735689700", "log?offset=1&limit=2", "audit",
        "incidents/1", "alarms", "settings", "restore"}) {
    seeds.push_back("GET\n/api/v1/" + target + "\nviewer\n");
  }
  const std::multimap<std::string, std::string> fields_by_target = {
      {"restore", R"("feeders":["Harbour1"])"},
      {"shed", R"("mw":12.5)"},
      {"abort", R"("operator":"name")"},
      {"alarms/id/acknowledgement", R"("operator":"name")"},
      {"tags", R"("feeders":["Harbour2"],"is_tagged":true,"note":"work")"},
      {"field-checks", R"("substation":"Harbour","open_feeders":["Harbour1"],"note":"seen")"},
      {"settings", R"("reserve_credit":0.5,"rotation_period_s":3600,"should_rotate":true)"},
      {"settings",
       R"("feeders":["Harbour3"],"continuity_price":9,"is_protected":false,"inhibit_duration_s":60)"}};
  for (const auto& [target, fields] : fields_by_target) {
    seeds.push_back(
        fmt::format("POST\n/api/v1/{}\noperator\n{{\"request_id\":\"a\",{}}}", target, fields));
  }
  return seeds;
}

}  // namespace

std::vector<FuzzTarget> list_node_targets() {
  return {
      {"relay_message", run_relay_message,
       [] { return make_message_seeds(get_recording().relay_inputs); }},
      {"concentrator_message", run_concentrator_message,
       [] { return make_message_seeds(get_recording().concentrator_inputs); }},
      {"coordinator_message", run_coordinator_message,
       [] { return make_message_seeds(get_recording().coordinator_inputs); }},
      {"fact_update", run_concentrator_message,
       [] {
         return make_message_seeds(get_recording().concentrator_inputs, wire::Message::kFactUpdate);
       }},
      {"incident_summary", run_relay_message,
       [] {
         return make_message_seeds(get_recording().relay_inputs, wire::Message::kIncidentSummary);
       }},
      {"response_model", run_response_model, make_model_seeds},
      {"api_request", run_api_request, make_api_seeds}};
}

}  // namespace zomara

#include "fuzz/recording.hpp"

#include <deque>

#include "common/input/grid_files.hpp"
#include "fuzz/targets.hpp"
#include "model/signatures/response_model.hpp"
#include "sim/plant/plant.hpp"

namespace zomara {
namespace {

constexpr ServerCounts server_counts{.concentrator_count = 2, .coordinator_count = 1};
constexpr GridTime start_time{1'735'689'600s};
constexpr GridTime trip_time = start_time + 6s + 7ms;
constexpr GridTime end_time = trip_time + 1s;

class Recorder {
 public:
  Recording record_incident() {
    for (std::uint32_t feeder = 0; feeder < get_small_grid().feeders.size(); ++feeder) {
      relays_.push_back(make_relay(feeder));
    }
    plant_.schedule_event(trip_time, UnitTrip{UnitId{0}});
    while (plant_.get_time() < end_time) {
      plant_.advance_sample();
      now_ = {MonotonicTime(1h + (plant_.get_time() - start_time)), plant_.get_time()};
      deliver_samples();
      deliver_messages();
      run_timers();
      deliver_messages();
    }
    check_property(has_logged_opening_, "the recorded incident logs an opening");
    return std::move(recording_);
  }

 private:
  template <typename Node>
  void run_input(NodeId id, Node& node, std::vector<RecordedInput<Node>>& inputs,
                 RecordedInput<Node> input) {
    Outbox outbox;
    input.apply_input(node, outbox);
    for (const OutgoingMessage& outgoing : outbox) {
      in_flight_.emplace_back(id, outgoing);
    }
    if (id.index == 0) {
      inputs.push_back(std::move(input));
    }
  }

  void deliver_samples() {
    batch_ = {};
    for (std::uint32_t feeder = 0; feeder < relays_.size(); ++feeder) {
      Sample sample = plant_.get_samples()[feeder];
      const std::vector breakers(sample.breakers.begin(), sample.breakers.end());
      const auto output = std::make_shared<RelayOutput>();
      const auto apply_sample = [=, now = now_](Relay& relay, Outbox& outbox) mutable {
        output->clear();
        sample.breakers = breakers;
        relay.handle_sample(now, sample, *output);
        while (std::exchange(output->write, std::nullopt)) {
          relay.handle_write_completion(now, true, *output);
        }
        outbox = output->messages;
      };
      run_input({Role::relay, feeder}, relays_[feeder], recording_.relay_inputs,
                {now_, apply_sample});
      if (output->command) {
        plant_.command_breaker(now_.grid, *output->command);
      }
      if (output->report) {
        batch_.reports.push_back(output->report->report);
      }
    }
  }

  void run_timers() {
    for (std::uint32_t index = 0; index < concentrators_.size(); ++index) {
      run_input({Role::concentrator, index}, concentrators_[index], recording_.concentrator_inputs,
                {now_, [now = now_, batch = batch_](Concentrator& node, Outbox& outbox) {
                   node.handle_reports(now, batch);
                   node.handle_timer(now, outbox);
                 }});
    }
    run_input({Role::coordinator, 0}, coordinator_, recording_.coordinator_inputs,
              {now_, [now = now_](StoredCoordinator& node, Outbox& outbox) {
                 CoordinatorOutput output;
                 node.coordinator.handle_timer(now, output);
                 node.perform_requests(now, output);
                 outbox = std::move(output.messages);
               }});
    if (plant_.get_telemetry()) {
      const auto message = std::make_shared<wire::Message>();
      *message->mutable_unit_telemetry() = *plant_.get_telemetry();
      in_flight_.push_back({{Role::plant, 0}, {{Role::coordinator, 0}, message}});
    }
  }

  void deliver_messages() {
    for (; !in_flight_.empty(); in_flight_.pop_front()) {
      const NodeId sender = in_flight_.front().first;
      const NodeId id = in_flight_.front().second.destination;
      const auto message = in_flight_.front().second.message;
      has_logged_opening_ |= message->has_log_acknowledgement();
      const auto deliver_to = [&](auto& node, auto& inputs) {
        const auto apply_message = [=, now = now_](decltype(node) target, Outbox& outbox) {
          deliver_message(target, now, sender, *message, outbox);
        };
        run_input(id, node, inputs, {now_, apply_message, sender, message});
      };
      if (id.role == Role::relay) {
        deliver_to(relays_.at(id.index), recording_.relay_inputs);
      } else if (id.role == Role::concentrator) {
        deliver_to(concentrators_.at(id.index), recording_.concentrator_inputs);
      } else {
        deliver_to(coordinator_, recording_.coordinator_inputs);
      }
    }
  }

  Plant plant_{
      get_small_grid(), {.output_mw = get_small_grid().dispatches[0].output_mw}, start_time};
  std::vector<Relay> relays_;
  std::array<Concentrator, 2> concentrators_{make_concentrator(0), make_concentrator(1)};
  StoredCoordinator coordinator_;
  Now now_;
  ReportBatch batch_;
  std::deque<std::pair<NodeId, OutgoingMessage>> in_flight_;
  bool has_logged_opening_ = false;
  Recording recording_;
};

}  // namespace

StoredCoordinator::StoredCoordinator()
    : coordinator({.boot_id = BootId{1},
                   .grid = &get_small_grid(),
                   .server_counts = server_counts,
                   .sign = [](SignatureKind, std::string_view payload) {
                     return hash_content(payload) + std::string(44, 's');
                   }}) {}

void StoredCoordinator::perform_requests(Now now, CoordinatorOutput& output) {
  while (!output.store_requests.empty() || !output.model_jobs.empty()) {
    for (const StoreRequest& request : std::exchange(output.store_requests, {})) {
      coordinator.handle_store_response(now, store.apply_request(request), output);
    }
    // Building models is too slow to repeat, so every job returns the first one's result.
    for (const ModelJob& job : std::exchange(output.model_jobs, {})) {
      static const auto models = run_model_job(get_small_grid(), {}, job);
      coordinator.handle_models(now, models, output);
    }
  }
}

const Recording& get_recording() {
  static const Recording recording = Recorder().record_incident();
  return recording;
}

const Grid& get_small_grid() {
  static const Grid grid = load_grid(ZOMARA_SOURCE_DIRECTORY "/examples/small-island");
  return grid;
}

Relay make_relay(std::uint32_t feeder, const ModelParser& parse_model) {
  const Grid& grid = get_small_grid();
  // Every signature verifies, so that a mutated table reaches the code behind the check.
  const RelayServices services{.verify_signature = [](auto...) { return true; },
                               .parse_model =
                                   [parse_model](const std::string&, std::string_view content) {
                                     return parse_model ? parse_model(content)
                                                        : parse_response_model(content);
                                   }};
  return Relay({.feeder = FeederId{feeder},
                .substation_feeders = grid[grid.feeders[feeder].substation].feeders,
                .server_counts = server_counts},
               services, BootId{feeder + 1}, {});
}

Concentrator make_concentrator(std::uint32_t index) {
  return {get_small_grid(), {}, server_counts, index};
}

void deliver_message(Relay& node, Now now, NodeId sender, const wire::Message& message,
                     Outbox& outbox) {
  RelayOutput output;
  node.handle_message(now, sender, message, output);
  outbox = std::move(output.messages);
}

void deliver_message(Concentrator& node, Now now, NodeId sender, const wire::Message& message,
                     Outbox& outbox) {
  node.handle_message(now, sender, message, outbox);
}

void deliver_message(StoredCoordinator& node, Now now, NodeId sender, const wire::Message& message,
                     Outbox& outbox) {
  CoordinatorOutput output;
  node.coordinator.handle_message(now, sender, message, output);
  node.perform_requests(now, output);
  outbox = std::move(output.messages);
}

}  // namespace zomara

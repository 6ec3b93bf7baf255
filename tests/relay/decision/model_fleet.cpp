#include "relay/decision/model_fleet.hpp"

#include "common/core/random.hpp"
#include "common/protocol/routing.hpp"
#include "relay/decision/incident_aggregator.hpp"
#include "relay/decision/model_relay.hpp"
#include "sim/study/scheduler.hpp"

namespace zomara {
namespace {

using enum FaultType;

constexpr Duration warm_up_time = 100ms;

class ModelFleet {
 public:
  ModelFleet(const Grid& grid, const ModelScenario& scenario)
      : grid_(grid),
        scenario_(scenario),
        random_(scenario.seed, 1),
        relays_(grid.feeders.size()),
        delivery_times_(grid.feeders.size()),
        opening_times_(grid.feeders.size()),
        concentrators_(scenario.concentrator_faults.size()) {
    *slice_->mutable_header() = *make_header(1, -1s);
    for (std::uint32_t index = 0; index < relays_.size(); ++index) {
      *slice_->add_rows() = make_row(index, scenario.ranks[index]);
    }
  }

  std::vector<std::optional<Duration>> run_scenario() {
    publish_samples();
    for (std::uint32_t index = 0; index < concentrators_.size(); ++index) {
      scheduler_.schedule_after(draw_duration(5ms), [this, index] { run_timer(index); });
    }
    while (get_time() < scenario_.duration) {
      scheduler_.run_next_task();
    }
    return opening_times_;
  }

 private:
  Duration get_time() const { return scheduler_.get_time() - start_time; }

  Duration draw_duration(Duration maximum) {
    return from_seconds(random_.draw_uniform(0, to_seconds(maximum)));
  }

  const ModelFault& get_fault(NodeId node) const {
    return (node.role == Role::relay ? scenario_.relay_faults
                                     : scenario_.concentrator_faults)[node.index];
  }

  bool has_fault(NodeId node, FaultType type) const {
    return get_fault(node).is_active(type, get_time());
  }

  ConcentratorPair get_route(std::uint32_t feeder) const {
    return get_concentrators(grid_[grid_.feeders[feeder].substation], concentrators_.size());
  }

  /// Starts the relay if it is not running, as `get_concentrator` does a concentrator.
  ModelRelay& get_relay(std::uint32_t index) {
    if (!relays_[index]) {
      const std::vector<FeederId>& feeders = grid_[grid_.feeders[index].substation].feeders;
      ProtectionSettings settings;
      settings.breaker_index = std::ranges::find(feeders, FeederId{index}) - feeders.begin();
      relays_[index] = std::make_unique<ModelRelay>(settings, scenario_.ranks[index],
                                                    scenario_.losses, draw_duration(120ms));
    }
    return *relays_[index];
  }

  IncidentAggregator& get_concentrator(std::uint32_t index) {
    if (!concentrators_[index]) {
      AggregatorSettings settings{index, static_cast<std::uint32_t>(concentrators_.size())};
      for (std::uint32_t feeder = 0; feeder < relays_.size(); ++feeder) {
        if (std::ranges::count(get_route(feeder), NodeId{Role::concentrator, index}) != 0) {
          settings.served_feeders.push_back(FeederId{feeder});
        }
      }
      concentrators_[index] = std::make_unique<IncidentAggregator>(grid_, settings);
      send_table(index);
    }
    return *concentrators_[index];
  }

  /// After half of the restarts, the table comes later and was planned after the onset.
  void send_table(std::uint32_t index) {
    if (get_time() < 0s || random_.draw_bernoulli(0.5)) {
      concentrators_[index]->handle_slice(make_now(get_time()), slice_);
      return;
    }
    run_on_node({Role::concentrator, index}, draw_duration(300ms), [this, index] {
      const auto slice = std::make_shared<wire::TableSlice>(*slice_);
      *slice->mutable_header() = *make_header(2, get_time());
      concentrators_[index]->handle_slice(make_now(get_time()), slice);
    });
  }

  /// Drops `task` if `node` has crashed by then, and defers it while `node` is paused.
  void run_on_node(NodeId node, Duration delay, Scheduler::Task task) {
    scheduler_.schedule_after(delay, [this, node, task = std::move(task)] {
      if (has_fault(node, pause)) {
        scheduler_.schedule_at(start_time + get_fault(node).end, task);
      } else if (!has_fault(node, crash)) {
        task();
      } else if (node.role == Role::relay) {
        relays_[node.index].reset();
      } else {
        concentrators_[node.index].reset();
      }
    });
  }

  void send_message(NodeId sender, const OutgoingMessage& outgoing) {
    const NodeId node = outgoing.destination;
    const bool is_impaired = sender.role == Role::relay || node.role == Role::relay;
    const Duration delay =
        250us + draw_duration(750us) +
        (is_impaired ? scenario_.delay + draw_duration(scenario_.jitter) : Duration());
    if (has_fault(sender, isolate) || has_fault(sender, outbound) ||
        (is_impaired && random_.draw_bernoulli(scenario_.loss_probability))) {
      return;
    }
    run_on_node(node, delay, [this, sender, node, message = outgoing.message] {
      if (!has_fault(node, isolate) && !has_fault(node, inbound)) {
        deliver_message(sender, node, *message);
      }
    });
  }

  void deliver_message(NodeId sender, NodeId node, const wire::Message& message) {
    const Now now = make_now(get_time());
    if (node.role == Role::relay) {
      apply_output(node, get_relay(node.index).handle_status(now.grid, message.incident_status()));
      return;
    }
    IncidentAggregator& aggregator = get_concentrator(node.index);
    if (sender.role == Role::relay) {
      aggregator.handle_signal(now, FeederId{sender.index}, message.incident_signal());
    } else {
      aggregator.handle_share(now, sender.index, message.incident_share());
    }
    Outbox outbox;
    aggregator.finish_batch(now, outbox);
    send_messages(node, outbox);
  }

  void send_messages(NodeId sender, const Outbox& outbox) {
    for (const OutgoingMessage& outgoing : outbox) {
      send_message(sender, outgoing);
    }
  }

  void apply_output(NodeId node, const ProtectionOutput& output) {
    if (output.signal) {
      for (const NodeId concentrator : get_route(node.index)) {
        send_message(node, {concentrator, output.signal});
      }
    }
    if (output.trip && !has_fault(node, stuck_breaker) && !opening_times_[node.index]) {
      opening_times_[node.index] = get_time() + 50ms + draw_duration(31ms);
    }
  }

  void run_timer(std::uint32_t index) {
    const NodeId node{Role::concentrator, index};
    run_on_node(node, 0s, [this, node] {
      Outbox outbox;
      get_concentrator(node.index).handle_timer(make_now(get_time()), outbox);
      send_messages(node, outbox);
    });
    scheduler_.schedule_after(IncidentAggregator::timer_period,
                              [this, index] { run_timer(index); });
  }

  bool is_open(std::size_t feeder) const {
    return opening_times_[feeder].value_or(1h) <= get_time();
  }

  void publish_samples() {
    double shed_mw = 0;
    for (std::size_t feeder = 0; feeder < relays_.size(); ++feeder) {
      shed_mw += is_open(feeder) ? feeder_mw : 0;
    }
    const GridTime time = scheduler_.get_time();
    const GridTime arrival = time + 500us + draw_duration(2ms);
    for (const Substation& substation : grid_.substations) {
      const auto breakers = std::make_shared<std::vector<BreakerState>>();
      for (const FeederId feeder : substation.feeders) {
        breakers->push_back({.is_open = is_open(to_index(feeder))});
      }
      for (const FeederId feeder : substation.feeders) {
        const NodeId node = to_node(feeder);
        GridTime& delivery_time = delivery_times_[node.index];
        delivery_time = std::max(delivery_time, arrival + draw_duration(scenario_.max_lag));
        run_on_node(node, delivery_time - time, [this, node, time, breakers, shed_mw] {
          if (scheduler_.get_time() - time <= max_signal_age) {
            apply_output(node, get_relay(node.index)
                                   .handle_sample(scheduler_.get_time(),
                                                  {.time = time, .breakers = *breakers}, shed_mw));
          }
        });
      }
    }
    scheduler_.schedule_after(sample_period, [this] { publish_samples(); });
  }

  const Grid& grid_;
  const ModelScenario& scenario_;
  Random random_;
  Scheduler scheduler_{start_time - warm_up_time};
  std::shared_ptr<wire::TableSlice> slice_ = std::make_shared<wire::TableSlice>();
  std::vector<std::unique_ptr<ModelRelay>> relays_;
  std::vector<GridTime> delivery_times_;
  std::vector<std::optional<Duration>> opening_times_;
  std::vector<std::unique_ptr<IncidentAggregator>> concentrators_;
};

}  // namespace

std::vector<std::optional<Duration>> run_model_fleet(const Grid& grid,
                                                     const ModelScenario& scenario) {
  return ModelFleet(grid, scenario).run_scenario();
}

}  // namespace zomara

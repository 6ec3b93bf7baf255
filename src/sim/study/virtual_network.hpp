#pragma once

#include <array>
#include <functional>
#include <vector>

#include "common/protocol/envelope.hpp"
#include "common/protocol/outbox.hpp"
#include "common/transport/substation_links.hpp"
#include "sim/scenario/actions.hpp"
#include "sim/study/delay_queue.hpp"
#include "sim/study/latency.hpp"
#include "sim/study/random_streams.hpp"

namespace zomara {

class VirtualNode;

/// The wide-area network. It passes parsed messages, with no serialization or authentication.
class VirtualNetwork {
 public:
  VirtualNetwork(Scheduler& scheduler, RandomStreams& streams, const Scenario& scenario);

  /// Nodes of one role attach in index order.
  void attach_node(VirtualNode& node);

  using CommandReceiver = std::function<void(NodeId sender, const wire::UnitCommand& command)>;

  /// `receive_command` gets every message that reaches a meter.
  void attach_meters(CommandReceiver receive_command) {
    receive_command_ = std::move(receive_command);
  }

  void set_conditions(const SetNetworkConditions& conditions) { conditions_ = conditions; }

  /// Sends and clears `outbox`. Throws `std::logic_error` for a message above its size limit.
  void send_messages(NodeId sender, Outbox& outbox);

  /// Calls `deliver(delay)` for each copy that arrives of an envelope from a relay or a meter.
  template <typename Function>
  void send_envelope(NodeId sender, NodeId receiver, int message_type, TrafficKind kind,
                     std::size_t payload_size, Function&& deliver) {
    const std::optional<SubstationId> substation = links_.find_substation(sender);
    const std::optional<Duration> link_delay =
        substation
            ? links_.transmit_datagram(scheduler_.get_time(), conditions_.link, *substation,
                                       LinkDirection::up, kind, envelope_overhead + payload_size)
            : Duration{};
    if (link_delay) {
      impair_datagram(sender, receiver, message_type,
                      [&](Duration injected_delay) { deliver(*link_delay + injected_delay); });
    }
  }

  std::vector<TrafficRow> list_traffic() const { return links_.list_traffic(); }

 private:
  template <typename Function>
  void impair_datagram(NodeId sender, NodeId receiver, int message_type, Function&& deliver) {
    const StreamKey link{StreamKind::link_impairment, sender, receiver, message_type};
    if (draw_percent(link, conditions_.loss_percent)) {
      return;
    }
    deliver(draw_injected_delay(link));
    if (draw_percent(link, conditions_.duplicate_percent)) {
      deliver(draw_injected_delay(link));
    }
  }

  struct Datagram {
    NodeId sender;
    VirtualNode* receiver = nullptr;
    std::shared_ptr<const wire::Message> message;
  };

  bool draw_percent(const StreamKey& link, double percent) {
    return percent > 0 && streams_.get_stream(link).draw_bernoulli(percent / 100);
  }

  Duration draw_injected_delay(const StreamKey& link) {
    const double jitter_ms = conditions_.jitter_ms > 0
                                 ? streams_.get_stream(link).draw_uniform(0, conditions_.jitter_ms)
                                 : 0;
    return Duration(static_cast<std::int64_t>((conditions_.delay_ms + jitter_ms) * 1e6));
  }

  Scheduler& scheduler_;
  RandomStreams& streams_;
  SubstationLinks links_;
  std::size_t summary_copy_count_;
  SetNetworkConditions conditions_;
  std::array<std::vector<VirtualNode*>, 3> nodes_;  ///< By role, then index.
  CommandReceiver receive_command_;
  DelayQueue<Datagram> datagrams_;
};

}  // namespace zomara

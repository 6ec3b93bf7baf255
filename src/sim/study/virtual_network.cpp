#include "sim/study/virtual_network.hpp"

#include <stdexcept>

#include <fmt/core.h>

#include "common/protocol/fragment.hpp"
#include "common/transport/routes.hpp"
#include "sim/study/virtual_node.hpp"

namespace zomara {
namespace {

void check_message_size(NodeId sender, const wire::Message& message) {
  // Only a summary may need fragments. Other senders divide what they send.
  const bool has_summary = message.has_incident_summary() || message.fact_update().has_summary();
  const std::size_t max_size = has_summary ? max_split_message_size : max_message_size;
  if (const std::size_t size = message.ByteSizeLong(); size > max_size) {
    throw std::logic_error(
        fmt::format("{} sent a message with body field {} of {} bytes; the limit is {}",
                    to_string(sender), static_cast<int>(message.body_case()), size, max_size));
  }
}

}  // namespace

VirtualNetwork::VirtualNetwork(Scheduler& scheduler, RandomStreams& streams,
                               const Scenario& scenario)
    : scheduler_(scheduler),
      streams_(streams),
      links_(*scenario.grid, scenario.seed),
      summary_copy_count_(get_summary_copy_count(scenario.options)),
      datagrams_(scheduler, [](std::vector<Datagram>& batch) {
        for (const Datagram& datagram : batch) {
          datagram.receiver->receive_message(datagram.sender, datagram.message);
        }
      }) {}

void VirtualNetwork::attach_node(VirtualNode& node) {
  nodes_.at(to_index(node.get_id().role)).push_back(&node);
}

void VirtualNetwork::send_messages(NodeId sender, Outbox& outbox) {
  std::shared_ptr<const wire::Message> previous_message;
  Duration latency{};
  const auto send_message = [&](const OutgoingMessage& outgoing, Duration link_delay) {
    const int message_type = outgoing.message->body_case();
    if (outgoing.message != previous_message) {
      previous_message = outgoing.message;
      check_message_size(sender, *outgoing.message);
      latency = network_latency.draw_latency(
          streams_.get_stream({StreamKind::message_latency, sender, {}, message_type}));
    }
    const NodeId destination = outgoing.destination;
    if (destination.role == Role::meter) {
      return impair_datagram(sender, destination, message_type, [&](Duration injected_delay) {
        scheduler_.schedule_after(latency + link_delay + injected_delay, [=, this] {
          receive_command_(sender, outgoing.message->unit_command());
        });
      });
    }
    VirtualNode* receiver = nodes_.at(to_index(destination.role)).at(destination.index);
    const auto deliver = [&](Duration injected_delay) {
      datagrams_.push_item(latency + link_delay + injected_delay,
                           {sender, receiver, outgoing.message});
    };
    if (sender.role == Role::relay || destination.role == Role::relay) {
      impair_datagram(sender, destination, message_type, deliver);
    } else {
      deliver({});
    }
  };
  if (conditions_.link.is_active()) {
    links_.transmit_messages(scheduler_.get_time(), conditions_.link, sender, outbox,
                             summary_copy_count_, send_message);
  } else {
    for (const OutgoingMessage& outgoing : outbox) {
      if (outgoing.fragment.is_last()) {
        send_message(outgoing, {});
      }
    }
  }
  outbox.clear();
}

}  // namespace zomara

#include "common/transport/routed_socket.hpp"

#include <algorithm>

namespace zomara {

RoutedSocket::RoutedSocket(NodeId self, const Endpoint& endpoint, std::span<const NodeRoute> routes,
                           const SocketOptions& options, ChannelCounters& counters)
    : self_(self), counters_(counters), socket_(endpoint, options, counters) {
  set_routes(routes);
}

void RoutedSocket::set_routes(std::span<const NodeRoute> routes) {
  flush_envelopes();
  next_hops_ = {};
  bundles_.clear();
  for (const NodeRoute& route : routes) {
    add_route(route);
  }
}

void RoutedSocket::add_route(const NodeRoute& route) {
  NextHop& hop = next_hops_.add_value(route.destination);
  hop.address = to_socket_address(route.next_hop);
  if (!route.is_bundled) {
    return;
  }
  const auto bundle = std::ranges::find_if(bundles_, [&](const PendingBundle& candidate) {
    return is_same_address(candidate.address, hop.address);
  });
  hop.bundle_index = bundle - bundles_.begin();
  if (bundle == bundles_.end()) {
    bundles_.push_back({hop.address});
  }
}

void RoutedSocket::queue_envelope(const RoutedEnvelope& envelope) {
  const NextHop* hop = next_hops_.find_value(envelope.destination);
  if (hop == nullptr) {
    counters_.send_failed.add_events();
    return;
  }
  if (!hop->bundle_index) {
    socket_.queue_datagram(hop->address, envelope.bytes);
    return;
  }
  PendingBundle& bundle = bundles_[*hop->bundle_index];
  if (!bundle.writer.add_envelope(envelope)) {
    queue_bundle(bundle);
    bundle.writer.add_envelope(envelope);
  }
}

void RoutedSocket::queue_bundle(PendingBundle& bundle) {
  if (!bundle.writer.get_bytes().empty()) {
    socket_.queue_datagram(bundle.address, bundle.writer.get_bytes());
    bundle.writer.clear();
  }
}

void RoutedSocket::flush_envelopes() {
  for (PendingBundle& bundle : bundles_) {
    queue_bundle(bundle);
  }
  socket_.flush_datagrams();
}

bool RoutedSocket::receive_envelopes(const EnvelopeHandler& handle_envelope) {
  return socket_.receive_datagrams([&](std::string_view datagram) {
    if (!is_bundle(datagram)) {
      handle_envelope({self_, datagram});
    } else if (!unpack_bundle(datagram, handle_envelope)) {
      counters_.malformed.add_events();
    }
  });
}

}  // namespace zomara

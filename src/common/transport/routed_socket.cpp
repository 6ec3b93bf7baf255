#include "common/transport/routed_socket.hpp"

#include "common/protocol/envelope.hpp"

namespace zomara {

RoutedSocket::RoutedSocket(NodeId self, const Endpoint& endpoint, std::span<const NodeRoute> routes,
                           const SocketOptions& options, ChannelCounters& counters)
    : self_(self),
      counters_(counters),
      next_bundle_id_(static_cast<std::uint32_t>(generate_boot_id())),
      socket_(endpoint, options, counters) {
  set_routes(routes);
}

void RoutedSocket::set_routes(std::span<const NodeRoute> routes) {
  flush_envelopes();
  next_hops_ = {};
  bundles_.clear();
  std::map<std::pair<in_addr_t, in_port_t>, std::uint32_t> bundle_indexes;
  for (const NodeRoute& route : routes) {
    NextHop& hop = next_hops_.add_value(route.destination);
    hop.address = to_socket_address(route.next_hop);
    if (route.is_bundled) {
      const auto [entry, is_new] = bundle_indexes.try_emplace(
          {hop.address.sin_addr.s_addr, hop.address.sin_port}, bundles_.size());
      hop.bundle_index = entry->second;
      if (is_new) {
        bundles_.push_back({hop.address});
      }
    }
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
  if (bundle.writer.get_bytes().empty()) {
    pending_bundle_indexes_.push_back(*hop->bundle_index);
  }
  if (!bundle.writer.add_envelope(envelope)) {
    queue_bundle(bundle);
    bundle.writer.add_envelope(envelope);
  }
}

void RoutedSocket::queue_bundle(PendingBundle& bundle) {
  const std::string_view bytes = bundle.writer.get_bytes();
  if (bytes.empty()) {
    return;
  }
  if (first_fragment_) {
    split_bundles_[first_fragment_->substation].push_back(
        {bundle.address, split_bundle(bytes, next_bundle_id_++, first_fragment_->count)});
  } else {
    socket_.queue_datagram(bundle.address, bytes);
  }
  bundle.writer.clear();
}

void RoutedSocket::queue_pending_bundles() {
  for (const std::uint32_t index : pending_bundle_indexes_) {
    queue_bundle(bundles_[index]);
  }
  pending_bundle_indexes_.clear();
}

void RoutedSocket::flush_envelopes() {
  queue_pending_bundles();
  socket_.flush_datagrams();
}

void RoutedSocket::queue_fragment(FragmentIndex fragment,
                                  const std::function<void()>& queue_envelopes) {
  // An earlier round must not follow the fragment on the link.
  queue_pending_bundles();
  std::vector<SplitBundle>& bundles = split_bundles_[fragment.substation];
  if (fragment.index == 0) {
    bundles.clear();
    first_fragment_ = fragment;
    queue_envelopes();
    queue_pending_bundles();
    first_fragment_.reset();
  }
  for (const SplitBundle& bundle : bundles) {
    if (fragment.index < bundle.fragments.size()) {
      socket_.queue_datagram(bundle.address, bundle.fragments[fragment.index]);
    }
  }
  if (fragment.is_last()) {
    bundles.clear();
  }
}

bool RoutedSocket::receive_envelopes(const EnvelopeHandler& handle_envelope) {
  return socket_.receive_datagrams([&](std::string_view datagram) {
    if (is_fragment(datagram)) {
      const std::optional<std::string> bundle = fragments_.add_fragment(datagram);
      if (!bundle || (!bundle->empty() && !unpack_bundle(*bundle, handle_envelope))) {
        counters_.malformed.add_events();
      }
    } else if (!is_bundle(datagram)) {
      handle_envelope({self_, datagram});
    } else if (!unpack_bundle(datagram, handle_envelope)) {
      counters_.malformed.add_events();
    }
  });
}

}  // namespace zomara

#pragma once

#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "common/protocol/bundle.hpp"
#include "common/protocol/fragment.hpp"
#include "common/protocol/node_map.hpp"
#include "common/protocol/outbox.hpp"
#include "common/transport/routes.hpp"
#include "common/transport/udp_socket.hpp"

namespace zomara {

/// A UDP socket that addresses envelopes to nodes, and bundles those whose route is bundled. It
/// never blocks. Not thread-safe.
class RoutedSocket {
 public:
  /// Throws `InputError` if `endpoint` cannot be bound. `counters` must outlive the socket.
  RoutedSocket(NodeId self, const Endpoint& endpoint, std::span<const NodeRoute> routes,
               const SocketOptions& options, ChannelCounters& counters);

  int get_descriptor() const { return socket_.get_descriptor(); }

  void set_routes(std::span<const NodeRoute> routes);

  /// The envelope leaves no later than the next `flush_envelopes`. One whose `destination` has no
  /// route counts as a failed send.
  void queue_envelope(const RoutedEnvelope& envelope);
  void flush_envelopes();

  /// Queues one fragment of the bundles that `queue_envelopes` fills, and holds the later ones.
  /// Only the first fragment calls it.
  void queue_fragment(FragmentIndex fragment, const std::function<void()>& queue_envelopes);

  /// Receives one batch of datagrams. The destination of one that is not a bundle is `self`.
  /// Returns true if more may be waiting.
  bool receive_envelopes(const EnvelopeHandler& handle_envelope);

 private:
  struct NextHop {
    sockaddr_in address{};
    std::optional<std::uint32_t> bundle_index;  ///< Into `bundles_`, for a bundled route.
  };

  /// All routes to one address share a bundle.
  struct PendingBundle {
    sockaddr_in address{};
    BundleWriter writer;
  };

  struct SplitBundle {
    sockaddr_in address{};
    std::vector<std::string> fragments;
  };

  void queue_bundle(PendingBundle& bundle);
  void queue_pending_bundles();

  NodeId self_;
  ChannelCounters& counters_;
  NodeMap<NextHop> next_hops_;
  std::vector<PendingBundle> bundles_;
  std::vector<std::uint32_t> pending_bundle_indexes_;  ///< Of those that are not empty.
  std::map<std::uint32_t, std::vector<SplitBundle>> split_bundles_;  ///< By substation.
  std::optional<FragmentIndex> first_fragment_;  ///< While its bundles are being filled.
  std::uint32_t next_bundle_id_;
  FragmentAssembler fragments_;
  UdpSocket socket_;
};

}  // namespace zomara

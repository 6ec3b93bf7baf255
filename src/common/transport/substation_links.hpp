#pragma once

#include <array>
#include <atomic>
#include <filesystem>
#include <functional>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "common/core/grid.hpp"
#include "common/core/link_traffic.hpp"
#include "common/protocol/outbox.hpp"

namespace zomara {

/// Fault injection: each substation's wide-area link, as one first-in, first-out queue in each
/// direction. It is lock-free, so the concentrators of one host share it.
class SubstationLinks {
 public:
  /// `delay` is the time in the link's queue and on the link.
  using Receiver = std::function<void(const OutgoingMessage& outgoing, Duration delay)>;

  /// For one process. `grid` must outlive the links.
  SubstationLinks(const Grid& grid, std::uint64_t seed);

  /// For every process that uses `runtime_directory`.
  SubstationLinks(const Grid& grid, const std::filesystem::path& runtime_directory);

  /// Returns the substation whose link carries the traffic of a relay or a meter.
  std::optional<SubstationId> find_substation(NodeId node) const;

  /// Returns the delay of a datagram with `payload_size` bytes after its UDP header, or nothing if
  /// the link loses it.
  std::optional<Duration> transmit_datagram(GridTime now, const LinkLimits& limits,
                                            SubstationId substation, LinkDirection direction,
                                            TrafficKind kind, std::size_t payload_size);

  /// Passes on each message of `sender` that no link loses. Consecutive copies of a message for the
  /// relays of one substation are one datagram, as they are for a host with one substation.
  /// A message in fragments passes with its last one, if none was lost.
  /// A summary is trimmed for its substation, and takes `summary_copy_count` datagrams.
  void transmit_messages(GridTime now, const LinkLimits& limits, NodeId sender,
                         const Outbox& outbox, std::size_t summary_copy_count,
                         const Receiver& receive_message);

  /// Has a row for each kind that a link has carried or dropped while it had limits.
  std::vector<TrafficRow> list_traffic() const;

 private:
  struct Link;
  struct SharedLayout;

  /// Returns whether `fragment` completes its message.
  bool record_fragment(NodeId sender, FragmentIndex fragment, bool is_lost);

  const Grid& grid_;
  std::uint64_t seed_ = 0;
  std::shared_ptr<Link> links_;  ///< The first of an array, by substation and then direction.
  std::vector<std::optional<SubstationId>> meter_substations_;  ///< By unit.
  /// The senders and substations whose present message has lost a fragment.
  std::set<std::pair<NodeId, std::uint32_t>> incomplete_messages_;
};

TrafficKind get_traffic_kind(wire::Message::BodyCase body);

}  // namespace zomara

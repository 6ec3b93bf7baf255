#pragma once

#include <cstdint>
#include <filesystem>
#include <memory>

#include "common/config/node_config.hpp"
#include "common/core/ids.hpp"
#include "common/core/link_traffic.hpp"
#include "common/core/time.hpp"

namespace zomara {

/// Which of a node's wide-area traffic is lost. The process bus is never affected.
struct Isolation {
  bool is_inbound_blocked = false;
  bool is_outbound_blocked = false;

  bool is_any_blocked() const { return is_inbound_blocked || is_outbound_blocked; }
};

/// Applies to each datagram between a concentrator and a relay or a meter, in both directions.
struct Impairment {
  double loss_probability = 0;
  double duplicate_probability = 0;
  Duration delay{};
  Duration jitter{};  ///< A uniform draw from 0 to `jitter` is added to `delay`.
  LinkLimits link;

  bool operator==(const Impairment&) const = default;
};

struct LinkConditionsLayout;

/// Reads the faults injected on this host, from shared memory. Thread-safe, with no system call.
class LinkConditions {
 public:
  /// Without `config.has_fault_injection` it opens no file and reports no fault.
  explicit LinkConditions(const NodeConfig& config);

  /// A meter's own traffic is lost in each direction in which each of its `link_relays` is isolated
  /// or stopped.
  Isolation get_isolation(NodeId node) const;
  Impairment get_impairment() const;

  /// How many times its normal report rate each relay sends; at least 1.
  double get_storm_factor() const;

 private:
  std::shared_ptr<const LinkConditionsLayout> layout_;
  std::vector<NodeId> link_relays_;
};

/// The host supervisor's end. A change takes effect at once, in running and future processes.
class LinkConditionsWriter {
 public:
  /// Creates the file if needed, and clears every fault.
  explicit LinkConditionsWriter(const std::filesystem::path& runtime_directory);

  void set_isolation(NodeId node, Isolation isolation);
  /// `is_stopped` means killed or paused. It affects only the meters on the link of `relay`.
  void set_stopped(FeederId relay, bool is_stopped);
  void set_impairment(const Impairment& impairment);
  void set_storm_factor(double factor);
  void clear_faults();

 private:
  std::shared_ptr<LinkConditionsLayout> layout_;
};

}  // namespace zomara

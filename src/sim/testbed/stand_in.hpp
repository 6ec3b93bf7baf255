#pragma once

#include "sim/scenario/scenario.hpp"
#include "sim/testbed/cluster_access.hpp"

namespace zomara {

/// Returns the host directory of the stand-in in `directory`, which this creates on first use.
std::filesystem::path prepare_stand_in(const std::filesystem::path& directory);

/// Acts on the simulated plant of a running deployment. Every method throws `InputError`.
class StandIn {
 public:
  /// `host_directory` is the plant's host; if it is empty, the one that `zomara up` creates.
  explicit StandIn(const std::filesystem::path& host_directory);

  void trip_unit(const std::string& name) const;
  void start_unit(const std::string& name, double mw, double duration_s) const;

  /// `type` is a node fault. Returns the names of the feeders that `selector` chose.
  std::vector<std::string> fail_relays(const std::string& selector, EventType type) const;

  void heal_faults() const;

 private:
  UnitId find_unit(const std::string& name, bool is_expected_online) const;
  std::vector<FeederId> select_feeders(const std::string& text) const;
  void apply_event(PlantEvent event) const;

  ClusterAccess access_;
  Grid grid_;
};

}  // namespace zomara

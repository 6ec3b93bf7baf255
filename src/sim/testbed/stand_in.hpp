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
  /// Trips every online unit at once, and returns their names.
  std::vector<std::string> trip_all_units() const;
  void black_start_unit(const std::string& name) const;

  /// The lines open at the same instant.
  void open_lines(const std::vector<std::string>& names) const;
  /// Returns once the line has closed, which between live islands waits until they are in phase.
  void close_line(const std::string& name) const;

  /// `type` is a node fault. Returns the names of the feeders that `selector` chose.
  std::vector<std::string> fail_relays(const std::string& selector, EventType type) const;

  void heal_faults() const;

 private:
  UnitId find_unit(const std::string& name, bool is_expected_online) const;
  std::size_t find_line(const std::string& name) const;
  bool is_line_open(std::size_t line) const;
  bool is_energized(UnitId unit) const;
  std::vector<FeederId> select_feeders(const std::string& text) const;
  void apply_event(PlantEvent event) const;

  ClusterAccess access_;
  Grid grid_;
};

}  // namespace zomara

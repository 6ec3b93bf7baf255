#pragma once

#include <map>

#include "common/bus/unit_bus.hpp"
#include "common/config/node_config.hpp"
#include "devices/modbus/unit_driver.hpp"

namespace zomara {

/// Passes the commands of a host's meters to the drivers of their units.
class UnitControls {
 public:
  UnitControls(const NodeConfig& config, const Grid& grid, const std::vector<UnitPoints>& rows,
               const std::function<GridTime()>& get_time);

  /// `samples` are in the order of `rows`. See `UnitDriver::complete_sample`.
  std::vector<UnitSample> complete_samples(const std::vector<UnitPoints>& rows,
                                           std::vector<UnitSample> samples);

  std::vector<DeviceFault> list_faults() const;

 private:
  void forward_commands(const std::stop_token& stop);

  UnitBus bus_;
  std::map<UnitId, UnitDriver> drivers_;
  std::jthread thread_;
};

}  // namespace zomara

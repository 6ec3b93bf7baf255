#include "devices/daemon/unit_controls.hpp"

#include "common/transport/scheduling.hpp"

namespace zomara {

UnitControls::UnitControls(const NodeConfig& config, const Grid& grid,
                           const std::vector<UnitPoints>& rows,
                           const std::function<GridTime()>& get_time)
    : bus_(config.runtime_directory) {
  for (const UnitPoints& row : rows) {
    if (row.control) {
      drivers_.try_emplace(row.unit, grid[row.unit], config.options.nominal_hz, *row.control,
                           get_time, connect_modbus_device);
    }
  }
  if (!drivers_.empty()) {
    thread_ = std::jthread(std::bind_front(&UnitControls::forward_commands, this));
  }
}

void UnitControls::forward_commands(const std::stop_token& stop) {
  set_thread_priority(ThreadPriority::process_bus);
  while (!stop.stop_requested()) {
    for (const ReceivedUnitCommand& received : bus_.take_commands(sample_period)) {
      if (const auto driver = drivers_.find(received.command.unit); driver != drivers_.end()) {
        driver->second.add_command(received.command);
      }
    }
  }
}

std::vector<UnitSample> UnitControls::complete_samples(const std::vector<UnitPoints>& rows,
                                                       std::vector<UnitSample> samples) {
  for (std::size_t index = 0; index < rows.size(); ++index) {
    if (const auto driver = drivers_.find(rows[index].unit); driver != drivers_.end()) {
      driver->second.complete_sample(samples[index]);
    }
  }
  return samples;
}

std::vector<DeviceFault> UnitControls::list_faults() const {
  std::vector<DeviceFault> faults;
  for (const auto& [unit, driver] : drivers_) {
    if (std::optional<DeviceFault> fault = driver.find_fault()) {
      faults.push_back(std::move(*fault));
    }
  }
  return faults;
}

}  // namespace zomara

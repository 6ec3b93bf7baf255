#pragma once

#include "sim/plant/settings.hpp"
#include "sim/simulator/simulator_process.hpp"

// The simulator protocol of docs/simulators.md.
namespace zomara {

inline constexpr Duration simulator_reply_timeout = 60s;

/// `zomara run` names the program to the plant's process in this environment variable.
inline constexpr const char* simulator_variable = "ZOMARA_PLANT_SIMULATOR";

/// The plant's process writes the message of a `SimulatorError` to this file of its data directory.
inline constexpr std::string_view simulator_error_file_name = "simulator-error";

/// Returns the absolute path of `name`, which is a path or a program in PATH.
/// Throws `SimulatorError`.
std::filesystem::path find_simulator(const std::string& name);

/// Makes each plant with these `settings` start `program` as its dynamics, whose functions throw
/// `SimulatorError`. An empty `program` changes nothing.
void use_simulator(PlantSettings& settings, const std::filesystem::path& program,
                   Duration reply_timeout = simulator_reply_timeout);

}  // namespace zomara

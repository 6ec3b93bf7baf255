#pragma once

#include <CLI/CLI.hpp>

#include "sim/simulator/external_dynamics.hpp"

namespace zomara {

/// `program` must outlive `command`.
inline CLI::Option* add_simulator_option(CLI::App& command, std::filesystem::path& program) {
  return command
      .add_option_function<std::string>(
          "--simulator", [&program](const std::string& name) { program = find_simulator(name); },
          "A program that replaces the plant's machines, network and loads (docs/simulators.md)")
      ->type_name("PROGRAM");
}

}  // namespace zomara

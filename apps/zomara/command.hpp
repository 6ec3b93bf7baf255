#pragma once

#include <map>
#include <string>

#include <CLI/CLI.hpp>

namespace zomara {

inline constexpr int exit_success = 0;
inline constexpr int exit_failure = 1;  ///< A broken promise or a refused command.
inline constexpr int exit_bad_input = 2;

/// Adds subcommands to `app`. Their callbacks set `exit_code`, or throw for `exit_bad_input`.
using CommandInstaller = void (*)(CLI::App& app, int& exit_code);

/// Keyed by name, which is the order of `--help`.
std::map<std::string, CommandInstaller>& get_command_installers();

/// Each *_command.cpp file defines one at namespace scope.
struct CommandRegistration {
  CommandRegistration(const std::string& name, CommandInstaller installer) {
    get_command_installers().emplace(name, installer);
  }
};

}  // namespace zomara

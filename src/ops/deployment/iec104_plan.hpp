#pragma once

#include <map>
#include <string>
#include <vector>

#include "common/config/iec104_config.hpp"
#include "common/core/ids.hpp"

namespace zomara {

struct Deployment;

/// The table [iec104] of a deployment file.
struct Iec104Plan {
  struct MasterAccounts {
    std::string command_account;
    std::string telemetry_account;
  };

  Iec104Config config;                    ///< Without tokens.
  std::vector<MasterAccounts> accounts;   ///< By master.
  std::map<NodeId, std::uint16_t> ports;  ///< Coordinators at one address take consecutive ones.

  /// `tokens` are by account name.
  Iec104Config make_config(NodeId coordinator,
                           const std::map<std::string, std::string>& tokens) const;
};

/// `deployment` has its hosts, ports and accounts, and `path` is its file. Throws `InputError`.
Iec104Plan read_iec104_plan(const TomlTable& table, const Deployment& deployment,
                            const std::filesystem::path& path);

}  // namespace zomara

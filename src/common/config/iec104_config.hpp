#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "common/core/time.hpp"
#include "common/input/toml_table.hpp"

namespace zomara {

/// The parameters of IEC 60870-5-104, with that standard's names and defaults.
struct Iec104LinkParameters {
  std::uint16_t k = 12;  ///< The most I frames that may be sent without an acknowledgement.
  std::uint16_t w = 8;   ///< The most that are received before one is sent.
  Duration t0 = 30s;     ///< For a TLS handshake.
  Duration t1 = 15s;     ///< For an acknowledgement or a test frame's confirmation.
  Duration t2 = 10s;     ///< Before received I frames are acknowledged.
  Duration t3 = 20s;     ///< Of silence before a test frame.
};

/// One redundancy group: the connections of one control centre, which share one event queue.
struct Iec104Master {
  std::string name;
  std::vector<std::string> addresses;
  std::string certificate_pem;  ///< Its own certificate, or its issuer's. Empty without TLS.
  /// Of the accounts as which it calls the API. With neither, it is read-only.
  std::string command_token;
  std::string telemetry_token;
};

/// The IEC 60870-5-104 server of one coordinator.
struct Iec104Config {
  std::uint16_t port = 0;
  std::uint16_t common_address = 1;
  bool uses_tls = true;
  Iec104LinkParameters link;
  std::vector<Iec104Master> masters;
};

/// Reads the keys of [iec104] that deployment files and node files share: all but the masters.
Iec104Config read_iec104_settings(const TomlTable& table, bool uses_tls_by_default);

/// Reads the table [iec104] of a node file.
Iec104Config read_iec104_config(const TomlTable& table);

std::string format_iec104_config(const Iec104Config& config);

}  // namespace zomara

#include "common/config/iec104_config.hpp"

#include <algorithm>

#include <fmt/core.h>

#include "common/config/fields.hpp"

namespace zomara {
namespace {

/// The ports that IANA assigns to the protocol.
constexpr std::uint16_t default_port = 2404;
constexpr std::uint16_t default_tls_port = 19998;

/// It bounds the output that a connection buffers.
constexpr std::int64_t max_window_size = 256;

Iec104LinkParameters read_link_parameters(const TomlTable& table) {
  Iec104LinkParameters link;
  link.k = table.get_integer("k", {1, max_window_size}, link.k);
  link.w = table.get_integer("w", {1, link.k}, std::clamp<int>(2 * link.k / 3, 1, link.w));
  const auto read_timeout = [&](std::string_view key, std::int64_t max_s, Duration& timeout) {
    timeout = std::chrono::seconds(table.get_integer(key, {1, max_s}, timeout / 1s));
  };
  read_timeout("t0_s", 255, link.t0);
  read_timeout("t1_s", 255, link.t1);
  read_timeout("t2_s", 255, link.t2);
  read_timeout("t3_s", 48h / 1s, link.t3);
  if (link.t2 >= link.t1) {
    table.throw_error(
        "t2_s", fmt::format("t2_s must be below t1_s = {}, got {}", link.t1 / 1s, link.t2 / 1s));
  }
  return link;
}

}  // namespace

Iec104Config read_iec104_settings(const TomlTable& table, bool uses_tls_by_default) {
  Iec104Config config{.uses_tls = table.get_boolean("tls", uses_tls_by_default),
                      .link = read_link_parameters(table)};
  config.port =
      table.get_integer("port", {1024, 65535}, config.uses_tls ? default_tls_port : default_port);
  config.common_address = table.get_integer("common_address", {1, 65534}, config.common_address);
  return config;
}

Iec104Config read_iec104_config(const TomlTable& table) {
  Iec104Config config = read_iec104_settings(table, true);
  for (const TomlTable& master : table.get_tables("master")) {
    config.masters.push_back({.name = master.get_string("name"),
                              .addresses = master.get_strings("addresses"),
                              .certificate_pem = master.get_string("certificate_pem"),
                              .command_token = master.get_string("command_token"),
                              .telemetry_token = master.get_string("telemetry_token")});
    master.reject_unknown_keys();
  }
  table.reject_unknown_keys();
  return config;
}

std::string format_iec104_config(const Iec104Config& config) {
  const Iec104LinkParameters& link = config.link;
  std::string text = fmt::format(
      "\n[iec104]\nport = {}\ncommon_address = {}\ntls = {}\nk = {}\nw = {}\nt0_s = {}\nt1_s = {}\n"
      "t2_s = {}\nt3_s = {}\n",
      config.port, config.common_address, config.uses_tls, link.k, link.w, link.t0 / 1s,
      link.t1 / 1s, link.t2 / 1s, link.t3 / 1s);
  for (const Iec104Master& master : config.masters) {
    text += "\n[[iec104.master]]\n" + format_string_field("name", master.name) +
            format_strings_field("addresses", master.addresses) +
            format_string_field("certificate_pem", master.certificate_pem) +
            format_string_field("command_token", master.command_token) +
            format_string_field("telemetry_token", master.telemetry_token);
  }
  return text;
}

}  // namespace zomara

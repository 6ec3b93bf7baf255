#include "devices/points/point_cells.hpp"

#include <arpa/inet.h>

#include <algorithm>
#include <regex>

#include <fmt/core.h>

#include "common/synchrophasor/framing.hpp"

namespace zomara {
namespace {

/// Returns 0 for a group that did not match.
int get_group_integer(const std::smatch& match, int index) {
  return match[index].matched ? std::stoi(match[index]) : 0;
}

bool is_valid_id(std::string_view scheme, int id) {
  return scheme == "modbus" ? id <= 247 || id == 255 : id >= 1 && id <= 65534;
}

}  // namespace

DeviceAddress read_address(const CsvRow& row, std::string_view column, bool is_modbus) {
  static const std::regex pattern(
      R"((tcp|udp|modbus)://([\d.]+):(\d{1,5})/(\d{1,5})(?:\?local_port=(\d{1,5}))?)");
  const std::string text = to_lower_case(row.get_text(column));
  std::smatch match;
  in_addr address{};
  if (std::regex_match(text, match, pattern) &&
      ::inet_pton(AF_INET, match.str(2).c_str(), &address) == 1) {
    const std::string scheme = match[1];
    const int port = get_group_integer(match, 3);
    const int id = get_group_integer(match, 4);
    const int local_port = get_group_integer(match, 5);
    if ((scheme == "modbus") == is_modbus && port >= 1 && std::max(port, local_port) <= 65535 &&
        is_valid_id(scheme, id) && (local_port == 0 || scheme == "udp")) {
      return {scheme, match[2], static_cast<std::uint16_t>(port), static_cast<std::uint16_t>(id),
              static_cast<std::uint16_t>(local_port)};
    }
  }
  row.throw_error(
      fmt::format("{} must be {}, got \"{}\"", column,
                  is_modbus ? "modbus://IPV4:PORT/UNIT with a unit of 0 to 247 or 255"
                            : "tcp://IPV4:PORT/IDCODE or udp://IPV4:PORT/IDCODE[?local_port=PORT]",
                  row.get_text(column)));
}

std::string read_pmu_name(const CsvRow& row, std::string_view column) {
  const std::string& name = row.get_text(column);
  if (name.size() > phasor_name_size ||
      std::ranges::any_of(name, [](unsigned char byte) { return byte > '~'; })) {
    row.throw_error(
        fmt::format("{} must be at most {} ASCII characters, as in a CFG-2 frame, got \"{}\"",
                    column, phasor_name_size, name));
  }
  return name;
}

void claim_resources(const CsvRow& row, const std::vector<std::string>& names,
                     std::map<std::string, std::size_t>& resource_lines) {
  for (const std::string& name : names) {
    if (const auto [entry, is_new] = resource_lines.emplace(name, row.line); !is_new) {
      row.throw_error(fmt::format("{} is already used on line {}", name, entry->second));
    }
  }
}

}  // namespace zomara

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

bool is_address(const std::string& text, bool is_multicast) {
  in_addr address{};
  return ::inet_pton(AF_INET, text.c_str(), &address) == 1 &&
         IN_MULTICAST(ntohl(address.s_addr)) == is_multicast;
}

bool is_valid_id(std::string_view scheme, int id) {
  return scheme == "modbus" ? id <= 247 || id == 255 : id >= 1 && id <= 65534;
}

}  // namespace

DeviceAddress read_address(const CsvRow& row, std::string_view column, bool is_modbus) {
  static const std::regex pattern(
      R"((tcp|udp|modbus)://([\d.]+):(\d{1,5})/(\d{1,5})(?:\?local_port=(\d{1,5})(?:&group=([\d.]+))?)?)");
  const std::string text = to_lower_case(row.get_text(column));
  std::smatch match;
  if (std::regex_match(text, match, pattern) && is_address(match[2], false) &&
      (!match[6].matched || is_address(match[6], true))) {
    const std::string scheme = match[1];
    const int port = get_group_integer(match, 3);
    const int id = get_group_integer(match, 4);
    const int local_port = get_group_integer(match, 5);
    if ((scheme == "modbus") == is_modbus && port >= 1 && std::max(port, local_port) <= 65535 &&
        is_valid_id(scheme, id) &&
        (!match[5].matched || (!is_modbus && (local_port != 0 || !match[6].matched)))) {
      return {scheme,
              match[2],
              static_cast<std::uint16_t>(port),
              static_cast<std::uint16_t>(id),
              static_cast<std::uint16_t>(local_port),
              match[6]};
    }
  }
  row.throw_error(fmt::format(
      "{} must be {}, got \"{}\"", column,
      is_modbus ? "modbus://IPV4:PORT/UNIT with a unit of 0 to 247 or 255, or goose"
                : "tcp://IPV4:PORT/IDCODE or udp://IPV4:PORT/IDCODE with the device's own "
                  "address, and optionally ?local_port=PORT[&group=MULTICAST_IPV4]",
      row.get_text(column)));
}

GoosePoint read_goose_point(const CsvRow& row, std::string_view column,
                            std::string_view other_values) {
  constexpr std::size_t max_cell_size = 200;
  static const std::regex pattern(R"((not +)?(\w+/\w+(?:\.\w+)+))", std::regex::icase);
  const std::string& text = row.get_text(column);
  std::smatch match;
  if (text.size() > max_cell_size || !std::regex_match(text, match, pattern)) {
    row.throw_error(fmt::format(
        R"({} must be {}an IEC 61850 reference such as "BAY1CTRL/XCBR1.Pos" or "not BAY1CTRL/XCBR1.Loc", got "{}")",
        column, other_values, text));
  }
  return {match[2], match[1].matched,
          fmt::format("{} line {}: {}", row.layout->file_name, row.line, column)};
}

ModbusPoint read_point(const CsvRow& row, std::string_view column, std::string_view other_values) {
  static const std::regex pattern(R"((coil|discrete|holding|input):(\d{1,5})(?::(\d|1[0-5]))?)");
  const std::string text = to_lower_case(row.get_text(column));
  std::smatch match;
  if (std::regex_match(text, match, pattern) && std::stoi(match[2]) <= 65535) {
    ModbusPoint point{
        to_id<ModbusTable>(std::ranges::find(table_names, match.str(1)) - table_names.begin()),
        static_cast<std::uint16_t>(std::stoi(match[2]))};
    if (!match[3].matched) {
      return point;
    }
    if (point.table >= ModbusTable::holding) {
      point.mask = 1 << std::stoi(match[3]);
      return point;
    }
  }
  row.throw_error(
      fmt::format("{} must be {}coil:ADDRESS, discrete:ADDRESS, holding:ADDRESS[:BIT] or "
                  "input:ADDRESS[:BIT], got \"{}\"",
                  column, other_values, row.get_text(column)));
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

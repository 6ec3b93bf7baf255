#include "common/protocol/telemetry_parts.hpp"

#include <algorithm>

#include "common/core/grid.hpp"

namespace zomara {
namespace {

// A unit takes 5 bytes, and a line at most 2.
constexpr int units_per_part = 200;
constexpr int lines_per_part = 125;
constexpr std::size_t max_incomplete_scan_count = 4;

template <typename Field>
void copy_slice(const Field& source, int part_index, int slice_size, Field& target) {
  target.Assign(source.begin() + std::min(source.size(), part_index * slice_size),
                source.begin() + std::min(source.size(), (part_index + 1) * slice_size));
}

}  // namespace

void send_telemetry_parts(const wire::UnitTelemetry& telemetry, NodeId sender,
                          std::uint32_t coordinator_count, Outbox& outbox) {
  const int last_index = std::max((telemetry.output_mw_size() - 1) / units_per_part,
                                  (telemetry.open_lines_size() - 1) / lines_per_part);
  for (int index = 0; index <= last_index; ++index) {
    const auto message = std::make_shared<wire::Message>();
    wire::UnitTelemetry& part = *message->mutable_unit_telemetry() = telemetry;
    part.set_part_index(index);
    part.set_last_part_index(last_index);
    copy_slice(telemetry.is_online(), index, units_per_part, *part.mutable_is_online());
    copy_slice(telemetry.output_mw(), index, units_per_part, *part.mutable_output_mw());
    copy_slice(telemetry.open_lines(), index, lines_per_part, *part.mutable_open_lines());
    for (NodeId node{Role::coordinator, 0}; node.index < coordinator_count; ++node.index) {
      if (node != sender) {
        outbox.push_back({node, message});
      }
    }
  }
}

bool TelemetryAssembler::is_valid_part(const wire::UnitTelemetry& part) {
  return part.part_index() <= part.last_part_index() &&
         part.last_part_index() <= max_line_count / lines_per_part;
}

std::optional<wire::UnitTelemetry> TelemetryAssembler::add_part(const wire::UnitTelemetry& part) {
  const auto entry = scans_.try_emplace({part.measured_ns(), part.last_part_index()}).first;
  entry->second[part.part_index()] = part;
  if (entry->second.size() <= part.last_part_index()) {
    if (scans_.size() > max_incomplete_scan_count) {
      scans_.erase(scans_.begin());
    }
    return std::nullopt;
  }
  wire::UnitTelemetry scan;
  for (const auto& [index, stored_part] : entry->second) {
    scan.MergeFrom(stored_part);
  }
  scans_.erase(entry);
  scan.clear_part_index();
  scan.clear_last_part_index();
  return scan;
}

}  // namespace zomara

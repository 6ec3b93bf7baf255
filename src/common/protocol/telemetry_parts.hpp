#pragma once

#include <map>
#include <optional>

#include "common/protocol/outbox.hpp"

namespace zomara {

/// Sends one scan to each coordinator except `sender`, in as many datagrams as it needs.
void send_telemetry_parts(const wire::UnitTelemetry& telemetry, NodeId sender,
                          std::uint32_t coordinator_count, Outbox& outbox);

/// Joins the parts of the newest scans. Parts may be lost, duplicated or reordered.
class TelemetryAssembler {
 public:
  static bool is_valid_part(const wire::UnitTelemetry& part);

  /// Returns the scan if `part`, which must be valid, completes it.
  std::optional<wire::UnitTelemetry> add_part(const wire::UnitTelemetry& part);

 private:
  /// By `measured_ns` and `last_part_index`, then by `part_index`.
  std::map<std::pair<std::int64_t, std::uint32_t>, std::map<std::uint32_t, wire::UnitTelemetry>>
      scans_;
};

}  // namespace zomara

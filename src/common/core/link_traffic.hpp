#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <string_view>

#include "common/core/ids.hpp"
#include "common/core/time.hpp"

namespace zomara {

/// The Ethernet header and checksum, and the IPv4 and UDP headers.
inline constexpr std::size_t datagram_header_size = 18 + 20 + 8;

/// `size` includes the headers. A `kbit_s` of 0 is unlimited.
inline Duration get_transmission_time(std::size_t size, double kbit_s) {
  return kbit_s > 0 ? from_seconds(8e-3 * static_cast<double>(size) / kbit_s) : Duration{};
}

/// Injected limits of each substation's link, in each direction. A value of 0 selects the default.
struct LinkLimits {
  double kbit_s = 0;    ///< Unlimited by default.
  double queue_ms = 0;  ///< A datagram that would wait longer is dropped.
  double loss_percent = 0;
  double burst_ms = 0;  ///< How long a loss lasts; by default, one datagram.

  bool is_active() const { return kbit_s > 0 || loss_percent > 0; }
  bool operator==(const LinkLimits&) const = default;
};

/// `up` is from a substation to the control centres.
enum class LinkDirection : std::uint8_t { up, down };

/// Indexed by `LinkDirection`.
inline constexpr std::array<std::string_view, 2> link_direction_names = {"up", "down"};

enum class TrafficKind : std::uint8_t { report, meter, status, log, summary, table, model, other };

/// Indexed by `TrafficKind`.
inline constexpr std::array<std::string_view, 8> traffic_kind_names = {
    "report", "meter", "status", "log", "summary", "table", "model", "other"};

/// The traffic of one kind on one link, with headers.
struct TrafficRow {
  SubstationId substation{};
  LinkDirection direction = LinkDirection::up;
  TrafficKind kind = TrafficKind::other;
  std::uint64_t byte_count = 0;          ///< Transmitted, even if lost on the way.
  std::uint64_t dropped_byte_count = 0;  ///< By the full queue.
  double max_delay_s = 0;                ///< In the queue and in transmission.
};

}  // namespace zomara

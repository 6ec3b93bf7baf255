#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace zomara {

inline constexpr std::uint32_t store_format_version = 1;
inline constexpr std::string_view head_key = "zomara/head";

/// The most record data in one transaction. Records that do not fit are stored in parts.
inline constexpr std::size_t max_part_bytes = 1'400'000;

/// A sequence of immutable records in the store. The values are part of the stored format.
enum class Stream : std::uint8_t {
  settings,
  order,
  table_record,
  table_rows,
  pinned_table,
  log,
  audit,
  switching,
  alarms,
  inertia,
  incident,
  load_history,
  pending_requests,
  rollback,
  alarm_history,
  shadow_trips,
  open_incident,
  closings,
  outages,
  webhook,
};

inline constexpr std::size_t stream_count = 20;

std::string get_record_key(Stream stream, std::uint64_t index);

/// Returns how many of the newest records of `stream` the store keeps.
std::uint64_t get_retained_count(Stream stream, std::size_t feeder_count);

/// Returns how many records of `stream` one read requests, which is about 256 kB.
std::uint64_t get_page_size(Stream stream, std::size_t feeder_count);

}  // namespace zomara

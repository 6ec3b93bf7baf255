#include "common/protocol/report.hpp"

#include <bit>
#include <cstring>

namespace zomara {
namespace {

constexpr std::uint8_t report_format_version = 3;
constexpr std::uint8_t basic_format_version = 2;

constexpr std::uint8_t adaptive_flag = 1;
constexpr std::uint8_t breaker_known_flag = 2;
constexpr std::uint8_t breaker_open_flag = 4;
constexpr std::uint8_t movement_count_flag = 8;
constexpr std::uint8_t valid_sample_flag = 16;
constexpr std::uint8_t connected_flag = 32;
constexpr std::uint8_t all_flags = connected_flag | valid_sample_flag | adaptive_flag |
                                   breaker_known_flag | breaker_open_flag | movement_count_flag;

/// The wire layout: little-endian, IEEE 754, no padding.
struct [[gnu::packed]] PackedReport {
  std::uint8_t format_version;
  std::uint8_t flags;
  std::uint8_t alarms;
  std::uint32_t feeder;
  std::int64_t sample_ns;
  std::uint64_t boot_id;
  std::int64_t monotonic_ns;
  std::uint64_t table_version;
  std::uint32_t table_age_ms;
  std::uint32_t operation_count;
  float frequency_hz;
  float voltage_pu;
  float load_mw;
  float sampled_load_mw;
  std::uint16_t steady_ms;
  std::uint16_t movement_count;
  std::uint16_t load_age_ms;
  std::uint64_t open_breakers;
  Readiness readiness;
  std::uint64_t operable_breakers;
  std::uint64_t commanded_breakers;
};

static_assert(std::endian::native == std::endian::little);
static_assert(sizeof(PackedReport) == encoded_report_size);

}  // namespace

EncodedReport encode_report(const Report& report) {
  const BreakerState breaker = report.breaker.value_or(BreakerState{});
  const int flags = (report.is_adaptive ? adaptive_flag : 0) |
                    (report.breaker ? breaker_known_flag : 0) |
                    (breaker.is_open ? breaker_open_flag : 0) |
                    (report.movement_count ? movement_count_flag : 0) |
                    (report.protection.is_sample_valid ? valid_sample_flag : 0) |
                    (report.protection.is_connected ? connected_flag : 0);
  return std::bit_cast<EncodedReport>(PackedReport{
      .format_version = report_format_version,
      .flags = static_cast<std::uint8_t>(flags),
      .alarms = report.alarms,
      .feeder = to_index(report.feeder),
      .sample_ns = to_nanoseconds(report.sample_time),
      .boot_id = to_index(report.boot_id),
      .monotonic_ns = to_nanoseconds(report.monotonic_time),
      .table_version = to_index(report.table_version),
      .table_age_ms = report.table_age_ms,
      .operation_count = breaker.operation_count,
      .frequency_hz = report.frequency_hz,
      .voltage_pu = report.voltage_pu,
      .load_mw = report.load_mw,
      .sampled_load_mw = report.sampled_load_mw,
      .steady_ms = report.steady_ms,
      .movement_count = report.movement_count.value_or(0),
      .load_age_ms = report.load_age_ms,
      .open_breakers = report.protection.open_breakers,
      .readiness = report.protection.readiness,
      .operable_breakers = report.protection.operable_breakers,
      .commanded_breakers = report.protection.commanded_breakers,
  });
}

BasicEncodedReport encode_basic_report(const Report& report) {
  auto packed = std::bit_cast<PackedReport>(encode_report(report));
  packed.format_version = basic_format_version;
  packed.flags &= ~connected_flag;
  BasicEncodedReport bytes;
  std::memcpy(bytes.data(), &packed, bytes.size());
  return bytes;
}

std::optional<Report> decode_report(std::string_view bytes) {
  PackedReport packed{};
  const bool is_basic = bytes.size() == sizeof(BasicEncodedReport);
  if (!is_basic && bytes.size() != sizeof packed) {
    return std::nullopt;
  }
  std::memcpy(&packed, bytes.data(), bytes.size());
  packed.flags |= is_basic && packed.readiness == Readiness::connected ? connected_flag : 0;
  if (packed.format_version != (is_basic ? basic_format_version : report_format_version) ||
      (packed.flags & ~all_flags) != 0 || packed.readiness > Readiness::switched) {
    return std::nullopt;
  }
  Report report{
      .sample_time = to_grid_time(packed.sample_ns),
      .boot_id = BootId{packed.boot_id},
      .monotonic_time = to_monotonic_time(packed.monotonic_ns),
      .table_version = TableVersion{packed.table_version},
      .feeder = FeederId{packed.feeder},
      .table_age_ms = packed.table_age_ms,
      .frequency_hz = packed.frequency_hz,
      .voltage_pu = packed.voltage_pu,
      .load_mw = packed.load_mw,
      .sampled_load_mw = packed.sampled_load_mw,
      .steady_ms = packed.steady_ms,
      .is_adaptive = (packed.flags & adaptive_flag) != 0,
      .alarms = packed.alarms,
      .load_age_ms = packed.load_age_ms,
      .protection = {packed.open_breakers, packed.readiness,
                     (packed.flags & valid_sample_flag) != 0, packed.operable_breakers,
                     packed.commanded_breakers, (packed.flags & connected_flag) != 0},
  };
  if ((packed.flags & breaker_known_flag) != 0) {
    report.breaker = BreakerState{packed.operation_count, (packed.flags & breaker_open_flag) != 0};
  }
  if ((packed.flags & movement_count_flag) != 0) {
    report.movement_count = std::uint16_t{packed.movement_count};
  }
  return report;
}

}  // namespace zomara

#include "common/protocol/report_frame.hpp"

#include <array>
#include <cmath>
#include <map>

#include "common/protocol/delta_table.hpp"
#include "common/protocol/meter_reading.hpp"
#include "common/protocol/outbox.hpp"

namespace zomara {
namespace {

constexpr std::uint64_t frame_format_version = 1;

// The low bits that each value loses. Its step is then at most a sixteenth of a sensor's noise.
constexpr int frequency_shift = 4;
constexpr int voltage_shift = 8;
constexpr int load_shift = 10;
/// A table is dated by this time, which errs toward old.
constexpr int monotonic_shift = 20;

/// The sample clock is in nanoseconds since 1970, so this is the year 2116.
constexpr std::int64_t max_sample_index = (std::int64_t{1} << 62) / Duration(sample_period).count();

/// The columns of a report. The optional values are 1 higher, and 0 if absent.
struct ReportRow {
  std::int64_t feeder, sample_index, boot_id, clock_offset, table_version, table_age_ms;
  std::int64_t frequency, voltage, load, sampled_load_difference;
  std::int64_t breaker, movement_count, steady_ms, load_age_ms, flags;
  std::int64_t open_breakers, operable_breakers, commanded_breakers;
};

static_assert(encoded_report_size == 94, "A new field of Report needs a column in ReportRow");

/// One sample of one meter. Only the sample of a reading has a status and the later columns.
struct MeterRow {
  enum Status : std::int64_t { no_status, offline, online };

  std::int64_t unit, sample_index, status, mw, mvar;
  std::int64_t offset_mw, energy_mwh, has_energy, has_trip_command;
};

template <typename Row>
constexpr std::size_t column_count = sizeof(Row) / sizeof(std::int64_t);

template <typename Row>
void append_row(const Row& row, std::vector<std::int64_t>& cells) {
  const auto values = std::bit_cast<std::array<std::int64_t, column_count<Row>>>(row);
  cells.insert(cells.end(), values.begin(), values.end());
}

template <typename Row>
Row get_row(const std::vector<std::int64_t>& cells, std::size_t index) {
  std::array<std::int64_t, column_count<Row>> values{};
  std::copy_n(&cells[index * values.size()], values.size(), values.begin());
  return std::bit_cast<Row>(values);
}

/// Close values of one sign have close bit patterns.
std::int64_t pack_float(float value, int shift = 0) {
  const std::int64_t half_step = std::isfinite(value) ? (1 << shift) / 2 : 0;
  return (std::bit_cast<std::uint32_t>(value) + half_step) >> shift;
}

float unpack_float(std::uint64_t bits, int shift = 0) {
  return std::bit_cast<float>(static_cast<std::uint32_t>(bits << shift));
}

ReportRow pack_report(const Report& report) {
  const ProtectionStatus& status = report.protection;
  const std::int64_t sample_index = report.sample_time.time_since_epoch() / sample_period;
  const std::uint64_t offset_ns =
      static_cast<std::uint64_t>(to_nanoseconds(report.monotonic_time)) -
      to_nanoseconds(GridTime(sample_index * sample_period));
  const std::int64_t load = pack_float(report.load_mw, load_shift);
  return {.feeder = to_index(report.feeder),
          .sample_index = sample_index,
          .boot_id = static_cast<std::int64_t>(report.boot_id),
          .clock_offset = static_cast<std::int64_t>(offset_ns) >> monotonic_shift,
          .table_version = static_cast<std::int64_t>(report.table_version),
          .table_age_ms = report.table_age_ms,
          .frequency = pack_float(report.frequency_hz, frequency_shift),
          .voltage = pack_float(report.voltage_pu, voltage_shift),
          .load = load,
          .sampled_load_difference = pack_float(report.sampled_load_mw, load_shift) - load,
          .breaker = report.breaker ? 1 + 2 * std::int64_t{report.breaker->operation_count} +
                                          (report.breaker->is_open ? 1 : 0)
                                    : 0,
          .movement_count = report.movement_count ? 1 + *report.movement_count : 0,
          .steady_ms = report.steady_ms,
          .load_age_ms = report.load_age_ms,
          .flags = to_index(status.readiness) | (status.is_connected ? 8 : 0) |
                   (status.is_sample_valid ? 16 : 0) | (report.is_adaptive ? 32 : 0) |
                   report.alarms << 6,
          .open_breakers = static_cast<std::int64_t>(status.open_breakers),
          .operable_breakers = static_cast<std::int64_t>(status.operable_breakers),
          .commanded_breakers = static_cast<std::int64_t>(status.commanded_breakers)};
}

std::optional<Report> unpack_report(const ReportRow& row) {
  const auto readiness = static_cast<Readiness>(row.flags & 7);
  if (row.sample_index < 0 || row.sample_index > max_sample_index || row.flags >> 14 != 0 ||
      readiness > Readiness::switched) {
    return std::nullopt;
  }
  const GridTime time(row.sample_index * sample_period);
  const auto load = static_cast<std::uint64_t>(row.load);
  const auto breaker = static_cast<std::uint64_t>(row.breaker) - 1;
  return Report{
      .sample_time = time,
      .boot_id = static_cast<BootId>(row.boot_id),
      .monotonic_time = to_monotonic_time(static_cast<std::int64_t>(
          (static_cast<std::uint64_t>(row.clock_offset) << monotonic_shift) +
          to_nanoseconds(time))),
      .table_version = static_cast<TableVersion>(row.table_version),
      .feeder = static_cast<FeederId>(row.feeder),
      .table_age_ms = static_cast<std::uint32_t>(row.table_age_ms),
      .frequency_hz = unpack_float(row.frequency, frequency_shift),
      .voltage_pu = unpack_float(row.voltage, voltage_shift),
      .load_mw = unpack_float(load, load_shift),
      .sampled_load_mw = unpack_float(load + row.sampled_load_difference, load_shift),
      .breaker = row.breaker == 0 ? std::nullopt
                                  : std::optional(BreakerState{
                                        static_cast<std::uint32_t>(breaker / 2), breaker % 2 != 0}),
      .movement_count = row.movement_count == 0
                            ? std::nullopt
                            : std::optional(static_cast<std::uint16_t>(
                                  static_cast<std::uint64_t>(row.movement_count) - 1)),
      .steady_ms = static_cast<std::uint16_t>(row.steady_ms),
      .is_adaptive = (row.flags & 32) != 0,
      .alarms = static_cast<std::uint8_t>(row.flags >> 6),
      .load_age_ms = static_cast<std::uint16_t>(row.load_age_ms),
      .protection = {.open_breakers = static_cast<std::uint64_t>(row.open_breakers),
                     .readiness = readiness,
                     .is_sample_valid = (row.flags & 16) != 0,
                     .operable_breakers = static_cast<std::uint64_t>(row.operable_breakers),
                     .commanded_breakers = static_cast<std::uint64_t>(row.commanded_breakers),
                     .is_connected = (row.flags & 8) != 0}};
}

/// Consecutive readings repeat each other's samples, which the result has once.
std::vector<std::int64_t> pack_meter_readings(std::span<const SampledMessage> messages) {
  std::map<std::pair<std::uint32_t, std::int64_t>, MeterRow> rows;
  for (const auto& [sender, message] : messages) {
    const wire::MeterReading& reading = message->meter_reading();
    const int sample_count = std::min(reading.output_mw_size(), reading.output_mvar_size());
    for (int age = 0; age < sample_count && reading.sample_index() >= age; ++age) {
      const std::int64_t index = reading.sample_index() - age;
      const MeterRow row{sender.index, index, MeterRow::no_status,
                         pack_float(reading.output_mw(age)), pack_float(reading.output_mvar(age))};
      MeterRow& stored_row = rows.try_emplace({sender.index, index}, row).first->second;
      if (age == 0) {
        stored_row = row;
        stored_row.status = reading.is_online() ? MeterRow::online : MeterRow::offline;
        stored_row.offset_mw = pack_float(reading.offset_mw());
        stored_row.energy_mwh = pack_float(reading.energy_mwh());
        stored_row.has_energy = reading.has_energy_mwh() ? 1 : 0;
        stored_row.has_trip_command = reading.has_trip_command() ? 1 : 0;
      }
    }
  }
  std::vector<std::int64_t> cells;
  for (const auto& [key, row] : rows) {
    append_row(row, cells);
  }
  return cells;
}

void unpack_meter_readings(const std::vector<std::int64_t>& cells,
                           std::vector<SampledMessage>& messages) {
  for (std::size_t index = 0; index < cells.size() / column_count<MeterRow>; ++index) {
    const auto newest = get_row<MeterRow>(cells, index);
    if (newest.status == MeterRow::no_status || newest.sample_index < 0) {
      continue;
    }
    auto message = std::make_shared<wire::Message>();
    wire::MeterReading& reading = *message->mutable_meter_reading();
    reading.set_sample_index(newest.sample_index);
    reading.set_is_online(newest.status == MeterRow::online);
    reading.set_offset_mw(unpack_float(newest.offset_mw));
    reading.set_has_trip_command(newest.has_trip_command != 0);
    if (newest.has_energy != 0) {
      reading.set_energy_mwh(unpack_float(newest.energy_mwh));
    }
    for (int age = 0; age < meter_history_length && std::cmp_less_equal(age, index); ++age) {
      const auto row = get_row<MeterRow>(cells, index - age);
      if (row.unit != newest.unit || row.sample_index != newest.sample_index - age) {
        break;
      }
      reading.add_output_mw(unpack_float(row.mw));
      reading.add_output_mvar(unpack_float(row.mvar));
    }
    messages.push_back({to_node(static_cast<UnitId>(newest.unit)), std::move(message)});
  }
}

void write_statuses(std::span<const SampledMessage> messages, BitWriter& writer) {
  for (const auto& [sender, message] : messages) {
    if (message->has_relay_status()) {
      const wire::RelayStatus& status = message->relay_status();
      writer.write_bits(1, 1);
      writer.write_number(sender.index);
      writer.write_number(status.read_ns());
      writer.write_number(status.synced_mask());
      writer.write_number(status.open_mask());
      write_delta_table(std::vector<std::int64_t>(status.operation_counts().begin(),
                                                  status.operation_counts().end()),
                        1, writer);
    }
  }
  writer.write_bits(0, 1);
}

bool read_statuses(BitReader& reader, std::vector<SampledMessage>& messages) {
  while (reader.read_bits(1) != 0) {
    const auto feeder = static_cast<FeederId>(reader.read_number());
    auto message = std::make_shared<wire::Message>();
    wire::RelayStatus& status = *message->mutable_relay_status();
    status.set_read_ns(static_cast<std::int64_t>(reader.read_number()));
    status.set_synced_mask(reader.read_number());
    status.set_open_mask(reader.read_number());
    const auto counts = read_delta_table(1, reader);
    if (!counts) {
      return false;
    }
    for (const std::int64_t count : *counts) {
      status.add_operation_counts(static_cast<std::uint32_t>(count));
    }
    messages.push_back({to_node(feeder), std::move(message)});
  }
  return true;
}

}  // namespace

bool is_sampled(const wire::Message& message) {
  return message.has_meter_reading() ||
         (message.has_relay_status() && !message.relay_status().is_reopening());
}

std::optional<std::string> encode_report_frame(const ReportFrame& frame) {
  const std::vector<std::int64_t> meter_cells = pack_meter_readings(frame.messages);
  if (std::max(frame.reports.size(), meter_cells.size() / column_count<MeterRow>) >
      max_delta_row_count) {
    return std::nullopt;
  }
  std::vector<std::int64_t> report_cells;
  report_cells.reserve(frame.reports.size() * column_count<ReportRow>);
  for (const Report& report : frame.reports) {
    append_row(pack_report(report), report_cells);
  }
  BitWriter writer(max_message_size / 2);
  writer.write_bits(frame_format_version, 8);
  write_delta_table(report_cells, column_count<ReportRow>, writer);
  write_delta_table(meter_cells, column_count<MeterRow>, writer);
  write_statuses(frame.messages, writer);
  std::string bytes = std::move(writer).take_bytes();
  return bytes.size() <= max_message_size ? std::optional(std::move(bytes)) : std::nullopt;
}

std::optional<ReportFrame> decode_report_frame(std::string_view bytes) {
  BitReader reader(bytes);
  if (reader.read_bits(8) != frame_format_version) {
    return std::nullopt;
  }
  const auto report_cells = read_delta_table(column_count<ReportRow>, reader);
  const auto meter_cells = read_delta_table(column_count<MeterRow>, reader);
  ReportFrame frame;
  if (!report_cells || !meter_cells || !read_statuses(reader, frame.messages) ||
      !reader.is_at_end()) {
    return std::nullopt;
  }
  const std::size_t report_count = report_cells->size() / column_count<ReportRow>;
  frame.reports.reserve(report_count);
  for (std::size_t index = 0; index < report_count; ++index) {
    const std::optional<Report> report = unpack_report(get_row<ReportRow>(*report_cells, index));
    if (!report) {
      return std::nullopt;
    }
    frame.reports.push_back(*report);
  }
  unpack_meter_readings(*meter_cells, frame.messages);
  return frame;
}

}  // namespace zomara

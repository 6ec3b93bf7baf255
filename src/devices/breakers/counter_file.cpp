#include "devices/breakers/counter_file.hpp"

#include <fmt/format.h>

#include "common/core/grid.hpp"
#include "common/input/csv_table.hpp"

namespace zomara {
namespace {

constexpr int format_version = 1;
constexpr NumberRange count_range{0, 1e9};

std::vector<std::string_view> list_columns() {
  return {"format_version", "feeder_index", "movement_count", "baseline_counter", "baseline_count"};
}

/// Files of release 0.2.0 lack these.
std::vector<std::string_view> list_optional_columns() {
  return {"counter_id",       "is_opening_explained", "close_s",          "is_trip_coil_on",
          "is_close_coil_on", "is_unobserved",        "previous_counter", "previous_count"};
}

std::string format_baseline(const std::optional<CounterBaseline>& baseline) {
  return baseline ? fmt::format("{},{}", baseline->counter, baseline->operation_count) : ",";
}

std::optional<CounterBaseline> read_baseline(const CsvRow& row, std::string_view counter_column,
                                             std::string_view count_column) {
  if (!row.has_value(counter_column)) {
    return std::nullopt;
  }
  return CounterBaseline{static_cast<std::uint16_t>(row.get_integer(counter_column, {0, 65535})),
                         static_cast<std::uint32_t>(row.get_integer(count_column, count_range))};
}

}  // namespace

std::string format_counter_file(const CounterRecords& records) {
  std::string text = fmt::format("{},{}\n", fmt::join(list_columns(), ","),
                                 fmt::join(list_optional_columns(), ","));
  for (const auto& [feeder, record] : records) {
    text +=
        fmt::format("{},{},{},{},{},{},{:.3f},{},{},{}\n", format_version, to_index(feeder),
                    record.movement_count, format_baseline(record.baseline), record.counter_id,
                    record.is_opening_explained, to_seconds(record.close_time.time_since_epoch()),
                    fmt::join(record.is_coil_on, ","), record.is_unobserved,
                    format_baseline(record.previous_baseline));
  }
  return text;
}

CounterRecords parse_counter_file(std::string_view text, const std::string& file_name) {
  CounterRecords records;
  for (const CsvRow& row : parse_csv(text, file_name, list_columns(), list_optional_columns())) {
    row.get_integer("format_version", {format_version, format_version});
    CounterRecord& record =
        records[to_id<FeederId>(row.get_integer("feeder_index", {0, max_feeder_count}))];
    record.movement_count = row.get_integer("movement_count", count_range);
    record.baseline = read_baseline(row, "baseline_counter", "baseline_count");
    record.previous_baseline = read_baseline(row, "previous_counter", "previous_count");
    if (row.has_value("close_s")) {
      record.is_opening_explained = row.get_boolean("is_opening_explained");
      record.close_time = GridTime(from_seconds(row.get_number("close_s", {0, 9e9})));
      record.is_coil_on = {row.get_boolean("is_trip_coil_on"), row.get_boolean("is_close_coil_on")};
    }
    record.counter_id =
        row.has_value("counter_id") ? row.get_integer("counter_id", count_range) : 0;
    record.is_unobserved = row.has_value("is_unobserved") && row.get_boolean("is_unobserved");
  }
  return records;
}

}  // namespace zomara

#include "sim/record/record_reader.hpp"

#include <algorithm>
#include <limits>
#include <sstream>
#include <unordered_map>

#include <fmt/format.h>
#include <nlohmann/json.hpp>

#include "common/core/error.hpp"
#include "common/input/csv_table.hpp"
#include "common/input/files.hpp"
#include "sim/record/record_writer.hpp"

namespace zomara {
namespace {

constexpr std::size_t max_file_size = std::size_t{256} << 20;
constexpr NumberRange count_range{0, std::numeric_limits<int>::max()};

constexpr std::array operation_names = {to_string(BreakerOperation::open),
                                        to_string(BreakerOperation::close)};
constexpr std::array mode_names = {to_string(TripMode::adaptive), to_string(TripMode::fallback),
                                   to_string(TripMode::operator_command)};

/// `names` is indexed by `Enum`.
template <typename Enum, std::size_t Size>
Enum get_enum(const CsvRow& row, std::string_view column,
              const std::array<std::string_view, Size>& names) {
  const std::string& text = row.get_text(column);
  const auto name = std::ranges::find(names, to_lower_case(text));
  if (name == names.end()) {
    row.throw_error(
        fmt::format("{} must be one of {}, got \"{}\"", column, fmt::join(names, ", "), text));
  }
  return to_id<Enum>(name - names.begin());
}

std::optional<double> get_optional_number(const CsvRow& row, std::string_view column) {
  return row.has_value(column) ? std::optional(row.get_number(column)) : std::nullopt;
}

std::uint32_t get_count(const CsvRow& row, std::string_view column) {
  return row.get_integer(column, count_range);
}

std::optional<ReportedReason> get_reason(const CsvRow& row) {
  if (!row.has_value("rule")) {
    return std::nullopt;
  }
  return ReportedReason{
      row.get_text("rule"),           row.has_value("unit") ? row.get_text("unit") : "",
      row.get_number("bound_mw"),     get_count(row, "rank"),
      row.get_number("preceding_mw"), row.get_number("unavailable_mw")};
}

FrequencyRow get_frequency(const CsvRow& row) {
  return {row.get_number("time_s"),
          row.get_number("coi_hz"),
          row.get_number("min_hz"),
          row.get_number("max_hz"),
          get_optional_number(row, "capacity_mw").value_or(0),
          get_optional_number(row, "headroom_mw").value_or(0)};
}

class RecordReader {
 public:
  RecordReader(const std::filesystem::path& directory, const Grid& grid)
      : directory_(directory), grid_(grid) {
    for (std::size_t index = 0; index < grid.feeders.size(); ++index) {
      feeder_ids_.emplace(grid.feeders[index].name, to_id<FeederId>(index));
    }
  }

  RunRecord read_files() && {
    read_feeders();
    read_plant_files();
    read_islands();
    read_unit_commands();
    read_faults();
    read_tables();
    read_log();
    read_client();
    return std::move(record_);
  }

 private:
  std::vector<CsvRow> read_rows(std::string_view file_name,
                                const std::vector<std::string_view>& optional_columns = {}) const {
    const std::filesystem::path path = directory_ / file_name;
    std::vector<std::string_view> required_columns = list_record_columns(file_name);
    for (const std::string_view column : optional_columns) {
      std::erase(required_columns, column);
    }
    return parse_csv(read_file(path, max_file_size), path.string(), required_columns,
                     optional_columns);
  }

  FeederId get_feeder(const CsvRow& row, std::string_view column = "feeder") const {
    const auto entry = feeder_ids_.find(row.get_text(column));
    if (entry == feeder_ids_.end()) {
      row.throw_error(fmt::format("unknown {} \"{}\"", column, row.get_text(column)));
    }
    return entry->second;
  }

  void read_feeders() {
    const std::vector<CsvRow> rows = read_rows("feeders.csv");
    if (rows.size() != feeder_ids_.size()) {
      throw InputError("{}: the record has {} feeders, but its scenario has {}",
                       (directory_ / "feeders.csv").string(), rows.size(), feeder_ids_.size());
    }
    record_.fixed_stages.resize(rows.size());
    record_.initial_ranking.resize(rows.size());
    for (const CsvRow& row : rows) {
      record_.fixed_stages[to_index(get_feeder(row))] = {
          get_optional_number(row, "fallback_hz"),
          get_optional_number(row, "fallback_delay_s").value_or(0)};
      const int rank = row.get_integer("initial_rank", {1, static_cast<double>(rows.size())});
      record_.initial_ranking[rank - 1] = get_feeder(row);
    }
  }

  void read_plant_files() {
    for (const CsvRow& row : read_rows("frequency.csv", {"capacity_mw", "headroom_mw"})) {
      record_.frequency.push_back(get_frequency(row));
    }
    for (const CsvRow& row : read_rows("losses.csv")) {
      record_.losses.push_back(
          {row.get_number("time_s"), row.get_text("source"), row.get_number("mw")});
    }
    for (const CsvRow& row : read_rows("breakers.csv")) {
      record_.breakers.push_back(
          {.time_s = row.get_number("time_s"),
           .command_time_s = row.get_number("command_time_s"),
           .feeder = get_feeder(row),
           .operation = get_enum<BreakerOperation>(row, "operation", operation_names),
           .operation_count = get_count(row, "operation_count"),
           .mw = row.get_number("mw"),
           .mode = get_enum<TripMode>(row, "mode", mode_names),
           .table_version =
               TableVersion{row.has_value("table_version") ? get_count(row, "table_version") : 0}});
    }
    std::ranges::stable_sort(record_.frequency, {}, &FrequencyRow::time_s);
    std::ranges::stable_sort(record_.losses, {}, &LossRow::time_s);
    std::ranges::stable_sort(record_.breakers, {}, &BreakerRow::time_s);
  }

  void read_islands() {
    // The records of earlier releases lack these files.
    if (!exists(directory_ / "islands.csv")) {
      return;
    }
    std::map<std::pair<double, std::size_t>, IslandRow> islands;
    for (const CsvRow& row : read_rows("islands.csv")) {
      const IslandRow values{row.get_number("time_s"),
                             get_count(row, "island"),
                             {},
                             row.get_boolean("is_energized"),
                             row.get_number("import_mw"),
                             row.get_number("imbalance_mw")};
      const auto bus = find_by_name<BusId>(grid_.buses, row.get_text("substation"));
      if (!bus) {
        row.throw_error(fmt::format("unknown substation \"{}\"", row.get_text("substation")));
      }
      islands.try_emplace({values.time_s, values.island}, values)
          .first->second.buses.push_back(*bus);
    }
    for (auto& [key, island] : islands) {
      record_.islands.push_back(std::move(island));
    }
    for (const CsvRow& row : read_rows("island_frequency.csv")) {
      record_.island_frequency.push_back({get_count(row, "island"), get_frequency(row)});
    }
    std::ranges::stable_sort(record_.island_frequency, {},
                             [](const IslandFrequencyRow& row) { return row.frequency.time_s; });
  }

  void read_unit_commands() {
    // The records of earlier releases lack this file.
    if (!exists(directory_ / "unit_commands.csv")) {
      return;
    }
    for (const CsvRow& row : read_rows("unit_commands.csv")) {
      const auto unit = find_by_name<UnitId>(grid_.units, row.get_text("unit"));
      if (!unit) {
        row.throw_error(fmt::format("unknown unit \"{}\"", row.get_text("unit")));
      }
      record_.unit_commands.push_back({row.get_number("time_s"), *unit, row.get_boolean("is_trip"),
                                       row.get_number("offset_mw"), row.get_number("delivered_mw"),
                                       row.get_number("energy_mwh")});
    }
    std::ranges::stable_sort(record_.unit_commands, {}, &UnitCommandRow::time_s);
  }

  void read_faults() {
    for (const CsvRow& row : read_rows("faults.csv")) {
      const std::optional<NodeId> node = parse_node_id(row.get_text("node"));
      record_.faults.push_back(
          {.start_s = row.get_number("start_s"),
           .end_s = row.get_number("end_s", {.minimum = row.get_number("start_s")}),
           .node = node && node->role != Role::relay ? *node : to_node(get_feeder(row, "node")),
           .type = get_enum<FaultType>(row, "type", fault_type_names),
           .direction = row.has_value("direction")
                            ? get_enum<IsolationDirection>(row, "direction", direction_names)
                            : IsolationDirection::both});
    }
    std::ranges::stable_sort(record_.faults, {}, &FaultRow::start_s);
    for (const CsvRow& row : read_rows("sensor_faults.csv")) {
      record_.sensor_faults.push_back(
          {row.get_number("start_s"), row.get_number("end_s"), get_feeder(row)});
    }
  }

  void read_tables() {
    for (const CsvRow& row : read_rows("tables.csv")) {
      record_.tables.push_back({TableVersion{get_count(row, "version")},
                                row.get_number("measured_s"), row.get_number("committed_s")});
    }
    std::ranges::stable_sort(record_.tables, {}, &TableCommitRow::version);
    for (const CsvRow& row : read_rows("rankings.csv")) {
      record_.rankings[TableVersion{get_count(row, "version")}].push_back(
          {get_count(row, "rank"), get_feeder(row),
           get_enum<RankingState>(row, "state", ranking_state_names), row.get_number("mw"),
           row.get_number("continuity_price")});
    }
    for (auto& [version, rows] : record_.rankings) {
      std::ranges::stable_sort(rows, {}, &RankingRow::rank);
    }
  }

  void read_log() {
    for (const CsvRow& row : read_rows(
             "log.csv", {"rule", "unit", "bound_mw", "rank", "preceding_mw", "unavailable_mw"})) {
      record_.log.push_back({get_feeder(row), get_count(row, "operation_count"),
                             row.get_number("committed_s"), get_optional_number(row, "estimate_mw"),
                             get_reason(row)});
    }
  }

  std::vector<FeederId> list_feeders(const nlohmann::json& names) const {
    std::vector<FeederId> feeders;
    for (const std::string& name : names.get<std::vector<std::string>>()) {
      if (!feeder_ids_.contains(name)) {
        throw InputError("unknown feeder \"{}\"", name);
      }
      feeders.push_back(feeder_ids_.at(name));
    }
    return feeders;
  }

  void add_client_entry(const nlohmann::json& entry) {
    if (entry.at("type") != "view") {
      const nlohmann::json& accepted = entry.at("accepted");
      record_.commands.push_back(
          {entry.at("type"), entry.at("sent_s"), entry.at("received_s"),
           accepted.is_null() ? std::nullopt : std::optional(accepted.get<bool>()),
           entry.value("reason", "")});
      return;
    }
    ViewRow view{entry.at("sent_s"), entry.at("received_s"), entry.at("ok")};
    if (view.is_ok) {
      view.as_of_s = entry.at("as_of_s");
      view.open = list_feeders(entry.at("open"));
      view.unknown = list_feeders(entry.at("unknown"));
    }
    record_.views.push_back(std::move(view));
  }

  void read_client() {
    const std::filesystem::path path = directory_ / "client.jsonl";
    std::istringstream lines(read_file(path, max_file_size));
    std::string line;
    for (std::size_t line_number = 1; std::getline(lines, line); ++line_number) {
      try {
        add_client_entry(nlohmann::json::parse(line));
      } catch (const std::exception& error) {
        throw InputError("{} line {}: {}", path.string(), line_number, error.what());
      }
    }
  }

  const std::filesystem::path& directory_;
  const Grid& grid_;
  std::unordered_map<std::string, FeederId> feeder_ids_;
  RunRecord record_;
};

}  // namespace

RunRecord read_record(const std::filesystem::path& directory, const Grid& grid) {
  return RecordReader(directory, grid).read_files();
}

}  // namespace zomara

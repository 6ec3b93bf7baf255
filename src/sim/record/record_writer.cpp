#include "sim/record/record_writer.hpp"

#include <algorithm>
#include <array>
#include <fstream>

#include <fmt/format.h>
#include <nlohmann/json.hpp>

#include "common/core/error.hpp"
#include "common/input/csv_cell.hpp"
#include "common/input/files.hpp"

namespace zomara {
namespace {

/// Files of a record that the runners write themselves.
constexpr std::array<std::string_view, 3> runner_file_names = {"report.html", "run.json",
                                                               "nodes.log"};

std::string quote_cell(const std::string& text) {
  return text.find_first_of(",\"\r\n") == std::string::npos ? text : quote_csv_cell(text);
}

std::string format_optional(std::optional<double> value) {
  return value ? fmt::to_string(*value) : "";
}

/// Numbers keep every digit, so a verdict on the files equals a verdict on the `RunRecord`.
template <typename... Cells>
void append_row(std::string& text, const Cells&... cells) {
  (fmt::format_to(std::back_inserter(text), "{},", cells), ...);
  text.back() = '\n';
}

void append_frequency(std::string& text, const RunRecord& record, const Grid& /*grid*/) {
  for (const FrequencyRow& row : record.frequency) {
    append_row(text, row.time_s, row.coi_hz, row.min_hz, row.max_hz, row.capacity_mw,
               row.headroom_mw);
  }
}

void append_islands(std::string& text, const RunRecord& record, const Grid& grid) {
  for (const IslandRow& row : record.islands) {
    for (const BusId bus : row.buses) {
      append_row(text, row.time_s, row.island, quote_cell(grid[bus].name), row.is_energized,
                 row.import_mw, row.imbalance_mw);
    }
  }
}

void append_island_frequency(std::string& text, const RunRecord& record, const Grid& /*grid*/) {
  for (const auto& [island, row] : record.island_frequency) {
    append_row(text, row.time_s, island, row.coi_hz, row.min_hz, row.max_hz, row.capacity_mw,
               row.headroom_mw);
  }
}

void append_losses(std::string& text, const RunRecord& record, const Grid& /*grid*/) {
  for (const LossRow& row : record.losses) {
    append_row(text, row.time_s, quote_cell(row.source), row.mw);
  }
}

void append_breakers(std::string& text, const RunRecord& record, const Grid& grid) {
  for (const BreakerRow& row : record.breakers) {
    const auto version = to_index(row.table_version);
    append_row(text, row.time_s, row.command_time_s, quote_cell(grid[row.feeder].name),
               to_string(row.operation), row.operation_count, row.mw, to_string(row.mode),
               version == 0 ? "" : fmt::to_string(version));
  }
}

void append_unit_commands(std::string& text, const RunRecord& record, const Grid& grid) {
  for (const UnitCommandRow& row : record.unit_commands) {
    append_row(text, row.time_s, quote_cell(grid[row.unit].name), row.is_trip, row.offset_mw,
               row.delivered_mw, row.energy_mwh);
  }
}

void append_faults(std::string& text, const RunRecord& record, const Grid& grid) {
  for (const FaultRow& row : record.faults) {
    const std::string node =
        row.node.role == Role::relay ? grid.feeders.at(row.node.index).name : to_string(row.node);
    append_row(text, row.start_s, row.end_s, quote_cell(node), to_string(row.type),
               row.type == FaultType::isolate ? direction_names.at(to_index(row.direction)) : "");
  }
}

void append_sensor_faults(std::string& text, const RunRecord& record, const Grid& grid) {
  for (const SensorFaultRow& row : record.sensor_faults) {
    append_row(text, row.start_s, row.end_s, quote_cell(grid[row.feeder].name));
  }
}

void append_feeders(std::string& text, const RunRecord& record, const Grid& grid) {
  std::vector<std::size_t> initial_ranks(grid.feeders.size());
  for (std::size_t index = 0; index < record.initial_ranking.size(); ++index) {
    initial_ranks.at(to_index(record.initial_ranking[index])) = index + 1;
  }
  for (std::size_t index = 0; index < grid.feeders.size(); ++index) {
    const Feeder& feeder = grid.feeders[index];
    const FixedStageRow& stage = record.fixed_stages.at(index);
    append_row(text, quote_cell(feeder.name), quote_cell(grid[feeder.substation].name),
               feeder.is_sheddable, format_optional(stage.fallback_hz),
               stage.fallback_hz ? fmt::to_string(stage.fallback_delay_s) : "",
               initial_ranks[index]);
  }
}

void append_tables(std::string& text, const RunRecord& record, const Grid& /*grid*/) {
  for (const TableCommitRow& row : record.tables) {
    append_row(text, to_index(row.version), row.measured_s, row.committed_s);
  }
}

void append_rankings(std::string& text, const RunRecord& record, const Grid& grid) {
  for (const auto& [version, rows] : record.rankings) {
    for (const RankingRow& row : rows) {
      append_row(text, to_index(version), row.rank, quote_cell(grid[row.feeder].name),
                 ranking_state_names.at(to_index(row.state)), row.mw, row.continuity_price);
    }
  }
}

std::string format_reason_cells(const std::optional<ReportedReason>& reason) {
  return reason ? fmt::format("{},{},{},{},{},{}", reason->rule, quote_cell(reason->unit),
                              reason->bound_mw, reason->rank, reason->preceding_mw,
                              reason->unavailable_mw)
                : ",,,,,";
}

void append_log(std::string& text, const RunRecord& record, const Grid& grid) {
  for (const LogRow& row : record.log) {
    append_row(text, quote_cell(grid[row.feeder].name), row.operation_count, row.committed_s,
               format_optional(row.estimate_mw), format_reason_cells(row.reason));
  }
}

void append_traffic(std::string& text, const RunRecord& record, const Grid& grid) {
  for (const TrafficRow& row : record.traffic) {
    append_row(text, quote_cell(grid[row.substation].name),
               link_direction_names.at(to_index(row.direction)),
               traffic_kind_names.at(to_index(row.kind)), row.byte_count, row.dropped_byte_count,
               row.max_delay_s);
  }
}

nlohmann::ordered_json list_feeder_names(const std::vector<FeederId>& feeders, const Grid& grid) {
  auto names = nlohmann::ordered_json::array();
  for (const FeederId feeder : feeders) {
    names.push_back(grid[feeder].name);
  }
  return names;
}

void append_client(std::string& text, const RunRecord& record, const Grid& grid) {
  std::multimap<double, std::string> lines;
  for (const ViewRow& row : record.views) {
    nlohmann::ordered_json line = {{"type", "view"},
                                   {"sent_s", row.sent_s},
                                   {"received_s", row.received_s},
                                   {"ok", row.is_ok}};
    if (row.is_ok) {
      line["as_of_s"] = row.as_of_s;
      line["open"] = list_feeder_names(row.open, grid);
      line["unknown"] = list_feeder_names(row.unknown, grid);
    }
    lines.emplace(row.sent_s, line.dump());
  }
  for (const CommandRow& row : record.commands) {
    nlohmann::ordered_json line = {{"type", row.type},
                                   {"sent_s", row.sent_s},
                                   {"received_s", row.received_s},
                                   {"accepted", nullptr},
                                   {"reason", row.reason}};
    if (row.is_accepted) {
      line["accepted"] = *row.is_accepted;
    }
    lines.emplace(row.sent_s, line.dump());
  }
  for (const auto& [sent_s, line] : lines) {
    text.append(line).push_back('\n');
  }
}

struct RecordFile {
  std::string_view name;
  std::string_view header;
  void (*append_rows)(std::string& text, const RunRecord& record, const Grid& grid);
};

constexpr std::array<RecordFile, 14> record_files = {{
    {"frequency.csv", "time_s,coi_hz,min_hz,max_hz,capacity_mw,headroom_mw\n", append_frequency},
    {"losses.csv", "time_s,source,mw\n", append_losses},
    {"breakers.csv",
     "time_s,command_time_s,feeder,operation,operation_count,mw,mode,table_version\n",
     append_breakers},
    {"islands.csv", "time_s,island,substation,is_energized,import_mw,imbalance_mw\n",
     append_islands},
    {"island_frequency.csv", "time_s,island,coi_hz,min_hz,max_hz,capacity_mw,headroom_mw\n",
     append_island_frequency},
    {"unit_commands.csv", "time_s,unit,is_trip,offset_mw,delivered_mw,energy_mwh\n",
     append_unit_commands},
    {"faults.csv", "start_s,end_s,node,type,direction\n", append_faults},
    {"sensor_faults.csv", "start_s,end_s,feeder\n", append_sensor_faults},
    {"feeders.csv", "feeder,substation,sheddable,fallback_hz,fallback_delay_s,initial_rank\n",
     append_feeders},
    {"tables.csv", "version,measured_s,committed_s\n", append_tables},
    {"rankings.csv", "version,rank,feeder,state,mw,continuity_price\n", append_rankings},
    {"log.csv",
     "feeder,operation_count,committed_s,estimate_mw,rule,unit,bound_mw,rank,preceding_mw,"
     "unavailable_mw\n",
     append_log},
    {"traffic.csv", "substation,direction,kind,bytes,dropped_bytes,max_delay_s\n", append_traffic},
    {"client.jsonl", "", append_client},
}};

/// The first columns of frequency.csv identify a record directory.
bool contains_record(const std::filesystem::path& directory) {
  constexpr std::string_view expected_prefix = "time_s,coi_hz,min_hz,max_hz";
  std::ifstream file(directory / record_files.front().name);
  std::string prefix(expected_prefix.size(), '\0');
  file.read(prefix.data(), std::ssize(prefix));
  return prefix == expected_prefix;
}

[[noreturn]] void reject_file(const std::filesystem::path& path) {
  throw InputError("{} exists and is not part of a run record; choose another output directory",
                   path.string());
}

void reject_unrelated_files(const std::filesystem::path& directory) {
  for (const RecordFile& file : record_files) {
    if (exists(directory / file.name)) {
      reject_file(directory / file.name);
    }
  }
  for (const std::string_view name : runner_file_names) {
    if (exists(directory / name)) {
      reject_file(directory / name);
    }
  }
}

/// A scenario.toml that precedes the record, or that has been a run's input, is the user's file.
void write_scenario(const std::filesystem::path& directory, std::string_view text,
                    const std::filesystem::path& input_path) {
  const std::filesystem::path path = directory / scenario_file_name;
  const std::filesystem::path marker_path = directory / ".scenario-is-input";
  std::error_code ignored_error;
  if (!exists(path) || (contains_record(directory) && !exists(marker_path) &&
                        !equivalent(path, input_path, ignored_error))) {
    remove(marker_path);
    write_file(path, text);
  } else if (read_file(path) == text) {
    write_file(marker_path, "");
  } else {
    reject_file(path);
  }
}

}  // namespace

std::vector<std::string_view> list_record_columns(std::string_view file_name) {
  std::vector<std::string_view> columns;
  std::string_view header = std::ranges::find(record_files, file_name, &RecordFile::name)->header;
  while (!header.empty()) {
    columns.push_back(header.substr(0, header.find_first_of(",\n")));
    header.remove_prefix(columns.back().size() + 1);
  }
  return columns;
}

void prepare_record_directory(const std::filesystem::path& directory,
                              std::string_view scenario_text,
                              const std::filesystem::path& scenario_path) {
  std::error_code error;
  create_directories(directory, error);
  if (error) {
    throw InputError("cannot create the directory {}: {}", directory.string(), error.message());
  }
  if (!contains_record(directory)) {
    reject_unrelated_files(directory);
  }
  write_scenario(directory, scenario_text, scenario_path);
  // A run that fails must not leave an earlier run's rows to be read as its result.
  for (const RecordFile& file : record_files) {
    write_file(directory / file.name, file.header);
  }
  for (const std::string_view name : runner_file_names) {
    remove(directory / name);
  }
}

void write_record(const std::filesystem::path& directory, const RunRecord& record,
                  const Grid& grid) {
  for (const RecordFile& file : record_files) {
    std::string text(file.header);
    file.append_rows(text, record, grid);
    write_file(directory / file.name, text);
  }
}

}  // namespace zomara

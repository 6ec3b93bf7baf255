#include <fmt/format.h>

#include "common/core/time_format.hpp"
#include "common/input/csv_cell.hpp"
#include "coordinator/api/handlers.hpp"
#include "coordinator/api/incident_description.hpp"
#include "coordinator/api/json.hpp"
#include "coordinator/state/outage.hpp"

namespace zomara::api {
namespace {

std::string format_time_cell(GridTime time) { return time == GridTime() ? "" : format_utc(time); }

template <typename Number>
std::string format_number_cell(bool has_value, Number value) {
  return has_value ? fmt::to_string(value) : "";
}

std::string format_reason_cells(const std::optional<ReportedReason>& recorded_reason) {
  const ReportedReason reason = recorded_reason.value_or(ReportedReason());
  if (reason.rank == 0) {
    return reason.rule + ",,,,,";
  }
  return fmt::format("{},{},{},{},{},{}", reason.rule,
                     reason.unit.empty() ? "" : quote_spreadsheet_text(reason.unit),
                     round_value(reason.bound_mw), reason.rank, round_value(reason.preceding_mw),
                     round_value(reason.unavailable_mw));
}

/// Returns the columns feeder, substation, tariff, customers and operation_count.
std::string format_key_cells(const Grid& grid, const wire::LogRecord& record) {
  return fmt::format("{},{}", format_feeder_cells(grid, grid.feeders.at(record.feeder())),
                     record.operation_count());
}

}  // namespace

HttpResponse make_csv_response(const ApiRequest& request, std::string text, std::string_view name) {
  // Without a byte-order mark, Excel decodes a CSV file with the system's code page.
  if (request.get_choice("bom", {"true", "false"}) == "true") {
    text.insert(0, "\uFEFF");
  }
  return {.body = std::move(text),
          .content_type = "text/csv; charset=utf-8",
          .headers = {{"Content-Disposition", fmt::format(R"(attachment; filename="{}")", name)}}};
}

std::string format_feeder_cells(const Grid& grid, const Feeder& feeder) {
  return fmt::format("{},{},{},{}", quote_spreadsheet_text(feeder.name),
                     quote_spreadsheet_text(grid[feeder.substation].name),
                     quote_spreadsheet_text(feeder.tariff), feeder.customer_count);
}

HttpResponse get_log_csv(const ApiRequest& request) {
  const Grid& grid = request.grid;
  std::string text =
      "feeder,substation,tariff,customers,operation_count,opened_utc,committed_utc,cause,"
      "table_version,estimate_mw,load_mw,reporter,lost_fields,rule,unit,bound_mw,rank,preceding_mw,"
      "unavailable_mw,estimated_load_mw\r\n";
  const CommittedState& state = request.get_synchronized_state();
  for (const LogEntry& entry : state.log.get_entries()) {
    const wire::LogRecord& record = entry.record;
    const std::optional<double> estimated_mw = estimate_lost_load_mw(state, entry);
    const std::array cells = {
        format_key_cells(grid, record),
        format_time_cell(to_grid_time(record.opened_ns())),
        format_time_cell(entry.committed_time),
        std::string(get_cause_name(record.cause())),
        format_number_cell(record.has_table_version(), record.table_version()),
        format_number_cell(record.has_estimate_mw(), round_value(record.estimate_mw())),
        format_number_cell(record.has_load_mw(), round_value(record.load_mw())),
        quote_spreadsheet_text(grid.feeders.at(record.reporter()).name),
        fmt::format("{}", fmt::join(list_lost_fields(record), " ")),
        format_reason_cells(describe_reason(grid, record)),
        format_number_cell(estimated_mw.has_value(), estimated_mw.value_or(0))};
    text += fmt::format("{}\r\n", fmt::join(cells, ","));
  }
  return make_csv_response(request, std::move(text), "zomara-log.csv");
}

HttpResponse get_closings_csv(const ApiRequest& request) {
  const Grid& grid = request.grid;
  const CommittedState& state = request.get_synchronized_state();
  std::string text =
      "feeder,substation,tariff,customers,operation_count,opened_utc,closed_utc,committed_utc,"
      "outage_duration_s,cause,reporter\r\n";
  for (const auto& [record, committed_time, batch_number, updated_time] :
       state.closings.get_entries()) {
    const Outage outage = find_outage(state, record);
    const std::array cells = {
        format_key_cells(grid, record),
        format_time_cell(outage.opened_time),
        format_time_cell(outage.closed_time),
        format_time_cell(committed_time),
        format_number_cell(outage.is_timed(), round_value(outage.get_duration_s())),
        std::string(get_cause_name(record.closing().cause())),
        quote_spreadsheet_text(grid.feeders.at(record.reporter()).name)};
    text += fmt::format("{}\r\n", fmt::join(cells, ","));
  }
  return make_csv_response(request, std::move(text), "zomara-closings.csv");
}

}  // namespace zomara::api

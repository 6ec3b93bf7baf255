#include <fmt/format.h>

#include "common/core/time_format.hpp"
#include "common/input/csv_cell.hpp"
#include "coordinator/api/handlers.hpp"
#include "coordinator/api/incident_description.hpp"
#include "coordinator/api/json.hpp"

namespace zomara::api {
namespace {

/// Quotes `text`. A leading apostrophe keeps a spreadsheet from evaluating it as a formula.
std::string format_text_cell(std::string text) {
  const std::size_t first = text.find_first_not_of(' ');
  if (first != std::string::npos && text.find_first_of("=+-@\t\r\n") == first) {
    text.insert(0, 1, '\'');
  }
  return quote_csv_cell(text);
}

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
                     reason.unit.empty() ? "" : format_text_cell(reason.unit),
                     round_value(reason.bound_mw), reason.rank, round_value(reason.preceding_mw),
                     round_value(reason.unavailable_mw));
}

}  // namespace

HttpResponse get_log_csv(const ApiRequest& request) {
  const Grid& grid = request.grid;
  // Without a byte-order mark, Excel decodes a CSV file with the system's code page.
  std::string text = request.get_choice("bom", {"true", "false"}) == "true" ? "\uFEFF" : "";
  text +=
      "feeder,substation,tariff,customers,operation_count,opened_utc,committed_utc,cause,"
      "table_version,estimate_mw,load_mw,reporter,lost_fields,rule,unit,bound_mw,rank,preceding_mw,"
      "unavailable_mw\r\n";
  for (const auto& [record, committed_time, batch_number] :
       request.get_synchronized_state().log.get_entries()) {
    const Feeder& feeder = grid.feeders.at(record.feeder());
    const std::array cells = {
        format_text_cell(feeder.name),
        format_text_cell(grid[feeder.substation].name),
        format_text_cell(feeder.tariff),
        fmt::to_string(feeder.customer_count),
        fmt::to_string(record.operation_count()),
        format_time_cell(to_grid_time(record.opened_ns())),
        format_time_cell(committed_time),
        std::string(get_cause_name(record.cause())),
        format_number_cell(record.has_table_version(), record.table_version()),
        format_number_cell(record.has_estimate_mw(), round_value(record.estimate_mw())),
        format_number_cell(record.has_load_mw(), round_value(record.load_mw())),
        format_text_cell(grid.feeders.at(record.reporter()).name),
        fmt::format("{}", fmt::join(list_lost_fields(record), " ")),
        format_reason_cells(describe_reason(grid, record))};
    text += fmt::format("{}\r\n", fmt::join(cells, ","));
  }
  return {.body = std::move(text),
          .content_type = "text/csv; charset=utf-8",
          .headers = {{"Content-Disposition", R"(attachment; filename="zomara-log.csv")"}}};
}

}  // namespace zomara::api

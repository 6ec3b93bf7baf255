#include <algorithm>
#include <cmath>

#include <fmt/format.h>

#include "coordinator/reports/html.hpp"
#include "coordinator/reports/report.hpp"
#include "coordinator/reports/svg_chart.hpp"

namespace zomara {

namespace {

using html::Cells;
using html::escape_html;
using html::format_row;
using html::format_table;
using html::limit_colour;
using html::primary_colour;
using html::secondary_colour;

std::string format_mw(std::optional<double> mw) { return mw ? fmt::format("{:.2f}", *mw) : "-"; }

std::string format_promises(const std::vector<PromiseResult>& promises) {
  constexpr std::array state_names = {"held", "BROKEN", "cannot be judged"};
  std::string rows;
  for (const PromiseResult& promise : promises) {
    rows += format_row({promise.name, state_names.at(to_index(promise.state)), promise.detail},
                       "td", promise.state == PromiseState::broken);
  }
  return format_table({"Promise", "Verdict", "Detail"}, rows);
}

std::string format_frequency_chart(const IncidentReport& incident, const SystemOptions& options) {
  if (incident.trace.empty()) {
    return "<p>No samples were recorded.</p>";
  }
  std::vector<ChartSeries> series = {{"Lowest and highest substation", secondary_colour},
                                     {"", secondary_colour},
                                     {"System", primary_colour}};
  for (const FrequencyPoint& point : incident.trace) {
    series[0].points.emplace_back(point.time_s, point.min_hz);
    series[1].points.emplace_back(point.time_s, point.max_hz);
    series[2].points.emplace_back(point.time_s, point.mean_hz);
  }
  for (const double limit_hz : {options.minimum_hz, options.steady_minimum_hz}) {
    series.push_back(
        {limit_hz == options.minimum_hz ? "Minimum and recovery limits" : "",
         limit_colour,
         SeriesStyle::dashed_line,
         {{incident.trace.front().time_s, limit_hz}, {incident.trace.back().time_s, limit_hz}}});
  }
  return format_svg_chart(series, "Hz");
}

void append_step(ChartSeries& series, double time_s, double step_mw) {
  const double previous_mw = series.points.empty() ? 0 : series.points.back().second;
  series.points.emplace_back(time_s, previous_mw);
  series.points.emplace_back(time_s, previous_mw + step_mw);
}

std::string format_estimate_chart(const IncidentReport& incident) {
  ChartSeries lost{"Generation lost", limit_colour, SeriesStyle::dashed_line};
  ChartSeries shed{"Load shed", primary_colour, SeriesStyle::line, {{0, 0}}};
  ChartSeries estimates{"Each relay's estimate at its trip command", secondary_colour,
                        SeriesStyle::points};
  double end_s = 0.2;
  for (const ReportedLoss& loss : incident.losses) {
    append_step(lost, loss.time_s, loss.mw);
    end_s = std::max(end_s, loss.time_s);
  }
  for (const ReportedOpening& opening : incident.openings) {
    append_step(shed, opening.time_s, opening.load_mw.value_or(0));
    end_s = std::max(end_s, opening.time_s);
    if (opening.command_time_s && opening.estimate_mw) {
      estimates.points.emplace_back(*opening.command_time_s, *opening.estimate_mw);
    }
  }
  append_step(shed, 1.1 * end_s, 0);
  if (!incident.losses.empty()) {
    append_step(lost, 1.1 * end_s, 0);
  }
  return format_svg_chart({lost, shed, estimates}, "MW");
}

std::string format_tariffs(const IncidentReport& incident, const Grid& grid) {
  struct Totals {
    int feeder_count = 0;
    ShedTotal shed;
    std::int64_t customer_count = 0;
  };
  std::map<std::string, Totals> tariffs;
  for (const ReportedOpening& opening : incident.openings) {
    Totals& totals = tariffs[grid[opening.feeder].tariff];
    ++totals.feeder_count;
    totals.shed.add_opening(opening);
    totals.customer_count += grid[opening.feeder].customer_count;
  }
  std::string rows;
  for (const auto& [tariff, totals] : tariffs) {
    rows += format_row({tariff, std::to_string(totals.feeder_count), format_total_mw(totals.shed),
                        std::to_string(totals.customer_count)});
  }
  return format_table({"Tariff", "Feeders", "MW", "Customers"}, rows);
}

std::string format_skipped_relays(const IncidentReport& incident, const Grid& grid) {
  std::string rows;
  for (const auto& [id, rank] : incident.list_skipped_feeders()) {
    const auto fault = incident.known_faults.find(id);
    rows += format_row({std::to_string(rank), grid[id].name, grid[grid[id].substation].name,
                        fault != incident.known_faults.end() ? fault->second : "not known"});
  }
  return format_table({"Rank", "Feeder", "Substation", "Fault"}, rows);
}

std::string format_openings(const IncidentReport& incident, const Grid& grid) {
  std::map<const std::vector<ReportedRank>*, std::vector<std::size_t>> ranks_by_table;
  const auto format_rank = [&](const ReportedOpening& opening) -> std::string {
    const std::vector<ReportedRank>& ranking = incident.get_ranking(opening.table_version);
    const auto [entry, is_new] = ranks_by_table.try_emplace(&ranking, grid.feeders.size());
    for (std::size_t index = 0; is_new && index < ranking.size(); ++index) {
      entry->second[to_index(ranking[index].feeder)] = index + 1;
    }
    const std::size_t rank = entry->second[to_index(opening.feeder)];
    return rank == 0 ? "-" : std::to_string(rank);
  };
  std::string rows;
  for (const ReportedOpening& opening : incident.openings) {
    const Feeder& feeder = grid[opening.feeder];
    rows +=
        format_row({fmt::format("{}{:.3f}", opening.is_timed ? "" : "before ", opening.time_s),
                    format_rank(opening), feeder.name, grid[feeder.substation].name, feeder.tariff,
                    (opening.is_load_estimated ? "about " : "") + format_mw(opening.load_mw),
                    opening.cause, format_mw(opening.estimate_mw)});
  }
  return format_table(
      {"Seconds", "Rank", "Feeder", "Substation", "Tariff", "MW", "Cause", "Estimate, MW"}, rows);
}

std::string format_reasons(const IncidentReport& incident, const Grid& grid) {
  std::string rows;
  for (const ReportedOpening& opening : incident.openings) {
    const ReportedReason reason = opening.reason.value_or(ReportedReason{"not recorded"});
    Cells cells = {grid[opening.feeder].name, reason.rule};
    if (reason.rank != 0) {
      cells.insert(cells.end(),
                   {reason.unit.empty() ? "none" : reason.unit, format_mw(reason.bound_mw),
                    std::to_string(reason.rank), format_mw(reason.preceding_mw),
                    format_mw(reason.unavailable_mw), std::to_string(opening.table_version)});
    }
    rows += format_row(cells);
  }
  return "<p>A relay opens when its bound reaches the MW ranked before it, less the MW known not "
         "to "
         "open, plus half of its own load. The MW ranked before it omits feeders that were open in "
         "its table, while a later bound can include them.</p>" +
         format_table({"Feeder", "Rule", "Identified unit", "Bound, MW", "Rank",
                       "Ranked before, MW", "Not opening, MW", "Table version"},
                      rows);
}

std::string format_unit_actions(const IncidentReport& incident) {
  std::string rows;
  for (const ReportedUnitAction& entry : incident.unit_actions) {
    rows += format_row({entry.unit, std::string(unit_control_names.at(to_index(entry.action))),
                        format_mw(entry.commanded_mw), format_mw(entry.delivered_mw)});
  }
  return rows.empty()
             ? ""
             : fmt::format(
                   "<h3>Commands to units</h3><p>Batteries gave {:.2f} MW, which "
                   "the shed load omits.</p>{}\n",
                   incident.sum_battery_mw(),
                   format_table({"Unit", "Command", "Commanded, MW", "Delivered, MW"}, rows));
}

std::string format_nadir(const IncidentReport& incident) {
  if (incident.nadir_hz) {
    // The incident list shows three decimals of the API's four.
    return fmt::format("{:.3f} Hz", std::round(double{*incident.nadir_hz} * 1e4) / 1e4);
  }
  return incident.lowest_sample_hz ? fmt::format("not recorded; the lowest sample was {:.3f} Hz",
                                                 *incident.lowest_sample_hz)
                                   : "not recorded";
}

std::string format_incident(const IncidentReport& incident, const Grid& grid,
                            const SystemOptions& options) {
  std::string losses;
  for (const ReportedLoss& loss : incident.losses) {
    losses += fmt::format("{} lost {:.1f} MW. ", loss.source, loss.mw);
  }
  return fmt::format(
      "<h2>{}</h2>\n<p>{}{} feeders opened and shed {} MW.{} The nadir was {}.</p>\n{}"
      "<h3>Frequency</h3>{}\n<h3>Estimates and shed load</h3>{}\n<h3>Shed by tariff</h3>{}\n"
      "<h3>Relays that failed to act</h3>{}\n<h3>Sequence of openings</h3>{}\n"
      "<h3>Why each feeder opened</h3>{}\n<h3>Why the next rank stayed closed</h3><p>{}</p>\n",
      escape_html(incident.title), escape_html(losses), incident.openings.size(),
      format_total_mw(incident.sum_shed_load()),
      incident.unconfirmed_feeders.empty() ? "" : " The log may lack others.",
      format_nadir(incident), format_unit_actions(incident),
      format_frequency_chart(incident, options), format_estimate_chart(incident),
      format_tariffs(incident, grid), format_skipped_relays(incident, grid),
      format_openings(incident, grid), format_reasons(incident, grid),
      escape_html(incident.explain_next_rank(grid).value_or("No opening has a recorded bound.")));
}

}  // namespace

std::string format_html_report(const ReportDocument& report, const Grid& grid,
                               const SystemOptions& options) {
  std::string body = format_promises(report.promises) + '\n';
  for (const IncidentReport& incident : report.incidents) {
    body += format_incident(incident, grid, options);
  }
  return html::format_document(report.title, report.source, body);
}

}  // namespace zomara

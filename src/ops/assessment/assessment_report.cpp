#include <map>

#include <fmt/format.h>

#include "coordinator/reports/html.hpp"
#include "coordinator/reports/svg_chart.hpp"
#include "ops/assessment/assessment.hpp"
#include "relay/decision/fixed_stages.hpp"

namespace zomara {
namespace {

using html::escape_html;
using html::format_row;
using html::format_table;

/// Each dispatch plots its largest unit, and this many of its failures.
constexpr std::size_t max_failure_plot_count = 4;

std::string format_method(const SystemOptions& options) {
  return fmt::format(
      "<h2>Method</h2><p>Each contingency is simulated for 10 s on the AC network, with 16 draws "
      "of "
      "the data that a utility does not know exactly. Armed batteries go first. The cheapest "
      "feeders that match each "
      "island's deficit open 250 ms after it. A contingency passes if they are within 10% of the "
      "deficit, and in every draw the machines stay in step and each live substation stays "
      "between {:g} and {:g} Hz. No relay fails, and no later round or fixed stage helps. The "
      "verdict is on the trips of single units.</p>",
      options.minimum_hz, options.maximum_hz);
}

std::string format_stages(const Grid& grid, const SystemOptions& options) {
  struct Totals {
    int feeder_count = 0;
    double peak_mw = 0;
    long customer_count = 0;
  };
  std::map<std::pair<double, double>, Totals> stages;
  const std::vector<std::optional<FixedStage>> assigned = assign_fixed_stages(grid, options);
  double peak_mw = 0;
  for (std::size_t index = 0; index < assigned.size(); ++index) {
    peak_mw += grid.feeders[index].peak_mw;
    if (const std::optional<FixedStage>& stage = assigned[index]) {
      Totals& totals = stages[{-stage->threshold_hz, stage->delay_s}];
      ++totals.feeder_count;
      totals.peak_mw += grid.feeders[index].peak_mw;
      totals.customer_count += grid.feeders[index].customer_count;
    }
  }
  std::string rows;
  double sum_mw = 0;
  for (const auto& [key, totals] : stages) {
    sum_mw += totals.peak_mw;
    rows += format_row({fmt::format("{:.2f}", -key.first), fmt::format("{:.2f}", key.second),
                        std::to_string(totals.feeder_count), fmt::format("{:.1f}", totals.peak_mw),
                        fmt::format("{:.1f}", 100 * sum_mw / peak_mw),
                        std::to_string(totals.customer_count)});
  }
  return "<h2>Fixed stages</h2><p>They act if a relay has no fresh table, and as a backstop.</p>" +
         format_table({"At the latest, Hz", "Delay s", "Feeders", "Peak MW", "Cumulative % of load",
                       "Customers"},
                      rows);
}

std::string format_contingency(const Grid& grid, const Coverage& row) {
  const auto format_hz = [&](double ContingencyOutcome::*member) {
    return row.outcome ? fmt::format("{:.2f}", *row.outcome.*member) : "-";
  };
  return format_row(
      {describe_contingency(grid, row.contingency), fmt::format("{:.1f}", row.cut.deficit_mw),
       fmt::format("{:.1f}", row.cut.shed_mw),
       std::to_string(row.cut.customer_count + row.cut.dark_customer_count),
       format_hz(&ContingencyOutcome::nadir_hz), format_hz(&ContingencyOutcome::peak_hz),
       row.is_covered() ? "pass" : "FAIL: " + row.describe_failure()},
      "td", !row.is_covered());
}

std::string format_plot(const Grid& grid, const SystemOptions& options, const Coverage& row) {
  if (!row.outcome || row.outcome->envelope.min_hz.empty()) {
    return "";
  }
  const FrequencyEnvelope& envelope = row.outcome->envelope;
  std::vector<ChartSeries> series = {{"Lowest and highest substation", html::primary_colour},
                                     {"", html::primary_colour}};
  double time_s = 0;
  for (std::size_t index = 0; index < envelope.min_hz.size(); ++index) {
    time_s = static_cast<double>(index) * envelope_period_s;
    series[0].points.emplace_back(time_s, envelope.min_hz[index]);
    series[1].points.emplace_back(time_s, envelope.max_hz[index]);
  }
  for (const double limit_hz : {options.minimum_hz, options.maximum_hz}) {
    series.push_back({limit_hz == options.minimum_hz ? "Limits" : "",
                      html::limit_colour,
                      SeriesStyle::dashed_line,
                      {{0, limit_hz}, {time_s, limit_hz}}});
  }
  return fmt::format("<h3>Loss of {}</h3>{}",
                     escape_html(describe_contingency(grid, row.contingency)),
                     format_svg_chart(series, "Hz"));
}

std::string format_dispatch(const Grid& grid, const SystemOptions& options,
                            const DispatchAssessment& dispatch) {
  std::vector<Coverage> contingencies(dispatch.units.begin(), dispatch.units.end());
  std::ranges::copy(dispatch.stations_and_lines, std::back_inserter(contingencies));
  std::string rows;
  std::string plots;
  std::size_t failure_count = 0;
  for (const Coverage& row : contingencies) {
    if (rows.empty() || (!row.is_covered() && ++failure_count <= max_failure_plot_count)) {
      plots += format_plot(grid, options, row);
    }
    rows += format_contingency(grid, row);
  }
  return fmt::format("<h2>Dispatch {}</h2>{}{}", escape_html(dispatch.name),
                     format_table({"Loss of", "Deficit MW", "Shed MW", "Customers off", "Nadir Hz",
                                   "Peak Hz", "Result"},
                                  rows),
                     plots);
}

}  // namespace

std::string format_assessment(const Grid& grid, const SystemOptions& options,
                              const std::string& grid_name, const Assessment& assessment) {
  const auto format_verdict = [](const std::string& subject, std::size_t failure_count) {
    return format_row(
        {subject, failure_count == 0 ? "pass" : "FAIL", std::to_string(failure_count)}, "td",
        failure_count > 0);
  };
  std::string body =
      format_table({"Contingencies", "Result", "Failures"},
                   format_verdict("Trips of single units", assessment.uncovered_unit_count) +
                       format_verdict("Whole stations, and lines that split the grid",
                                      assessment.uncovered_other_count)) +
      format_method(options);
  for (const DispatchAssessment& dispatch : assessment.dispatches) {
    body += format_dispatch(grid, options, dispatch);
  }
  return html::format_document(
      "Load-shedding assessment of " + grid_name,
      fmt::format("{} substations, {} units and {} feeders at {:g} Hz", grid.buses.size(),
                  grid.units.size(), grid.feeders.size(), options.nominal_hz),
      body + format_stages(grid, options));
}

}  // namespace zomara

#include "coordinator/api/coverage_handlers.hpp"

#include <array>

#include "common/core/error.hpp"
#include "coordinator/api/request_body.hpp"
#include "coordinator/tables/line_status.hpp"

namespace zomara::api {
namespace {

/// Indexed by `CoverageState`.
constexpr std::array<std::string_view, 3> state_names = {"unknown", "covered", "not_covered"};

constexpr std::string_view split_message = "The grid is split, so no trip can be simulated.";

Json encode_result(const Coverage& coverage) {
  const PlannedCut& cut = coverage.cut;
  const ContingencyOutcome* outcome = coverage.outcome.get();
  return {{"last_rank", cut.get_last_rank()},
          {"feeder_count", cut.rank_indexes.size()},
          {"shed_mw", round_value(cut.shed_mw)},
          {"battery_mw", round_value(cut.battery_mw)},
          {"customer_count", cut.customer_count},
          {"nadir_hz", coverage.nadir_hz ? Json(round_value(*coverage.nadir_hz)) : Json()},
          {"peak_hz", outcome != nullptr ? Json(round_value(outcome->peak_hz)) : Json()},
          {"state", state_names.at(to_index(coverage.state))},
          {"reason", encode_if(coverage.is_uncovered(), coverage.describe_failure())}};
}

Json encode_contingency(const Grid& grid, const Coverage& coverage) {
  Json row = encode_result(coverage);
  row["name"] = describe_contingency(grid, coverage.contingency);
  row["units"] = encode_array(coverage.contingency.units, [&](UnitId id) { return grid[id].name; });
  row["lines"] = encode_array(coverage.contingency.lines,
                              [&](std::uint32_t line) { return grid.lines[line].name; });
  row["deficit_mw"] = round_value(coverage.cut.deficit_mw);
  row["surplus_mw"] = round_value(coverage.cut.surplus_mw);
  row["dark_customer_count"] = coverage.cut.dark_customer_count;
  return row;
}

CoverageInputs get_live_inputs(const ApiRequest& request) {
  request.get_synchronized_state();
  std::optional<CoverageInputs> inputs = request.coordinator.find_coverage_inputs(request.now);
  if (!inputs) {
    throw ApiError(
        503, "no_table",
        "No table is current, so relays use their fixed stages and coverage is unknown.");
  }
  return std::move(*inputs);
}

CoverageInputs get_dispatch_inputs(const Grid& grid, const std::string& name) {
  const auto index = find_by_name<std::size_t>(grid.dispatches, name);
  if (!index) {
    throw InputError("dispatch must be a name from dispatch.csv, got \"{}\"", name);
  }
  return make_coverage_inputs(grid, grid.dispatches[*index]);
}

Contingency parse_contingency(const Grid& grid, RequestBody& body) {
  Contingency contingency{.lines = body.take_lines("lines", grid).value_or(LineIndexes())};
  for (const std::uint32_t unit : body.take_units("units", grid).value_or(LineIndexes())) {
    contingency.units.push_back(UnitId{unit});
  }
  if (contingency == Contingency()) {
    throw InputError("units or lines must name at least one unit or line");
  }
  return contingency;
}

void check_in_service(const Grid& grid, const CoverageInputs& inputs,
                      const Contingency& contingency) {
  if (inputs.is_split) {
    throw ApiError(409, "grid_split", std::string(split_message));
  }
  for (const UnitId unit : contingency.units) {
    if (!inputs.grid_state.output_mw[to_index(unit)]) {
      throw InputError("units must be online, and {} is not", grid[unit].name);
    }
  }
  for (const std::uint32_t line : contingency.lines) {
    if (std::ranges::binary_search(inputs.grid_state.open_lines, line)) {
      throw InputError("lines must be in service, and {} is not", grid.lines[line].name);
    }
  }
}

Json run_what_if(const Grid& grid, const SystemOptions& options, const CoverageInputs& inputs,
                 const Contingency& contingency) {
  const Coverage coverage = assess_contingency(grid, options, inputs, contingency);
  Json result = encode_contingency(grid, coverage);
  result["feeders"] = encode_array(coverage.cut.rank_indexes, [&](std::uint32_t index) {
    return grid[inputs.ranking[index].feeder].name;
  });
  const FrequencyEnvelope envelope =
      coverage.outcome ? coverage.outcome->envelope : FrequencyEnvelope();
  result["period_s"] = envelope_period_s;
  result["min_hz"] = encode_array(envelope.min_hz, round_value);
  result["max_hz"] = encode_array(envelope.max_hz, round_value);
  return result;
}

}  // namespace

Json encode_coverage(const Grid& grid, const std::vector<UnitCoverage>& coverage) {
  return encode_array(coverage, [&](const UnitCoverage& unit) {
    Json row = encode_result(unit);
    row["unit"] = grid[unit.unit].name;
    row["output_mw"] = round_value(unit.output_mw);
    row["is_covered"] = unit.is_covered();
    return row;
  });
}

HttpResponse get_coverage(const ApiRequest& request) {
  const Coordinator& coordinator = request.coordinator;
  const CoverageInputs inputs = get_live_inputs(request);
  const std::vector<Coverage> rows =
      coordinator.get_coverage_monitor().list_stations_and_lines(request.now.grid, inputs);
  return make_json_response(
      {{"measured_s",
        encode_time(coordinator.get_state().tables.rows.back().header().measured_ns())},
       {"disarmed_reason",
        encode_optional(coordinator.get_frequency_monitor().describe_nominal_mismatch())},
       {"unknown_reason", encode_if(inputs.is_split, split_message)},
       {"items", encode_coverage(request.grid, request.get_summary().coverage)},
       {"contingencies", encode_array(rows, [&](const Coverage& row) {
          return encode_contingency(request.grid, row);
        })}});
}

SlowRead prepare_what_if(const ApiRequest& request) {
  constexpr std::size_t max_name_size = 200;
  const Grid& grid = request.grid;
  RequestBody body(request);
  Contingency contingency = parse_contingency(grid, body);
  const std::optional<std::string> dispatch = body.take_text("dispatch", max_name_size);
  body.reject_unknown_keys();
  CoverageInputs inputs =
      dispatch ? get_dispatch_inputs(grid, *dispatch) : get_live_inputs(request);
  check_in_service(grid, inputs, contingency);
  return [&grid, options = request.coordinator.get_config().options, inputs = std::move(inputs),
          contingency = std::move(contingency)] {
    return make_json_response(run_what_if(grid, options, inputs, contingency));
  };
}

}  // namespace zomara::api

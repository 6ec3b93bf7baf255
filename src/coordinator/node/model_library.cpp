#include "coordinator/node/model_library.hpp"

#include <algorithm>
#include <map>

#include "coordinator/tables/line_status.hpp"
#include "coordinator/tables/stored_inertia.hpp"
#include "coordinator/tables/unit_tracker.hpp"
#include "model/signatures/response_model.hpp"

namespace zomara {
namespace {

constexpr std::size_t max_set_count = 3;

/// Response models hold while less than this share of the generation, or of the load, has moved.
constexpr double max_moved_share = 0.1;

/// A change of loading must last this long, so that an incident and its telemetry cause one job.
constexpr Duration loading_delay = 4s;

/// The composition of the load follows the time of day, so a trip shows it only for this long.
constexpr Duration max_load_estimate_age = 2h;

/// False in a table that precedes every report.
bool has_load(const ModelInputs& inputs) {
  return std::ranges::any_of(inputs.bus_load_mw, [](double mw) { return mw != 0; });
}

void add_trip_estimates(const stored::Inertia& inertia, GridTime time, ModelInputs& inputs) {
  inputs.inertia_factor = inertia.factor();
  inputs.inertia_relative_sigma = inertia.relative_sigma();
  const bool is_load_current = time - to_grid_time(inertia.onset_ns()) <= max_load_estimate_age;
  for (const CommonParameter parameter : common_parameters) {
    const auto entry = std::ranges::find(inertia.parameters(), to_index(parameter),
                                         &stored::Inertia::Parameter::id);
    if (entry != inertia.parameters().end() && (is_load_current || !is_load_parameter(parameter))) {
      inputs.parameters[parameter] = {entry->value(), entry->sigma()};
    }
  }
}

/// Returns the load of the measured, closed feeders over their peak load, or 0 if there are none.
double compute_load_ratio(const Grid& grid, const stored::TableRows& table) {
  double load_mw = 0;
  double peak_mw = 0;
  for (int feeder = 0; feeder < table.rows_size(); ++feeder) {
    if (const FeederRow row = decode_row(table.rows(feeder)); row.load_mw > 0) {
      load_mw += row.load_mw;
      peak_mw += grid.feeders[feeder].peak_mw;
    }
  }
  return peak_mw > 0 ? load_mw / peak_mw : 0;
}

}  // namespace

bool has_similar_loading(const ModelInputs& left, const ModelInputs& right) {
  double load_mw = 0;
  double moved_load_mw = 0;
  for (std::size_t bus = 0; bus < left.bus_load_mw.size(); ++bus) {
    load_mw += std::abs(left.bus_load_mw[bus]);
    moved_load_mw += std::abs(left.bus_load_mw[bus] - right.bus_load_mw[bus]);
  }
  double moved_output_mw = 0;
  for (std::size_t unit = 0; unit < left.output_mw.size(); ++unit) {
    moved_output_mw +=
        std::abs(left.output_mw[unit].value_or(0) - right.output_mw[unit].value_or(0));
  }
  return std::max(moved_load_mw, moved_output_mw) <= max_moved_share * load_mw;
}

bool has_same_plant(const ModelInputs& left, const ModelInputs& right) {
  constexpr auto is_online = &std::optional<double>::has_value;
  return std::ranges::equal(left.output_mw, right.output_mw, {}, is_online, is_online) &&
         left.open_lines == right.open_lines && left.inertia_factor == right.inertia_factor &&
         left.inertia_relative_sigma == right.inertia_relative_sigma &&
         left.parameters == right.parameters && has_load(left) == has_load(right);
}

std::shared_ptr<const ModelSet> run_model_job(const Grid& grid, const SystemOptions& options,
                                              const ModelJob& job, std::size_t thread_count) {
  auto set = std::make_shared<ModelSet>();
  const std::vector<std::string> contents = build_response_models(grid, options, job, thread_count);
  // Buses with the same content share its chunks.
  std::map<std::string_view, ChunkedModel> models;
  for (const std::string& content : contents) {
    set->models.push_back(models.try_emplace(content, content).first->second);
  }
  // Every bus with a feeder has the same sources.
  const std::optional<wire::GridModel> model = parse_grid_model(models.rbegin()->first);
  set->has_power_flow = model && !model->incident_sources().empty();
  // The real grid is running, so the lines that prevent a power flow are probably in service.
  if (!set->has_power_flow && !job.open_lines.empty()) {
    ModelJob intact_job = job;
    intact_job.open_lines.clear();
    return run_model_job(grid, options, intact_job, thread_count);
  }
  return set;
}

ModelInputs read_model_inputs(const Grid& grid, const CommittedState& state) {
  const stored::TableRows& table = state.tables.rows.back();
  ModelInputs inputs{.bus_load_mw = std::vector<double>(grid.buses.size()),
                     .open_lines = omit_disconnecting_lines(
                         grid, list_out_of_service_lines(grid, state.settings))};
  if (state.inertia) {
    add_trip_estimates(get_inertia_or_prior(grid, state.inertia),
                       to_grid_time(table.header().planned_ns()), inputs);
  }
  const UnitState units = read_unit_state(table);
  for (std::size_t unit = 0; unit < units.output_mw.size(); ++unit) {
    inputs.output_mw.push_back(units.is_online(unit) ? std::optional(units.output_mw[unit])
                                                     : std::nullopt);
  }
  inputs.output_mw.resize(grid.units.size());
  // The first tables precede the reports of many relays, whose load is connected all the same.
  const double load_ratio = compute_load_ratio(grid, table);
  for (int feeder = 0; feeder < table.rows_size(); ++feeder) {
    const FeederRow row = decode_row(table.rows(feeder));
    inputs.bus_load_mw[to_index(grid.feeders[feeder].bus)] +=
        row.is_estimated && row.load_mw == 0 ? load_ratio * grid.feeders[feeder].peak_mw
                                             : row.load_mw;
  }
  return inputs;
}

void ModelLibrary::follow_inputs(GridTime planned_time, ModelInputs inputs,
                                 std::vector<ModelJob>& jobs) {
  const bool is_same_plant = inputs_ && has_same_plant(*inputs_, inputs);
  if (is_same_plant && has_similar_loading(*inputs_, inputs)) {
    similar_time_ = planned_time;
  } else if (!is_job_running_ && (!is_same_plant || planned_time - similar_time_ > loading_delay)) {
    jobs.push_back(inputs);
    inputs_ = std::move(inputs);
    similar_time_ = planned_time;
    is_job_running_ = true;
  }
}

void ModelLibrary::add_models(std::shared_ptr<const ModelSet> models) {
  is_job_running_ = false;
  has_failed_ = !models->has_power_flow && inputs_ && has_load(*inputs_);
  if (!models->has_power_flow && !sets_.empty() && sets_.front()->has_power_flow) {
    return;
  }
  sets_.push_front(std::move(models));
  sets_.resize(std::min(sets_.size(), max_set_count));
}

void ModelLibrary::answer_request(NodeId requester, const wire::ModelRequest& request,
                                  Outbox& outbox) const {
  for (const auto& set : sets_) {
    const auto model = std::ranges::find(set->models, request.hash(), &ChunkedModel::get_hash);
    if (model != set->models.end()) {
      return model->answer_request(requester, request, outbox);
    }
  }
}

}  // namespace zomara

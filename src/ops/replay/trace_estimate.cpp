#include "ops/replay/trace_estimate.hpp"

#include "common/core/error.hpp"
#include "common/input/csv_table.hpp"
#include "common/input/files.hpp"
#include "ops/replay/steady_table.hpp"
#include "relay/decision/shed_policy.hpp"
#include "relay/estimation/deficit_estimator.hpp"

namespace zomara {

UnitList load_unit_list(const std::filesystem::path& path) {
  constexpr NumberRange positive{1e-3, 1e9};
  UnitList list;
  for (const CsvRow& row :
       parse_csv(read_file(path), path.string(), {"unit", "output_mw", "kinetic_energy_mw_s"})) {
    list.output_mw.push_back(row.get_number("output_mw", positive));
    // With no headroom the governors are unused, so any real response lowers the estimate.
    list.units.push_back({.name = row.get_text("unit"),
                          .max_mw = list.output_mw.back(),
                          .rating_mva = 1,
                          .inertia_h_s = row.get_number("kinetic_energy_mw_s", positive),
                          .droop_pu = 1});
  }
  if (list.units.empty() || list.units.size() > max_unit_count) {
    throw InputError("{}: the file lists {} units, expected 1 to {}", path.string(),
                     list.units.size(), max_unit_count);
  }
  return list;
}

std::vector<TraceEstimate> estimate_trace(const Recording& recording, const UnitList& units,
                                          const SystemOptions& options) {
  constexpr double tail_probability = 1e-3;
  GridTime time(1h);
  wire::TableHeader header = make_steady_header(units.units, units.output_mw, time);
  SystemOptions model_options = options;
  model_options.use_line_data = false;
  const Grid grid{.buses = {Bus{}}, .units = units.units};
  DeficitEstimator estimator(options);
  estimator.set_model(parse_response_model(
      build_response_models(grid, header.online_units(), model_options).front()));

  std::vector<TraceEstimate> estimates;
  for (const RecordedSample& sample : prepend_steady_history(recording)) {
    time += sample_period;
    header = make_steady_header(units.units, units.output_mw, time);
    estimator.set_table(header);
    estimator.handle_sample({time, sample.frequency_hz, sample.voltage_pu});
    const DeficitEstimate* estimate = estimator.get_estimate();
    if (estimate != nullptr && estimate->is_loss_confirmed) {
      const Mixture& total = estimate->total_mw;
      estimates.push_back({sample.time_s, total.get_quantile_mw(tail_probability),
                           total.get_quantile_mw(0.5), total.get_quantile_mw(1 - tail_probability),
                           ShedPolicy(*estimate, header, time).get_top_up_mw()});
    }
  }
  return estimates;
}

}  // namespace zomara

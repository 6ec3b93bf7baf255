// Measures how often the truth lies outside the estimator's 0.001 and 0.999 quantiles.

#include <atomic>
#include <thread>

#include <fmt/core.h>
#include <CLI/CLI.hpp>

#include "relay/estimation/calibration_trial.hpp"
#include "scenario_trial.hpp"
#include "sim/sweep/generator.hpp"

namespace zomara {
namespace {

struct Arguments {
  PlantSettings plant;
  SystemOptions options;
  std::vector<std::string> kinds{trial_kind_names.begin(), trial_kind_names.end()};
  std::string profile;  ///< If set, it replaces `kinds`.
  std::size_t trial_count = 100;
  unsigned job_count = std::max(std::thread::hardware_concurrency(), 1U);
  bool prints_trace = false;
  bool prints_failures = false;
};

void print_estimate(double time_s, std::size_t index, const DeficitEstimate& estimate,
                    const TrialResult& truth) {
  const auto format_bounds = [](const Mixture& posterior) {
    constexpr double tail = TrialResult::tail_probability;
    return fmt::format("{:.1f} {:.1f} {:.1f}", posterior.get_quantile_mw(tail),
                       posterior.get_quantile_mw(0.5), posterior.get_quantile_mw(1 - tail));
  };
  fmt::print("{:.3f} relay {} confirmed {:d} losses {} total {:.1f} in {} missing {:.1f} in {}\n",
             time_s, index, estimate.is_loss_confirmed, estimate.loss_count, truth.lost_mw,
             format_bounds(estimate.total_mw), truth.lost_mw - truth.shed_mw,
             format_bounds(estimate.missing_mw));
}

std::vector<TrialResult> run_trials(
    const std::function<TrialDraw(const PlantSettings&)>& draw_trial, const Arguments& arguments) {
  std::vector<TrialResult> results(arguments.trial_count);
  std::atomic<std::size_t> next_index = 0;
  const auto run_worker = [&] {
    for (std::size_t index = next_index++; index < results.size(); index = next_index++) {
      PlantSettings plant = arguments.plant;
      plant.seed += index;
      results[index] = CalibrationTrial(draw_trial(plant), arguments.options)
                           .run_trial(arguments.prints_trace ? print_estimate : nullptr);
    }
  };
  std::vector<std::jthread> workers(arguments.job_count);
  std::ranges::generate(workers, [&] { return std::jthread(run_worker); });
  workers.clear();
  return results;
}

void print_failures(const std::vector<TrialResult>& results, std::uint64_t seed) {
  for (const TrialResult& result : results) {
    if (result.is_harmful() || result.is_over_shed() || result.is_under_shed()) {
      fmt::print("seed {} lost {:.1f} shed {:.1f} excess {:.1f} too high {} unconfirmed {}\n", seed,
                 result.lost_mw, result.shed_mw, result.excess_ratio, result.high_total_count,
                 result.unconfirmed_count);
    }
    ++seed;
  }
}

void print_row(std::string_view name, std::vector<TrialResult> results,
               const Arguments& arguments) {
  const std::uint64_t first_seed = arguments.plant.seed;
  if (arguments.prints_failures) {
    print_failures(results, first_seed);
  }
  const auto sum_counts = [&](int TrialResult::*count) {
    double sum = 0;
    for (const TrialResult& result : results) {
      sum += result.*count;
    }
    return sum;
  };
  const double percent_per_estimate = 100 / std::max(sum_counts(&TrialResult::estimate_count), 1.0);
  const auto worst = std::ranges::max_element(results, {}, &TrialResult::excess_ratio);
  fmt::print("| {:13} | {:6.3f} | {:6.3f} | {:6.3f} | {:4} | {:5.1f} ({:6}) | {:4} | {:4} | {:4} |",
             name, percent_per_estimate * sum_counts(&TrialResult::high_total_count),
             percent_per_estimate * sum_counts(&TrialResult::low_total_count),
             percent_per_estimate * sum_counts(&TrialResult::high_missing_count),
             std::ranges::count_if(results, &TrialResult::is_harmful), worst->excess_ratio,
             first_seed + (worst - results.begin()),
             std::ranges::count_if(results, &TrialResult::is_over_shed),
             std::ranges::count_if(results, &TrialResult::is_under_shed),
             sum_counts(&TrialResult::unconfirmed_count));
  std::ranges::sort(results, {}, &TrialResult::decision_time_s);
  for (const std::size_t percent : {50, 70, 90}) {
    fmt::print(" {:4.0f}", 1000 * results[results.size() * percent / 100].decision_time_s);
  }
  fmt::print(" |\n");
}

void print_table(const Arguments& arguments) {
  fmt::print(
      "| Kind | Total too high, % | Total too low, % | Missing too high, % | Harmful trials "
      "| Worst excess (seed) | Over-shed | Under-shed | Unconfirmed | Decision p50 p70 p90, ms |\n"
      "|---|---|---|---|---|---|---|---|---|---|\n");
  if (!arguments.profile.empty()) {
    const Profile profile = parse_profile(arguments.profile);
    const Scenario base = make_base_scenario({});
    const auto draw_trial = [&](const PlantSettings& plant) {
      return make_scenario_trial(generate_scenario(profile, base, plant.seed));
    };
    print_row(arguments.profile, run_trials(draw_trial, arguments), arguments);
    return;
  }
  for (std::size_t kind = 0; kind < trial_kind_names.size(); ++kind) {
    const auto draw_trial = [&](const PlantSettings& plant) {
      return TrialDraw(to_id<TrialKind>(kind), plant);
    };
    if (std::ranges::count(arguments.kinds, trial_kind_names[kind]) > 0) {
      print_row(trial_kind_names[kind], run_trials(draw_trial, arguments), arguments);
    }
  }
}

}  // namespace
}  // namespace zomara

int main(int argc, char** argv) try {
  zomara::Arguments arguments;
  CLI::App app("Measures the tail calibration of the deficit estimator");
  app.add_option("--kind", arguments.kinds)->check(CLI::IsMember(arguments.kinds));
  app.add_option("--profile", arguments.profile, "Draw the trials from this sweep profile");
  app.add_option("--count", arguments.trial_count, "Trials of each kind")
      ->check(CLI::PositiveNumber);
  app.add_option("--seed", arguments.plant.seed, "The first seed");
  app.add_option("--jobs", arguments.job_count)->check(CLI::PositiveNumber);
  app.add_option("--voltage-noise-pu", arguments.plant.voltage_noise_pu);
  app.add_option("--inertia-scale", arguments.plant.inertia_scale);
  app.add_option("--step-reference-mw", arguments.options.step_reference_mw);
  app.add_option("--use-step-evidence", arguments.options.use_step_evidence);
  app.add_option("--use-line-data", arguments.options.use_line_data);
  app.add_flag("--trace", arguments.prints_trace, "Print every estimate");
  app.add_flag("--failures", arguments.prints_failures, "Print every trial that failed");
  CLI11_PARSE(app, argc, argv);
  zomara::print_table(arguments);
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 2;
}

#include "sim/sweep/statistics.hpp"

#include <algorithm>
#include <cmath>
#include <limits>
#include <numeric>

#include <fmt/format.h>
#include <boost/math/distributions/binomial.hpp>
#include <nlohmann/json.hpp>

#include "sim/verdict/verdict.hpp"

namespace zomara {
namespace {

using Json = nlohmann::ordered_json;

constexpr double infinity = std::numeric_limits<double>::infinity();
// The classes of loss, in MW of the built-in grid.
constexpr double medium_loss_mw = 30;
constexpr double large_loss_mw = 100;

constexpr std::size_t max_printed_seed_count = 8;
constexpr std::array<std::pair<const char*, double>, 6> quantiles = {
    {{"min", 0}, {"p1", 0.01}, {"p50", 0.5}, {"p90", 0.9}, {"p99", 0.99}, {"max", 1}}};

struct FailureRate {
  std::size_t count = 0;  ///< Without the excluded scenarios.
  std::size_t broken_count = 0;
  std::size_t excluded_count = 0;

  void add_result(const ScenarioResult& result) {
    ++(result.is_excluded ? excluded_count : count);
    broken_count += result.is_broken() ? 1 : 0;
  }
};

/// The bound is the one-sided 95% Clopper-Pearson limit.
void to_json(Json& json, const FailureRate& rate) {
  const auto count = static_cast<double>(rate.count);
  const auto broken_count = static_cast<double>(rate.broken_count);
  json = {{"count", rate.count},
          {"excluded", rate.excluded_count},
          {"broken", rate.broken_count},
          {"percent", 100 * broken_count / count},
          {"bound", 100 * boost::math::binomial::find_upper_bound_on_p(count, broken_count, 0.05)}};
}

/// Classifies a scenario by its largest incident, and that by its largest loss.
std::string classify_loss(const ScenarioResult& result) {
  if (result.incidents.empty()) {
    return "no_loss";
  }
  const IncidentResult& incident =
      *std::ranges::max_element(result.incidents, {}, &IncidentResult::deficit_mw);
  const auto largest = std::ranges::max_element(incident.losses, {}, &LossResult::mw);
  const double deficit_mw = incident.deficit_mw / result.mw_scale;
  const char* const smaller_size = deficit_mw < medium_loss_mw ? "0-30" : "30-100";
  return fmt::format("{}/{}/{}",
                     largest != incident.losses.end() && largest->is_unit ? "unit" : "unitless",
                     incident.losses.size() > 1 ? "several" : "single",
                     deficit_mw < large_loss_mw ? smaller_size : "from100");
}

bool exceeds_frequency_limit(const std::map<std::string, std::string>& failures) {
  return failures.contains("under_frequency") || failures.contains("over_frequency");
}

void add_examples(std::map<std::string, Json>& examples,
                  const std::map<std::string, std::string>& failures, std::uint64_t seed) {
  for (const auto& [kind, message] : failures) {
    examples[kind].emplace("example", message);
    examples[kind]["seeds"].push_back(seed);
  }
}

struct Observations {
  FailureRate total_rate;
  std::map<std::string, FailureRate> rates;  ///< By class of loss and by family.
  std::size_t survivable_count = 0;
  std::size_t survivable_broken_count = 0;
  std::size_t survivable_excluded_count = 0;
  std::size_t collapse_count = 0;
  std::size_t avoidable_collapse_count = 0;
  std::size_t avoidable_excursion_count = 0;
  std::size_t harmful_count = 0;
  std::size_t harmful_collapse_count = 0;
  std::size_t within_tolerance_count = 0;
  std::size_t line_fault_count = 0;
  std::size_t false_opening_count = 0;
  std::size_t false_opening_scenario_count = 0;
  double automatic_mw = 0;
  double own_estimate_mw = 0;
  double duration_s = 0;
  double deficit_mw = 0;
  double shed_mw = 0;
  std::vector<double> shed_error_percent;
  std::vector<double> small_shed_error_percent;
  std::vector<double> shed_absolute_error_percent;
  std::vector<double> shed_error_mw;
  std::vector<double> nadir_hz;
  std::vector<double> peak_hz;
  std::vector<double> relief_ms;
  std::vector<double> unit_relief_ms;
  std::vector<double> unitless_relief_ms;
  std::vector<double> later_relief_ms;
  std::vector<double> urgent_import_relief_ms;
  std::vector<double> relief_or_miss_ms;
  std::vector<double> unit_relief_or_miss_ms;
  std::vector<double> later_relief_or_miss_ms;
  std::vector<double> order_inversion_ms;
  std::vector<double> skipped_relay_count;
  std::vector<double> skipped_rank_distance;
  std::map<std::string, std::vector<double>> measures;
  std::map<std::string, Json> failures;
  std::map<std::string, Json> exclusions;  ///< By the kind of the oracle's failure.

  void add_shed(const IncidentResult& incident) {
    // Any amount from the loss to the net deficit is right.
    const double net_mw = std::max(0.0, incident.net_deficit_mw);
    const double target_mw = std::clamp(incident.shed_mw, std::min(net_mw, incident.deficit_mw),
                                        std::max(net_mw, incident.deficit_mw));
    if (target_mw < optional_loss_mw) {
      return;
    }
    deficit_mw += target_mw;
    shed_mw += incident.shed_mw;
    shed_error_mw.push_back(incident.shed_mw - target_mw);
    shed_error_percent.push_back(100 * shed_error_mw.back() / target_mw);
    shed_absolute_error_percent.push_back(std::abs(shed_error_percent.back()));
    if (target_mw >= 15 && target_mw <= 30) {
      small_shed_error_percent.push_back(shed_error_percent.back());
    }
  }

  void add_incident(const IncidentResult& incident, const ScenarioResult& result) {
    add_shed(incident);
    nadir_hz.push_back(incident.nadir_hz);
    peak_hz.push_back(incident.peak_hz);
    order_inversion_ms.push_back(incident.order_inversion_ms);
    if (incident.skipped_relay_count > 0) {
      skipped_relay_count.push_back(incident.skipped_relay_count);
      skipped_rank_distance.push_back(incident.skipped_rank_distance);
    }
    for (const LossResult& loss : incident.losses) {
      if (loss.mw >= large_loss_mw * result.mw_scale) {
        relief_ms.push_back(loss.is_relieved ? loss.relief_ms : infinity);
        (loss.is_unit ? unit_relief_ms : unitless_relief_ms).push_back(relief_ms.back());
        relief_or_miss_ms.push_back(result.is_broken() ? infinity : relief_ms.back());
        if (loss.is_unit) {
          unit_relief_or_miss_ms.push_back(relief_or_miss_ms.back());
        }
        if (&loss != &incident.losses.front()) {
          later_relief_ms.push_back(relief_ms.back());
          later_relief_or_miss_ms.push_back(relief_or_miss_ms.back());
        }
      }
    }
  }

  /// It includes an excluded scenario, whose surplus island often passes a limit in any scheme.
  void add_survivable_result(const ScenarioResult& result) {
    ++survivable_count;
    survivable_broken_count += result.is_broken() ? 1 : 0;
    survivable_excluded_count += result.is_excluded ? 1 : 0;
    for (const IncidentResult& incident : result.incidents) {
      for (const LossResult& loss : incident.losses) {
        if (loss.is_urgent_import) {
          urgent_import_relief_ms.push_back(loss.is_relieved ? loss.relief_ms : infinity);
        }
      }
    }
  }

  void add_result(const ScenarioResult& result) {
    total_rate.add_result(result);
    if (result.is_survivable()) {
      add_survivable_result(result);
    }
    rates[classify_loss(result)].add_result(result);
    if (!result.family.empty()) {
      rates["family/" + result.family].add_result(result);
    }
    collapse_count += result.failures.count(collapse_kind);
    avoidable_collapse_count +=
        result.failures.count(collapse_kind) > result.oracle_failures.count(collapse_kind) ? 1 : 0;
    avoidable_excursion_count +=
        exceeds_frequency_limit(result.failures) && !exceeds_frequency_limit(result.oracle_failures)
            ? 1
            : 0;
    if (result.comparison.is_harmful()) {
      ++harmful_count;
      harmful_collapse_count += result.comparison.outcome == Outcome::collapse ? 1 : 0;
      add_examples(failures, {{"harmful", result.comparison.format_text()}}, result.seed);
    }
    if (result.is_excluded) {
      add_examples(exclusions, result.oracle_failures, result.seed);
      return;
    }
    const auto has_failure = [&](const char* kind) { return result.failures.contains(kind); };
    within_tolerance_count +=
        std::ranges::none_of(std::array{"over_shed", "under_shed", "error"}, has_failure) ? 1 : 0;
    duration_s += result.duration_s;
    line_fault_count += result.line_fault_count;
    false_opening_count += result.false_opening_count;
    false_opening_scenario_count += result.false_opening_count > 0 ? 1 : 0;
    automatic_mw += result.automatic_mw;
    own_estimate_mw += result.own_estimate_mw;
    for (const IncidentResult& incident : result.incidents) {
      add_incident(incident, result);
    }
    for (const auto& [name, values] : result.measures) {
      measures[name].insert(measures[name].end(), values.begin(), values.end());
    }
    add_examples(failures, result.failures, result.seed);
  }
};

/// Quantiles use the nearest-rank method, so each is a value that occurred.
Json summarize_distribution(std::vector<double> values) {
  Json summary = {{"count", values.size()}};
  if (values.empty()) {
    return summary;
  }
  std::ranges::sort(values);
  summary["mean"] = std::accumulate(values.begin(), values.end(), 0.0) / values.size();
  for (const auto& [name, quantile] : quantiles) {
    const auto rank = static_cast<std::size_t>(std::ceil(quantile * values.size()));
    summary[name] = values[std::max<std::size_t>(rank, 1) - 1];
  }
  return summary;
}

double get_percent_within_tolerance(const std::vector<double>& errors_percent) {
  const auto is_within_tolerance = [](double error) { return std::abs(error) <= 10; };
  return 100.0 * std::ranges::count_if(errors_percent, is_within_tolerance) / errors_percent.size();
}

template <typename Results>
Json summarize_results(const Results& results, std::size_t broken_count) {
  Observations all;
  for (const auto& [key, result] : results) {
    all.add_result(result);
  }
  const Json totals = {
      {"scenario_count", results.size()},
      {"broken_count", broken_count},
      {"excluded_count", all.total_rate.excluded_count},
      {"survivable_count", all.survivable_count},
      {"survivable_broken_count", all.survivable_broken_count},
      {"survivable_excluded_count", all.survivable_excluded_count},
      {"collapse_count", all.collapse_count},
      {"avoidable_collapse_count", all.avoidable_collapse_count},
      {"avoidable_excursion_count", all.avoidable_excursion_count},
      {"harmful_count", all.harmful_count},
      {"harmful_collapse_count", all.harmful_collapse_count},
      {"within_tolerance_percent", 100.0 * all.within_tolerance_count / all.total_rate.count},
      {"false_opening_count", all.false_opening_count},
      {"false_opening_scenario_count", all.false_opening_scenario_count},
      {"own_estimate_percent", 100 * all.own_estimate_mw / all.automatic_mw},
      {"simulated_hours", all.duration_s / 3600},
      {"line_fault_count", all.line_fault_count},
      {"incident_count", all.nadir_hz.size()},
      {"shed_to_deficit_ratio", all.shed_mw / all.deficit_mw},
      {"shed_within_10_percent", get_percent_within_tolerance(all.shed_error_percent)},
      {"shed_within_10_percent_15_to_30_mw",
       get_percent_within_tolerance(all.small_shed_error_percent)}};
  Json distributions = {
      {"shed_error_percent", summarize_distribution(all.shed_error_percent)},
      {"shed_absolute_error_percent", summarize_distribution(all.shed_absolute_error_percent)},
      {"shed_error_mw", summarize_distribution(all.shed_error_mw)},
      {"nadir_hz", summarize_distribution(all.nadir_hz)},
      {"peak_hz", summarize_distribution(all.peak_hz)},
      {"relief_ms", summarize_distribution(all.relief_ms)},
      {"unit_relief_ms", summarize_distribution(all.unit_relief_ms)},
      {"unitless_relief_ms", summarize_distribution(all.unitless_relief_ms)},
      {"later_loss_relief_ms", summarize_distribution(all.later_relief_ms)},
      {"urgent_import_relief_ms", summarize_distribution(all.urgent_import_relief_ms)},
      {"relief_or_miss_ms", summarize_distribution(all.relief_or_miss_ms)},
      {"unit_relief_or_miss_ms", summarize_distribution(all.unit_relief_or_miss_ms)},
      {"later_loss_relief_or_miss_ms", summarize_distribution(all.later_relief_or_miss_ms)},
      {"order_inversion_ms", summarize_distribution(all.order_inversion_ms)},
      {"skipped_relay_count", summarize_distribution(all.skipped_relay_count)},
      {"skipped_rank_distance", summarize_distribution(all.skipped_rank_distance)}};
  for (const auto& [name, values] : all.measures) {
    distributions[name] = summarize_distribution(values);
  }
  all.rates["all"] = all.total_rate;
  return {{"totals", totals},
          {"distributions", distributions},
          {"failure_rates", all.rates},
          {"exclusions", all.exclusions},
          {"failures", all.failures}};
}

std::string format_number(const Json& number) {
  if (!number.is_number_float()) {
    return number.dump();
  }
  const double value = number;
  if (std::abs(value) >= 1e4) {
    return fmt::format("{:.0f}", value);
  }
  return std::isnan(value) ? "-" : fmt::format("{:.5g}", std::round(value * 1000) / 1000);
}

std::string format_rows(const Json& rows) {
  std::string text;
  for (const auto& [name, row] : rows.items()) {
    text += fmt::format("\n{:<32}", name);
    for (const Json& value : row) {
      text += fmt::format(" {:>8}", format_number(value));
    }
  }
  return text;
}

std::string format_examples(std::string_view heading, const Json& examples) {
  std::string text;
  for (const auto& [kind, failure] : examples.items()) {
    std::vector<std::uint64_t> seeds = failure["seeds"];
    const std::size_t count = seeds.size();
    seeds.resize(std::min(count, max_printed_seed_count));
    text += fmt::format("\n{} {} in {} of the scenarios; first seeds: {}\n  {}\n", heading, kind,
                        count, fmt::join(seeds, " "), failure["example"].get<std::string>());
  }
  return text;
}

}  // namespace

void SweepStatistics::add_result(ScenarioResult result) {
  broken_count_ += result.is_broken() ? 1 : 0;
  auto key = std::pair(result.profile, result.seed);
  results_.emplace(std::move(key), std::move(result));
}

std::string SweepStatistics::format_json() const {
  return summarize_results(results_, broken_count_).dump(2) + '\n';
}

std::string SweepStatistics::format_text() const {
  const Json summary = summarize_results(results_, broken_count_);
  std::string text;
  for (const auto& [name, value] : summary["totals"].items()) {
    text += fmt::format("{:<36}{}\n", name, format_number(value));
  }
  text += fmt::format("\n{:<32}{:>9}{:>9}", "", "count", "mean");
  for (const auto& [name, quantile] : quantiles) {
    text += fmt::format("{:>9}", name);
  }
  text += format_rows(summary["distributions"]);
  text += fmt::format(
      "\nRelief is for losses of {:.4g} MW or more; the or_miss rows count a broken promise as "
      "inf.\n",
      large_loss_mw * (results_.empty() ? 1 : results_.begin()->second.mw_scale));
  text += fmt::format("\n{:<32}", "");
  for (const auto& [name, value] : summary["failure_rates"]["all"].items()) {
    text += fmt::format("{:>9}", name);
  }
  return text + format_rows(summary["failure_rates"]) +
         "\nThe bound is the 95% upper confidence limit of the percentage broken.\n" +
         format_examples("EXCLUDED for the oracle's", summary["exclusions"]) +
         format_examples("BROKEN", summary["failures"]);
}

}  // namespace zomara

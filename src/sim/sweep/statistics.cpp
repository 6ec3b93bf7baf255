#include "sim/sweep/statistics.hpp"

#include <algorithm>
#include <cmath>
#include <limits>
#include <numeric>

#include <fmt/format.h>
#include <nlohmann/json.hpp>

#include "sim/verdict/verdict.hpp"

namespace zomara {
namespace {

using Json = nlohmann::ordered_json;

constexpr double infinity = std::numeric_limits<double>::infinity();
constexpr double large_loss_mw = 100;
constexpr std::size_t max_printed_seed_count = 8;
constexpr std::array<std::pair<const char*, double>, 6> quantiles = {
    {{"min", 0}, {"p1", 0.01}, {"p50", 0.5}, {"p90", 0.9}, {"p99", 0.99}, {"max", 1}}};

struct Observations {
  std::size_t excluded_count = 0;
  std::size_t line_fault_count = 0;
  std::size_t false_opening_count = 0;
  double duration_s = 0;
  double deficit_mw = 0;
  double shed_mw = 0;
  std::vector<double> shed_error_percent;
  std::vector<double> small_shed_error_percent;
  std::vector<double> shed_absolute_error_percent;
  std::vector<double> shed_error_mw;
  std::vector<double> nadir_hz;
  std::vector<double> relief_ms;
  std::vector<double> later_relief_ms;
  std::vector<double> relief_or_miss_ms;
  std::vector<double> later_relief_or_miss_ms;
  std::vector<double> order_inversion_ms;
  std::vector<double> skipped_relay_count;
  std::vector<double> skipped_rank_distance;
  std::map<std::string, std::vector<double>> measures;
  std::map<std::string, Json> failures;

  void add_incident(const IncidentResult& incident, bool is_broken) {
    nadir_hz.push_back(incident.nadir_hz);
    order_inversion_ms.push_back(incident.order_inversion_ms);
    if (incident.skipped_relay_count > 0) {
      skipped_relay_count.push_back(incident.skipped_relay_count);
      skipped_rank_distance.push_back(incident.skipped_rank_distance);
    }
    if (incident.deficit_mw >= optional_loss_mw) {
      deficit_mw += incident.deficit_mw;
      shed_mw += incident.shed_mw;
      shed_error_mw.push_back(incident.shed_mw - incident.deficit_mw);
      shed_error_percent.push_back(100 * shed_error_mw.back() / incident.deficit_mw);
      shed_absolute_error_percent.push_back(std::abs(shed_error_percent.back()));
    }
    if (incident.deficit_mw >= 15 && incident.deficit_mw <= 30) {
      small_shed_error_percent.push_back(shed_error_percent.back());
    }
    for (const LossResult& loss : incident.losses) {
      if (loss.mw >= large_loss_mw) {
        relief_ms.push_back(loss.is_relieved ? loss.relief_ms : infinity);
        relief_or_miss_ms.push_back(is_broken ? infinity : relief_ms.back());
        if (&loss != &incident.losses.front()) {
          later_relief_ms.push_back(relief_ms.back());
          later_relief_or_miss_ms.push_back(relief_or_miss_ms.back());
        }
      }
    }
  }

  void add_result(const ScenarioResult& result) {
    if (result.is_excluded) {
      ++excluded_count;
      return;
    }
    duration_s += result.duration_s;
    line_fault_count += result.line_fault_count;
    false_opening_count += result.false_opening_count;
    for (const IncidentResult& incident : result.incidents) {
      add_incident(incident, result.is_broken());
    }
    for (const auto& [name, values] : result.measures) {
      measures[name].insert(measures[name].end(), values.begin(), values.end());
    }
    for (const auto& [kind, message] : result.failures) {
      failures[kind].emplace("example", message);
      failures[kind]["seeds"].push_back(result.seed);
    }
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
      {"excluded_count", all.excluded_count},
      {"false_opening_count", all.false_opening_count},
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
      {"relief_ms", summarize_distribution(all.relief_ms)},
      {"later_loss_relief_ms", summarize_distribution(all.later_relief_ms)},
      {"relief_or_miss_ms", summarize_distribution(all.relief_or_miss_ms)},
      {"later_loss_relief_or_miss_ms", summarize_distribution(all.later_relief_or_miss_ms)},
      {"order_inversion_ms", summarize_distribution(all.order_inversion_ms)},
      {"skipped_relay_count", summarize_distribution(all.skipped_relay_count)},
      {"skipped_rank_distance", summarize_distribution(all.skipped_rank_distance)}};
  for (const auto& [name, values] : all.measures) {
    distributions[name] = summarize_distribution(values);
  }
  return {{"totals", totals}, {"distributions", distributions}, {"failures", all.failures}};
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
  text += fmt::format("\n{:<28}{:>9}{:>9}", "", "count", "mean");
  for (const auto& [name, quantile] : quantiles) {
    text += fmt::format("{:>9}", name);
  }
  for (const auto& [name, distribution] : summary["distributions"].items()) {
    text += fmt::format("\n{:<28}", name);
    for (const Json& value : distribution) {
      text += fmt::format(" {:>8}", format_number(value));
    }
  }
  text += fmt::format(
      "\nRelief is for losses of {} MW or more; the or_miss rows count a broken promise as "
      "inf.\n",
      large_loss_mw);
  for (const auto& [kind, failure] : summary["failures"].items()) {
    std::vector<std::uint64_t> seeds = failure["seeds"];
    const std::size_t count = seeds.size();
    seeds.resize(std::min(count, max_printed_seed_count));
    text += fmt::format("\nBROKEN {} in {} of the scenarios; first seeds: {}\n  {}\n", kind, count,
                        fmt::join(seeds, " "), failure["example"].get<std::string>());
  }
  return text;
}

}  // namespace zomara

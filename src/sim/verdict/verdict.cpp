#include "sim/verdict/verdict.hpp"

#include <algorithm>

#include "sim/verdict/checks.hpp"

namespace zomara {
namespace {

/// Indexed by `Promise`.
constexpr std::array checks = {check_injection, check_shed,         check_fresh_table,
                               check_order,     check_log,          check_views,
                               check_restore,   check_no_round_trip};
static_assert(checks.size() == promise_names.size());

std::string format_losses(const IncidentSummary& incident) {
  constexpr std::size_t max_listed_count = 8;
  if (incident.losses.size() > max_listed_count) {
    return fmt::format("  loss    {:.1f} MW in {} steps\n", incident.deficit_mw,
                       incident.losses.size());
  }
  std::string text;
  for (std::size_t index = 0; index < incident.losses.size(); ++index) {
    const LossRow& loss = incident.losses[index];
    const std::optional<double>& relief_ms = incident.relief_ms[index];
    const bool is_import = index == 0 && loss.source == import_source;
    if (is_import && loss.mw <= 0) {
      text += fmt::format("  surplus {:.1f} MW\n", -loss.mw);
      continue;
    }
    text += fmt::format(
        "  {:<8}{:.1f} MW, {}\n", is_import ? "import" : "loss", loss.mw,
        relief_ms ? fmt::format("relief time {:.0f} ms", *relief_ms) : "less than 90% of it shed");
  }
  return text;
}

std::string format_incident(const IncidentSummary& incident) {
  std::string text = fmt::format("Incident at {:.2f} s", incident.start_s);
  if (!incident.island.empty()) {
    text += " in " + incident.island;
  }
  if (incident.is_fleet_in_fallback) {
    text += ", with every relay on fixed stages";
  } else if (incident.is_wide_area_down) {
    text += ", with the wide area down";
  }
  text += '\n' + format_losses(incident);
  if (incident.net_deficit_mw != incident.deficit_mw) {
    text += fmt::format("  net     {:.1f} MW after load steps\n", incident.net_deficit_mw);
  }
  text +=
      fmt::format("  shed    {:.1f} MW on {} feeders", incident.shed_mw, incident.opening_count);
  if (incident.deficit_mw > 0) {
    text += fmt::format(", {:.1f}% of the deficit", 100 * incident.shed_mw / incident.deficit_mw);
  }
  if (incident.battery_mw != 0) {
    text += fmt::format("\n  battery {:.1f} MW", incident.battery_mw);
  }
  text += fmt::format("\n  nadir   {:.3f} Hz\n", incident.nadir_hz);
  const OrderInversions& inversions = incident.inversions;
  if (inversions.skipped_count > 0) {
    text += fmt::format("  order   {} feeders stayed closed, up to {} ranks below an open one\n",
                        inversions.skipped_count, inversions.skipped_rank_depth);
  } else if (inversions.longest_ms > 0) {
    text += fmt::format("  order   longest inversion {:.0f} ms\n", inversions.longest_ms);
  }
  return text;
}

std::string format_promise(const Verdict& verdict, Promise promise) {
  const auto first = std::ranges::find(verdict.violations, promise, &Violation::promise);
  std::string result = "held";
  if (first != verdict.violations.end()) {
    result = "BROKEN: " + first->message;
    const auto count = std::ranges::count(verdict.violations, promise, &Violation::promise);
    result += count > 1 ? fmt::format(" (and {} more)", count - 1) : "";
  }
  return fmt::format("  {:<22}{}\n", promise_names[to_index(promise)], result);
}

Verdict judge_promises(const RecordIndex& run, Promise first, Promise last) {
  Verdict verdict;
  for (const RecordedIncident& incident : run.incidents) {
    verdict.incidents.push_back(summarize_incident(run, incident));
  }
  for (std::size_t index = to_index(first); index <= to_index(last); ++index) {
    ViolationList violations(to_id<Promise>(index), verdict.violations);
    checks[index](run, violations);
  }
  verdict.false_opening_count =
      std::ranges::count(verdict.violations, false_opening_kind, &Violation::kind);
  verdict.is_collapsed =
      std::ranges::count(verdict.violations, collapse_kind, &Violation::kind) > 0;
  return verdict;
}

}  // namespace

Verdict judge_run(const Scenario& scenario, const RunRecord& record) {
  return judge_promises(RecordIndex(scenario, record), Promise::injection, Promise::no_round_trip);
}

Verdict judge_shed(const Scenario& scenario, const RunRecord& record) {
  return judge_promises(RecordIndex(scenario, record), Promise::shed, Promise::shed);
}

std::string format_verdict(const Verdict& verdict) {
  std::string text;
  for (const IncidentSummary& incident : verdict.incidents) {
    text += format_incident(incident);
  }
  text += "Promises\n";
  for (std::size_t index = 0; index < promise_names.size(); ++index) {
    text += format_promise(verdict, to_id<Promise>(index));
  }
  return text;
}

}  // namespace zomara

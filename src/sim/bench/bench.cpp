#include "sim/bench/bench.hpp"

#include <fmt/format.h>

#include "common/core/error.hpp"
#include "common/core/random.hpp"
#include "sim/bench/api_observers.hpp"
#include "sim/record/record_writer.hpp"
#include "sim/testbed/real_runner.hpp"

namespace zomara {
namespace {

void add_latency_measures(const RealRun& run, Measures& measures) {
  measures["arming_s"] = {run.arming_s};
  measures["sample_to_command_ms"] = run.command_latencies_ms;
  std::map<std::pair<FeederId, std::uint32_t>, double> commit_times_s;
  for (const LogRow& row : run.record.log) {
    commit_times_s[{row.feeder, row.operation_count}] = row.committed_s;
  }
  for (const BreakerRow& row : run.record.breakers) {
    const auto commit = commit_times_s.find({row.feeder, row.operation_count});
    if (row.operation == BreakerOperation::open && commit != commit_times_s.end()) {
      measures["opening_to_commit_ms"].push_back(1000 * (commit->second - row.time_s));
    }
  }
  for (const ViewRow& row : run.record.views) {
    if (row.is_ok) {
      measures["view_age_ms"].push_back(1000 * (row.received_s - row.as_of_s));
    }
  }
}

void add_usage_measures(const ClusterUsage& usage, double relay_count, Measures& measures) {
  for (const auto& [role, core_count] : usage.core_counts) {
    measures[fmt::format("cores_{}", to_string(role))] = {core_count};
    measures[fmt::format("memory_mb_{}", to_string(role))] = {
        usage.proportional_memory_mb.at(role)};
    if (role == Role::relay) {
      measures["memory_mb_per_relay"] = {usage.proportional_memory_mb.at(role) / relay_count};
    }
  }
  measures["traffic_kb_per_relay_s"] = {usage.sent_bytes_per_s / 1000 / relay_count};
}

}  // namespace

void crash_relay_hosts(Scenario& scenario, const std::filesystem::path& host_directory,
                       std::size_t host_count) {
  const ClusterAccess access = load_cluster_access(host_directory);
  std::vector<std::vector<std::string>> feeders_by_host(access.hosts.size());
  for (const Peer& peer : access.plant_config.peers) {
    if (peer.id.role == Role::relay && peer.id.index < scenario.grid->feeders.size()) {
      feeders_by_host.at(peer.host_index).push_back(scenario.grid->feeders[peer.id.index].name);
    }
  }
  std::erase_if(feeders_by_host, [](const auto& names) { return names.empty(); });
  const auto loss = std::ranges::find_if(scenario.events, &ScenarioEvent::is_loss);
  if (host_count > feeders_by_host.size() || loss == scenario.events.end()) {
    throw InputError(
        "--lost-hosts {} needs a profile with a loss and that many relay hosts, got {}", host_count,
        feeders_by_host.size());
  }
  Random(scenario.seed).shuffle(feeders_by_host);
  ScenarioEvent crash{.at_s = loss->at_s, .type = EventType::crash};
  for (std::size_t index = 0; index < host_count; ++index) {
    crash.relays.text +=
        fmt::format("{}{}", index == 0 ? "feeder:" : ",", fmt::join(feeders_by_host[index], ","));
  }
  std::erase_if(scenario.events, [](const ScenarioEvent& event) {
    return event.is_node_fault() && !event.relays.text.empty();
  });
  scenario.events.push_back(crash);
  scenario = parse_scenario(format_scenario(scenario), "scenario.toml", scenario.grid);
}

ScenarioResult measure_scenario(Profile profile, const Scenario& scenario,
                                const BenchSettings& settings) {
  const std::filesystem::path directory =
      settings.output_directory /
      fmt::format("{}-{}", profile_names.at(to_index(profile)), scenario.seed);
  const std::size_t relay_count = scenario.grid->feeders.size();
  prepare_record_directory(directory, scenario.text);
  const Testbed testbed(scenario, settings.host_directory, directory / "nodes.log");
  std::optional<ApiObservers> observers;
  const RealRun run = run_scenario(
      scenario, testbed, [&](const RunProgress& progress, double time_s, const RunRecord&) {
        if (progress.phase != RunPhase::arming && !observers) {
          observers.emplace(testbed.get_access().api, relay_count, settings.console_count);
        }
        if (observers && time_s > scenario.duration_s) {
          observers->request_stop();
        }
      });
  write_real_run(directory, run, *scenario.grid);

  ScenarioResult result = evaluate_run(profile, scenario, run.record);
  result.measures = observers ? observers->take_measures() : Measures();
  add_latency_measures(run, result.measures);
  add_usage_measures(run.usage, static_cast<double>(relay_count), result.measures);
  if (!run.warnings.empty()) {
    result.failures["node_error"] = run.warnings.front();
  }
  return result;
}

}  // namespace zomara

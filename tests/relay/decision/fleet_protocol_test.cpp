#include <algorithm>
#include <cstdlib>
#include <numeric>

#include <gtest/gtest.h>

#include "common/core/random.hpp"
#include "common/input/grid_files.hpp"
#include "relay/decision/model_fleet.hpp"
#include "relay/decision/tables.hpp"

namespace zomara {
namespace {

Duration draw_time(Random& random, Duration minimum, Duration maximum) {
  return from_seconds(random.draw_uniform(to_seconds(minimum), to_seconds(maximum)));
}

/// A fault that starts or ends, or both, while one of the losses is being shed.
ModelFault draw_fault(Random& random, const ModelScenario& scenario) {
  const Duration onset = scenario.losses[random.draw_index(scenario.losses.size())].onset;
  ModelFault fault{static_cast<FaultType>(random.draw_index(6)), onset - 50ms};
  if (random.draw_bernoulli(0.6)) {
    fault.start = onset + draw_time(random, 0s, random.draw_bernoulli(0.5) ? 120ms : 500ms);
  }
  if (random.draw_bernoulli(0.7)) {
    fault.end = std::max(fault.start, onset) + draw_time(random, 25ms, 500ms);
  }
  return fault;
}

/// Gives one fault to each of up to three blocks of adjacent ranks, or of whole substations.
void draw_relay_faults(Random& random, ModelScenario& scenario) {
  const std::size_t budget = scenario.ranks.size() / 10;
  const bool is_by_rank = random.draw_bernoulli(0.8);
  const std::size_t first = random.draw_index(
      is_by_rank ? static_cast<std::size_t>(scenario.losses[0].mw / feeder_mw) : 9 * budget);
  std::vector<ModelFault> faults(1 + random.draw_index(3));
  std::ranges::generate(faults, [&] { return draw_fault(random, scenario); });
  for (std::size_t feeder = 0; feeder < scenario.ranks.size(); ++feeder) {
    const std::size_t offset = (is_by_rank ? scenario.ranks[feeder] - 1 : feeder) - first;
    scenario.relay_faults.push_back(offset < budget ? faults[offset * faults.size() / budget]
                                                    : ModelFault());
  }
}

ModelScenario draw_scenario(const Grid& grid, std::uint64_t seed) {
  Random random(seed);
  ModelScenario scenario{.seed = seed};
  Duration onset = 0s;
  for (int count = random.draw_bernoulli(0.4) ? 2 : 1; count > 0; --count) {
    scenario.losses.push_back({onset, random.draw_uniform(30, 170), random.draw_uniform(0.3, 1),
                               draw_time(random, 100ms, 500ms)});
    scenario.duration = onset + 2s;
    onset += static_cast<int>(5 + random.draw_index(40)) * sample_period;
  }
  scenario.ranks.resize(grid.feeders.size());
  std::iota(scenario.ranks.begin(), scenario.ranks.end(), 1);
  random.shuffle(scenario.ranks);
  draw_relay_faults(random, scenario);
  if (random.draw_bernoulli(0.7)) {
    scenario.concentrator_faults[random.draw_index(3)] = draw_fault(random, scenario);
  }
  if (random.draw_bernoulli(0.6)) {
    scenario.loss_probability = 0.05;
    scenario.jitter = random.draw_bernoulli(0.5) ? draw_time(random, 0s, 20ms) : 0s;
    scenario.delay = 20ms - scenario.jitter;
  }
  scenario.max_lag = random.draw_bernoulli(0.4) ? draw_time(random, 5ms, 30ms) : 0s;
  return scenario;
}

/// Returns the lowest healthy rank that was closed for too long below a healthy, open one, or 0.
std::uint32_t find_inverted_rank(const ModelScenario& scenario,
                                 const std::vector<std::optional<Duration>>& opening_times) {
  std::vector<std::optional<Duration>> times_by_rank(opening_times.size() + 1);
  for (std::size_t feeder = 0; feeder < opening_times.size(); ++feeder) {
    if (scenario.relay_faults[feeder].start > scenario.duration) {
      times_by_rank[scenario.ranks[feeder]] = opening_times[feeder].value_or(scenario.duration);
    }
  }
  const Duration allowance = 100ms + 2 * (scenario.delay + scenario.jitter);
  Duration earliest_above = 1h;
  std::uint32_t inverted_rank = 0;
  for (std::uint32_t rank = opening_times.size(); rank > 0; --rank) {
    if (const std::optional<Duration> time = times_by_rank[rank]) {
      inverted_rank = *time > earliest_above + allowance ? rank : inverted_rank;
      earliest_above = std::min(earliest_above, *time);
    }
  }
  return inverted_rank;
}

std::uint64_t get_setting(const char* variable, std::uint64_t default_value) {
  const char* text = std::getenv(variable);  // NOLINT(concurrency-mt-unsafe)
  return text != nullptr ? std::stoull(text) : default_value;
}

TEST(FleetProtocol, NeitherOverShedsNorBreaksTheOrderUnderRandomFaults) {
  const Grid grid = load_grid();
  const std::uint64_t first_seed = get_setting("ZOMARA_TEST_SEED", 0);
  const std::uint64_t count = get_setting("ZOMARA_TEST_COUNT", 60);
  for (std::uint64_t seed = first_seed; seed < first_seed + count; ++seed) {
    const ModelScenario scenario = draw_scenario(grid, seed);
    const auto opening_times = run_model_fleet(grid, scenario);
    double error_mw = 0;
    double stuck_mw = 0;
    for (std::size_t feeder = 0; feeder < opening_times.size(); ++feeder) {
      error_mw += opening_times[feeder] ? feeder_mw : 0;
      stuck_mw += scenario.relay_faults[feeder].type == FaultType::stuck_breaker ? feeder_mw : 0;
    }
    for (const ModelLoss& loss : scenario.losses) {
      error_mw -= loss.mw;
    }
    EXPECT_LE(error_mw, 0.1) << "seed " << seed;
    // A small top-up can take longer than the run to pass a block of stuck breakers.
    EXPECT_GE(error_mw, -feeder_mw - stuck_mw - 0.1) << "seed " << seed;
    EXPECT_EQ(find_inverted_rank(scenario, opening_times), 0) << "seed " << seed;
  }
}

}  // namespace
}  // namespace zomara

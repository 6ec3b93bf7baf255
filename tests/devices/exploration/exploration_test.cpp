#include <cstdlib>
#include <map>

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "devices/exploration/switching_model.hpp"

namespace zomara {
namespace {

/// Runs every history of `SwitchingModel` that has up to `max_disturbance_count` disturbances.
class Explorer {
 public:
  struct Violation {
    int count = 0;
    std::vector<std::string> shortest_history;
  };

  /// Disturbances begin each `stride` around the trip and the restore, and each 200 ms elsewhere.
  Explorer(const ModelOptions& options, std::size_t max_disturbance_count, Duration stride)
      : max_disturbance_count_(max_disturbance_count), stride_(stride) {
    explore_histories(SwitchingModel(options), 0);
  }

  std::vector<std::string> describe_violations() const {
    std::vector<std::string> lines;
    lines.reserve(violations_.size());
    for (const auto& [name, violation] : violations_) {
      lines.push_back(fmt::format("{} in {} histories, such as: {}", name, violation.count,
                                  fmt::join(violation.shortest_history, ", ")));
    }
    return lines;
  }

  int get_history_count() const { return history_count_; }
  int get_restored_count() const { return restored_count_; }

 private:
  static constexpr Duration last_offset = SwitchingModel::restore_offset + 400ms;

  bool is_branch_point(Duration offset) const {
    const Duration restore_distance = offset - SwitchingModel::restore_offset;
    if (offset <= 240ms) {
      return (offset - SwitchingModel::start_offset) % stride_ == 0s;
    }
    const bool is_near_restore = restore_distance >= -120ms && restore_distance <= 200ms;
    return offset <= last_offset && restore_distance % (is_near_restore ? stride_ : 200ms) == 0s;
  }

  /// Disturbances of one step are applied in the order of their indexes, from `first_index`.
  void explore_histories(SwitchingModel model, std::size_t first_index) {
    const bool may_branch = history_.size() < max_disturbance_count_;
    while (model.get_violation().empty() &&
           !(model.is_settled() && (!may_branch || model.get_offset() > last_offset))) {
      if (may_branch && is_branch_point(model.get_offset())) {
        branch_histories(model, first_index);
      }
      first_index = 0;
      model.run_step();
    }
    model.check_final_state();
    ++history_count_;
    restored_count_ += model.has_restored() ? 1 : 0;
    if (!model.get_violation().empty()) {
      record_violation(model.get_violation());
    }
  }

  void branch_histories(const SwitchingModel& model, std::size_t first_index) {
    for (std::size_t index = first_index; index < disturbance_names.size(); ++index) {
      if (const auto disturbance = to_id<Disturbance>(index); model.is_possible(disturbance)) {
        SwitchingModel branch = model;
        branch.apply_disturbance(disturbance);
        history_.emplace_back(index, model.get_offset());
        explore_histories(std::move(branch), index + 1);
        history_.pop_back();
      }
    }
  }

  void record_violation(std::string_view name) {
    Violation& violation = violations_[name];
    if (++violation.count == 1 || history_.size() < violation.shortest_history.size()) {
      violation.shortest_history.clear();
      for (const auto& [index, offset] : history_) {
        violation.shortest_history.push_back(
            fmt::format("{} at {} ms", disturbance_names.at(index), offset / 1ms));
      }
    }
  }

  std::size_t max_disturbance_count_;
  Duration stride_;
  std::vector<std::pair<std::size_t, Duration>> history_;
  std::map<std::string_view, Violation> violations_;
  int history_count_ = 0;
  int restored_count_ = 0;
};

/// ZOMARA_EXPLORATION_DEPTH=3 takes about 150 times as long as the default.
std::size_t get_max_disturbance_count() {
  const char* const depth =
      std::getenv("ZOMARA_EXPLORATION_DEPTH");  // NOLINT(concurrency-mt-unsafe)
  return depth != nullptr ? std::stoul(depth) : 2;
}

struct DeviceExploration : testing::TestWithParam<std::tuple<bool, bool, Supervision>> {};

TEST_P(DeviceExploration, EveryHistoryKeepsTheInvariants) {
  const auto [has_counter, has_load, supervision] = GetParam();
  const ModelOptions options{has_counter, has_load, supervision};
  EXPECT_EQ(Explorer(options, 0, sample_period).get_restored_count(), 1);
  const Explorer explorer(options, get_max_disturbance_count(), sample_period);
  EXPECT_THAT(explorer.describe_violations(), testing::IsEmpty());
  // A gateway that never closed would keep every invariant.
  EXPECT_GT(explorer.get_restored_count(), explorer.get_history_count() / 20);
  RecordProperty("history_count", explorer.get_history_count());
  RecordProperty("restored_count", explorer.get_restored_count());
}

INSTANTIATE_TEST_SUITE_P(Wirings, DeviceExploration,
                         testing::Combine(testing::Bool(), testing::Bool(),
                                          testing::Values(Supervision::inputs,
                                                          Supervision::interlock,
                                                          Supervision::none)));

using History = std::vector<std::pair<Disturbance, Duration>>;

/// Returns the invariant that `history` breaks, or an empty string.
std::string_view run_history(bool has_counter, const History& history) {
  SwitchingModel model({has_counter, true, Supervision::interlock});
  for (const auto& [disturbance, offset] : history) {
    while (model.get_offset() < offset) {
      model.run_step();
    }
    model.apply_disturbance(disturbance);
  }
  while (!model.is_settled()) {
    model.run_step();
  }
  model.check_final_state();
  return model.get_violation();
}

// Each of these broke an invariant, and has more disturbances than the default exploration.
TEST(DeviceHistory, KeepsTheInvariantsThroughThreeDisturbances) {
  using enum Disturbance;
  for (const auto& [has_counter, history] : std::vector<std::pair<bool, History>>{
           {false, {{device_outage, 20ms}, {stream_outage, 600ms}, {crew_closes_and_opens, 1s}}},
           {true,
            {{reboot_with_empty_disk, 800ms}, {crew_closes_and_opens, 1400ms}, {failover, 1520ms}}},
           {true,
            {{reboot_with_empty_disk, 800ms}, {crew_closes_and_opens, 1500ms}, {failover, 1520ms}}},
           {true, {{crew_opens, -40ms}, {slow_read, -40ms}, {failover, 40ms}}},
           {true, {{reboot_with_empty_disk, 80ms}, {crew_closes, 400ms}, {failover, 800ms}}}}) {
    EXPECT_EQ(run_history(has_counter, history), "")
        << disturbance_names.at(to_index(history[0].first));
  }
}

TEST(PlantedDeviceFault, EachIsFound) {
  using enum PlantedFault;
  constexpr std::string_view wrong_closing = "a locally opened breaker is closed";
  for (const auto& [options, expected] : std::vector<std::pair<ModelOptions, std::string_view>>{
           {{false, true, Supervision::interlock, ignores_unobserved_flag}, wrong_closing},
           {{true, true, Supervision::inputs, ignores_close_block}, wrong_closing},
           {{true, true, Supervision::none, assumes_supervision}, wrong_closing},
           {{false, false, Supervision::inputs, releases_lockout}, "two pulses"},
           {{true, true, Supervision::inputs, forgets_coils}, "a coil stays on"},
           {{false, true, Supervision::inputs, skips_confirmation}, "is not counted"},
           {{true, false, Supervision::inputs, ignores_counter}, "is not counted"},
           {{true, true, Supervision::inputs, renews_queued_command}, "an expired command"}}) {
    EXPECT_THAT(Explorer(options, 2, 4 * sample_period).describe_violations(),
                testing::Contains(testing::HasSubstr(std::string(expected))))
        << "planted_fault " << int{to_index(options.planted_fault)};
  }
}

}  // namespace
}  // namespace zomara

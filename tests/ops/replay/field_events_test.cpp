#include <algorithm>
#include <cmath>
#include <numbers>

#include <fmt/core.h>
#include <gtest/gtest.h>

#include "common/core/random.hpp"
#include "common/input/files.hpp"
#include "common/input/grid_files.hpp"
#include "common/input/system_options.hpp"
#include "ops/replay/relay_replay.hpp"
#include "support/temporary_directory.hpp"

#include "support/input_error.hpp"

namespace zomara {
namespace {

constexpr double two_pi = 2 * std::numbers::pi;
constexpr double event_s = 6;
constexpr std::uint64_t seed_count = 25;

/// Builds a 16 s record from closed forms that share nothing with the plant or the signatures.
class FieldRecord {
 public:
  FieldRecord(double nominal_hz, std::uint64_t seed) : nominal_hz_(nominal_hz), random_(seed) {
    const double noise_pu = random_.draw_uniform(0.0001, 0.0005);
    for (int index = 0; index < 800; ++index) {
      samples_.push_back({0.02 * index, nominal_hz + 0.001 * random_.draw_normal(),
                          1 + noise_pu * random_.draw_normal()});
    }
  }

  /// Mains at a socket: wander, and nearby switching that steps voltage and phase.
  void add_ambient_noise() {
    double wander_hz = 0;
    double level_pu = 0;
    double spike_hz = 0;
    for (RecordedSample& sample : samples_) {
      const double step_pu = random_.draw_bernoulli(0.01) ? 0.003 * random_.draw_normal() : 0;
      wander_hz = 0.999 * wander_hz + 0.0005 * random_.draw_normal();
      level_pu = 0.998 * level_pu + step_pu;
      spike_hz = spike_hz / 2 + 5 * step_pu;
      sample.frequency_hz += wander_hz + spike_hz + 0.002 * random_.draw_normal();
      sample.voltage_pu += level_pu;
    }
  }

  void add_loss() {
    const double rocof_hz_per_s = random_.draw_uniform(0.3, 1.5);
    const double dip_pu = random_.draw_uniform(0, 0.02);
    edit_samples(100, [&](RecordedSample& sample, double age_s) {
      sample.frequency_hz += 4 * rocof_hz_per_s * std::expm1(-age_s / 4);
      sample.voltage_pu -= dip_pu * std::exp(-age_s / 0.7);
    });
  }

  void add_motor_backfeed() {
    const double decay_hz_per_s = random_.draw_uniform(2, 15);
    const double time_constant_s = random_.draw_uniform(0.15, 0.6);
    edit_samples(random_.draw_uniform(0.3, 2), [&](RecordedSample& sample, double age_s) {
      sample.frequency_hz -= decay_hz_per_s * age_s;
      sample.voltage_pu *= std::exp(-age_s / time_constant_s);
    });
  }

  void add_fuse_failure() {
    const double offset_hz = random_.draw_uniform(1, 10);
    const double voltage_pu = random_.draw_uniform(0, 0.67);
    edit_samples(100, [&](RecordedSample& sample, double /*age_s*/) {
      sample.frequency_hz -= offset_hz;
      sample.voltage_pu *= voltage_pu;
    });
  }

  /// Up to five samples are zeros, NaN, repeats or absent.
  void add_dropout() {
    const auto first = std::ranges::lower_bound(samples_, event_s + random_.draw_uniform(0, 0.2),
                                                {}, &RecordedSample::time_s);
    const auto last = std::next(first, static_cast<int>(1 + random_.draw_index(5)));
    const std::array<RecordedSample, 3> values = {{{0, 0, 0}, {0, NAN, NAN}, *std::prev(first)}};
    const std::size_t kind = random_.draw_index(values.size() + 1);
    if (kind == values.size()) {
      samples_.erase(first, last);
      return;
    }
    std::for_each(first, last, [&](RecordedSample& sample) {
      sample = {sample.time_s, values[kind].frequency_hz, values[kind].voltage_pu};
    });
  }

  void add_forced_oscillation() {
    const double amplitude_hz = random_.draw_uniform(0.02, 0.18);
    const double period_s = random_.draw_uniform(0.7, 5);
    const double amplitude_pu = random_.draw_uniform(-0.01, 0.01);
    edit_samples(100, [&](RecordedSample& sample, double age_s) {
      sample.frequency_hz -= amplitude_hz * std::sin(two_pi * age_s / period_s);
      sample.voltage_pu += amplitude_pu * std::sin(two_pi * age_s / period_s);
    });
  }

  /// A fault, after which stalled motors hold voltage and phase down for seconds.
  void add_delayed_recovery() {
    const double depth_pu = random_.draw_uniform(0.1, 0.6);
    const double shift_cycles = random_.draw_uniform(3, 25) / 360;
    const double fault_s = random_.draw_uniform(0.06, 0.2);
    const double recovery_s = random_.draw_uniform(1, 6);
    const auto get_share = [&](double age_s) {
      const double share = age_s < fault_s ? 1 : 0.45 * std::exp((fault_s - age_s) / recovery_s);
      return age_s < 0 ? 0 : share;
    };
    edit_samples(100, [&](RecordedSample& sample, double age_s) {
      sample.frequency_hz -= shift_cycles * (get_share(age_s) - get_share(age_s - 0.04)) / 0.04;
      sample.voltage_pu -= depth_pu * get_share(age_s);
    });
  }

  /// The time at which a loss has lowered frequency by 1.2%.
  double find_deadline_s() const {
    return std::ranges::find_if(samples_,
                                [this](const RecordedSample& sample) {
                                  return sample.voltage_pu > 0 &&
                                         sample.frequency_hz < 0.988 * nominal_hz_;
                                })
        ->time_s;
  }

  std::optional<double> find_opening_time_s(const RelayReplay& replay) const {
    std::string text = "time_s,frequency_hz,voltage_pu\n";
    for (const RecordedSample& sample : samples_) {
      text += fmt::format("{:.2f},{:.5f},{:.5f}\n", sample.time_s, sample.frequency_hz,
                          sample.voltage_pu);
    }
    const TemporaryDirectory directory;
    write_file(directory / "record.csv", text);
    return replay.find_opening_time_s(load_recording(directory / "record.csv", {nominal_hz_}));
  }

 private:
  /// Passes each sample of the event, and its time from `event_s`, to `edit_sample`.
  template <typename Editor>
  void edit_samples(double duration_s, const Editor& edit_sample) {
    for (RecordedSample& sample : samples_) {
      if (const double age_s = sample.time_s - event_s; age_s >= 0 && age_s < duration_s) {
        edit_sample(sample, age_s);
      }
    }
  }

  double nominal_hz_;
  Random random_;
  Recording samples_;
};

using Effects = std::map<std::string_view, void (FieldRecord::*)()>;

/// The parameter is the nominal frequency.
class FieldEvents : public testing::TestWithParam<double> {
 protected:
  const RelayReplay replay{load_grid(), {make_default_options(GetParam())}};
};

TEST_P(FieldEvents, OpenNothingWithoutALoss) {
  for (const auto& [name, add_effect] :
       Effects{{"ambient noise", &FieldRecord::add_ambient_noise},
               {"motor backfeed", &FieldRecord::add_motor_backfeed},
               {"fuse failure", &FieldRecord::add_fuse_failure},
               {"dropout", &FieldRecord::add_dropout},
               {"forced oscillation", &FieldRecord::add_forced_oscillation},
               {"delayed recovery", &FieldRecord::add_delayed_recovery}}) {
    for (std::uint64_t seed = 1; seed <= seed_count; ++seed) {
      FieldRecord record(GetParam(), seed);
      (record.*add_effect)();
      EXPECT_EQ(record.find_opening_time_s(replay), std::nullopt) << name << ", seed " << seed;
    }
  }
}

TEST_P(FieldEvents, OpenInTimeOnALossThatMatchesNoSignature) {
  for (const auto& [name, add_effect] : Effects{{"ambient noise", &FieldRecord::add_ambient_noise},
                                                {"dropout", &FieldRecord::add_dropout}}) {
    for (std::uint64_t seed = 1; seed <= seed_count; ++seed) {
      FieldRecord record(GetParam(), seed);
      record.add_loss();
      (record.*add_effect)();
      const double opening_s = record.find_opening_time_s(replay).value_or(INFINITY);
      EXPECT_GT(opening_s, event_s) << name << ", seed " << seed;
      EXPECT_LE(opening_s, record.find_deadline_s() + 1e-6) << name << ", seed " << seed;
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Replay, FieldEvents, testing::Values(50, 60),
                         testing::PrintToStringParamName());

TEST(RelayReplayResolution, RefusesAFallThatRoundingHidesFromTheRelay) {
  Recording recording;
  for (int index = 0; index < 100; ++index) {
    recording.push_back({0.02 * index, std::round(500 - 0.18 * index) / 10, 1});
  }
  EXPECT_INPUT_ERROR(RelayReplay(load_grid()).find_opening_time_s(recording),
                     "resolution is too coarse");
}

}  // namespace
}  // namespace zomara

#include <fmt/core.h>

#include "coordinator/node/armed_cluster.hpp"

namespace zomara {
namespace {

using testing::ElementsAre;
using testing::Field;
using testing::HasSubstr;
using testing::IsEmpty;

/// Only unit 0 has a meter.
struct MeterAlarms : ArmedCluster {
  MeterAlarms() { set_metered_units(); }

  void set_metered_units() {
    for (const TestNode& node : nodes) {
      node.coordinator->set_metered_units(now.grid, {UnitId{0}});
    }
  }

  wire::Message make_summary() const {
    wire::Message message;
    message.mutable_meter_summary()->set_interval_index(now.grid.time_since_epoch() / 1s - 1);
    wire::MeterRange& range = *message.mutable_meter_summary()->add_ranges();
    const bool is_online = unit_output_mw[0] > 0 && !shows_trip;
    const double output_mw = is_online ? gain * unit_output_mw[0] : 0;
    range.set_was_online(is_online);
    range.set_was_offline(!is_online);
    range.set_min_mw(static_cast<float>(output_mw * (1 - noise_ratio)));
    range.set_max_mw(static_cast<float>(output_mw * (1 + noise_ratio)));
    return message;
  }

  void run_meter(int duration_s) {
    for (int time_s = 0; time_s < duration_s; ++time_s) {
      deliver_message({Role::concentrator, 0}, make_summary());
      run_for(1s);
    }
  }

  MeterHealth get_health() const { return get_follower().get_meter_health(now).at(UnitId{0}); }

  std::vector<Alarm> list_meter_alarms() const {
    std::vector<Alarm> alarms = get_follower().get_alarms();
    std::erase_if(alarms, [](const Alarm& alarm) { return !alarm.id.starts_with("meter_"); });
    return alarms;
  }

  double gain = 1;
  double noise_ratio = 0.01;
  bool shows_trip = false;
};

TEST_F(MeterAlarms, NameMeterThatNeverReportsOrStops) {
  const auto is_silent = ElementsAre(
      Field(&Alarm::message, fmt::format("Meters with no valid reading: {}.", grid.units[0].name)));
  run_for(5s);
  EXPECT_THAT(list_meter_alarms(), IsEmpty());
  run_for(7s);
  EXPECT_THAT(list_meter_alarms(), is_silent);
  run_meter(10);
  EXPECT_EQ(get_health(), MeterHealth::healthy);
  EXPECT_THAT(list_meter_alarms(), IsEmpty());
  run_for(4s);
  EXPECT_THAT(list_meter_alarms(), is_silent);
}

TEST_F(MeterAlarms, NameWrongGainStatusAndFrozenValues) {
  gain = 1.04;
  run_meter(10);
  EXPECT_EQ(get_health(), MeterHealth::healthy);
  for (const double wrong_gain : {1.1, 0.9}) {
    gain = wrong_gain;
    run_meter(10);
    EXPECT_THAT(list_meter_alarms(),
                ElementsAre(Field(&Alarm::message, HasSubstr("wrong_output"))));
  }
  gain = 1;
  shows_trip = true;
  run_meter(10);
  EXPECT_EQ(get_health(), MeterHealth::wrong_status);
  shows_trip = false;
  noise_ratio = 0;
  run_meter(10);
  EXPECT_EQ(get_health(), MeterHealth::frozen);
}

TEST_F(MeterAlarms, TrueTripRaisesNoneWhileTelemetryLags) {
  run_meter(10);
  // The meter shows the trip from the previous interval on, 2 to 3 s before the scans, which are
  // dated at their arrival.
  shows_trip = true;
  for (int time_s = 0; time_s < 12; ++time_s) {
    unit_output_mw[0] = time_s < 1 ? unit_output_mw[0] : 0;
    run_meter(1);
    EXPECT_EQ(get_health(), MeterHealth::healthy) << time_s;
  }
}

TEST_F(MeterAlarms, StayAcknowledgedThroughRestartAndStaleTelemetry) {
  gain = 2;
  run_meter(20);
  execute_command(AlarmAcknowledgement{"meter_disagrees"});
  restart_all_nodes();
  set_metered_units();
  run_meter(20);
  has_telemetry = false;
  run_meter(10);
  EXPECT_EQ(get_health(), MeterHealth::unverified);
  EXPECT_THAT(list_meter_alarms(), ElementsAre(Field(&Alarm::is_acknowledged, true)));
}

TEST_F(MeterAlarms, InvalidSummaryIsRejectedAndUnknownUnitIsIgnored) {
  MeterMonitor monitor(grid);
  wire::MeterSummary summary = make_summary().meter_summary();
  EXPECT_FALSE(monitor.add_summary(now.grid - 2s, summary));
  summary.mutable_ranges(0)->set_unit(grid.units.size());
  EXPECT_TRUE(monitor.add_summary(now.grid, summary));
  summary.mutable_ranges(0)->set_unit(0);
  summary.mutable_ranges(0)->set_min_mw(NAN);
  EXPECT_FALSE(monitor.add_summary(now.grid, summary));
  EXPECT_THAT(monitor.list_health(now.grid, true), IsEmpty());
}

}  // namespace
}  // namespace zomara

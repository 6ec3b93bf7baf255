#include <gmock/gmock.h>

#include "api_cluster.hpp"
#include "support/battery_grid.hpp"

namespace zomara {
namespace {

struct UnitsApi : testing::Test, ApiCluster {
  explicit UnitsApi(const SystemOptions& options = {})
      : ApiCluster(load_battery_grid(), {}, options) {}

  /// Reports B01 once a second. B02 is silent.
  void report_battery(int second_count, float offset_mw, float output_mw, float energy_mwh = 10) {
    for (int second = 0; second < second_count; ++second) {
      wire::Message message;
      message.mutable_meter_summary()->set_interval_index(now.grid.time_since_epoch() / 1s - 1);
      wire::MeterRange& range = *message.mutable_meter_summary()->add_ranges();
      range.set_unit(14);
      range.set_was_online(true);
      range.set_min_mw(output_mw);
      range.set_max_mw(output_mw);
      range.set_offset_mw(offset_mw);
      range.set_energy_mwh(energy_mwh);
      send_message(Role::concentrator, message);
      advance_time(1s);
    }
  }

  wire::TableHeader get_header() {
    return get_coordinator(get_leader()).get_state().tables.records.back().header();
  }
};

TEST_F(UnitsApi, TableHasHeadroomThatEnergySustains) {
  report_battery(2, 0, -5);
  const Json units = read_json("/units");
  EXPECT_EQ(units["battery_mw"], 30);
  EXPECT_EQ(units["items"][0]["charge_percent"], 40);
  EXPECT_EQ(units["items"][1]["state"], "silent");
  report_battery(2, 0, 0, 0.6F);
  EXPECT_NEAR(get_header().battery_mw(), 6, 1e-3);
}

TEST_F(UnitsApi, DisarmingIsCommittedAndAudited) {
  EXPECT_THAT(get_header().armed_units(), testing::ElementsAre(14, 15));
  EXPECT_EQ(send_command("/settings", {{"units", {"G01"}}, {"is_armed", true}})["message"],
            "unit G01 has no armed_for in units.csv");
  EXPECT_EQ(send_command("/settings", {{"units", {"b01"}}, {"is_armed", false}})["accepted"], true);
  restart_last_coordinator();
  report_battery(6, 0, 0);
  EXPECT_THAT(get_header().armed_units(), testing::ElementsAre(15));
  EXPECT_EQ(get_header().battery_mw(), 0);
  EXPECT_THAT(read_json("/audit").dump(), testing::HasSubstr("disarm B01"));
}

TEST_F(UnitsApi, IncidentListsReliefApartFromShedLoad) {
  report_battery(2, 0, 1);
  report_battery(4, 20, 19);
  EXPECT_THAT(read_json("/alarms").dump(), testing::HasSubstr("B01 (relief)"));
  restart_last_coordinator();
  report_battery(12, 20, 19);
  const Json incidents = read_json("/incidents");
  ASSERT_EQ(incidents["total_count"], 1);
  EXPECT_EQ(incidents["items"][0]["shed_mw"], 0);
  EXPECT_THAT(incidents["items"][0]["battery_mw"].get<double>(), testing::DoubleNear(18, 2));
  EXPECT_THAT(send_request(make_read("/incidents/1/report")).body,
              testing::HasSubstr("<td>B01</td><td>relief</td>"));
}

using KnownIssueBatteryReport = UnitsApi;

/// Only the rise from 13 to 19 MW belongs to the second incident, so it should have 6 MW.
TEST_F(KnownIssueBatteryReport, SecondIncidentCountsTheReliefOfTheFirst) {
  report_battery(2, 0, 0);
  report_battery(60, 13, 13);
  simulate_incident();
  report_battery(20, 19, 19);
  const Json incidents = read_json("/incidents")["items"];
  ASSERT_EQ(incidents.size(), 2);
  EXPECT_EQ(incidents[1]["battery_mw"], 19);
}

struct ShadowedUnitsApi : UnitsApi {
  ShadowedUnitsApi() : UnitsApi({.start_in_shadow = true}) {}
};

TEST_F(ShadowedUnitsApi, UnitsStartDisarmed) {
  EXPECT_THAT(get_header().armed_units(), testing::IsEmpty());
  send_command("/settings", {{"units", {"B02"}}, {"is_armed", true}});
  advance_time(2s);
  EXPECT_THAT(get_header().armed_units(), testing::ElementsAre(15));
}

}  // namespace
}  // namespace zomara

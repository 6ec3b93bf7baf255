#include <gmock/gmock.h>

#include "api_cluster.hpp"

namespace zomara {
namespace {

using testing::HasSubstr;

struct IncidentApi : testing::Test, ApiCluster {
  Json read_incident() { return read_json("/incidents/1").at("incident"); }
  std::string read_report() { return send_request(make_read("/incidents/1/report")).body; }
};

TEST_F(IncidentApi, IsListedWhileInProgressWithNoPromiseHeld) {
  simulate_incident();
  advance_time(1s);
  EXPECT_EQ(read_incident()["is_ongoing"], true);
  EXPECT_THAT(read_report(), Not(HasSubstr("<td>held</td>")));
  advance_time(15s);
  EXPECT_EQ(read_incident()["is_ongoing"], false);
  EXPECT_EQ(read_json("/incidents")["total_count"], 1);
}

TEST_F(IncidentApi, EstimatesALostLoadAndAgreesWithTheOverview) {
  simulate_incident();
  open_breaker(FeederId{3}, wire::CAUSE_UNKNOWN);
  advance_time(15s);
  const Json incident = read_incident();
  EXPECT_NEAR(incident["shed_mw"], 1.35 + 2.05 + 2.14 + grid.feeders[3].peak_mw, 1e-3);
  EXPECT_EQ(incident["shed_mw"], read_json("/status")["fleet"]["shed_mw"]);
  EXPECT_EQ(incident["estimated_count"], 1);
  EXPECT_THAT(read_report(), HasSubstr("shed about"));
}

TEST_F(IncidentApi, WithoutSamplesOfTheTripHasNoNadirAndNoVerdict) {
  is_fleet_connected = false;
  simulate_incident();
  advance_time(2s);
  is_fleet_connected = true;
  advance_time(15s);
  EXPECT_TRUE(read_incident().at("nadir_hz").is_null());
  EXPECT_THAT(read_report(), HasSubstr("<td>1 frequency</td><td>cannot be judged</td>"));
  EXPECT_THAT(read_report(), HasSubstr("The nadir was not recorded"));
}

TEST_F(IncidentApi, RecoveryIsTimedFromTheOnsetAndNotFromTheTelemetry) {
  has_plant = false;
  output_mw.back() = 0;
  frequency_hz = 49.7F;
  advance_time(4s);
  has_plant = true;
  advance_time(7s);
  frequency_hz = 50;
  advance_time(15s);
  EXPECT_THAT(read_report(), HasSubstr("<td>1 frequency</td><td>BROKEN</td>"));
  EXPECT_THAT(read_report(), HasSubstr("until 11.0 s after the onset"));
}

TEST_F(IncidentApi, ReasonReachesTheLogTheCsvAndTheReport) {
  const std::string name = read_json("/table")["items"][0]["feeder"];
  wire::TripReason& reason =
      *open_breaker(*find_by_name<FeederId>(grid.feeders, name)).mutable_reason();
  reason.set_rule(wire::RULE_FLEET_BOUND);
  reason.set_unit(0);
  reason.set_bound_mw(1.25);
  reason.set_rank(1);
  open_breaker(FeederId{400}).mutable_reason()->set_unit(999);
  advance_time(15s);
  const Json entries = read_json("/log")["items"];
  EXPECT_EQ(entries[0]["reason"], Json::parse(R"({"rule": "fleet_bound", "unit": "G01",
      "bound_mw": 1.25, "rank": 1, "preceding_mw": 0, "unavailable_mw": 0})"));
  EXPECT_TRUE(entries.at(1).at("reason").is_null());
  EXPECT_THAT(send_request(make_read("/log.csv")).body,
              HasSubstr(R"(,fleet_bound,"G01",1.25,1,0,0)"));
  EXPECT_THAT(read_report(), HasSubstr("<td>fleet_bound</td><td>G01</td><td>1.25</td>"));
  EXPECT_THAT(read_json("/incidents/1")["next_rank"].get<std::string>(),
              testing::StartsWith("Rank 2 "));
}

TEST_F(IncidentApi, BlackoutHasNoFrequencyAndIsNotSteady) {
  EXPECT_EQ(read_json("/status")["frequency_state"], "steady");
  frequency_hz = 0;
  advance_time(2s);
  const Json status = read_json("/status");
  EXPECT_EQ(status["frequency_state"], "no_voltage");
  EXPECT_TRUE(status.at("frequency_hz").is_null());
  EXPECT_THAT(read_json("/alarms").dump(), HasSubstr("grid_deenergized"));
}

}  // namespace
}  // namespace zomara

#include <set>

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

TEST_F(IncidentApi, OpeningTimeBoundsTheTableAgeOfAnInheritedTrip) {
  simulate_incident();
  wire::LogRecord& record = open_breaker(FeederId{3});
  record.clear_command_ns();
  record.clear_load_mw();
  advance_time(15s);
  EXPECT_THAT(
      read_report(),
      HasSubstr("<td>2 fresh table</td><td>held</td><td>The oldest table used was at most"));
  EXPECT_NEAR(read_json("/log?order=newest")["items"][0]["estimated_load_mw"],
              grid.feeders[3].peak_mw, 1e-3);
}

TEST_F(IncidentApi, TableAgeOfAnUndatedTripCannotBeJudged) {
  simulate_incident();
  wire::LogRecord& record = open_breaker(FeederId{3});
  record.clear_command_ns();
  record.clear_opened_ns();
  advance_time(15s);
  EXPECT_THAT(read_report(), HasSubstr("<td>2 fresh table</td><td>cannot be judged</td>"));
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

TEST_F(IncidentApi, OnsetIsAnIntervalIfNoSampleOrOpeningDatesTheTrip) {
  is_fleet_connected = false;
  has_plant = false;
  advance_time(5s);
  const double trip_s = to_seconds(now.grid.time_since_epoch());
  output_mw.back() = 0;
  advance_time(25s);
  is_fleet_connected = true;
  has_plant = true;
  advance_time(15s);
  EXPECT_THAT(read_report(), HasSubstr("Onset between"));
  const Json incident = read_incident();
  EXPECT_LT(incident.at("earliest_onset_s").get<double>(), trip_s);
  EXPECT_GT(incident.at("onset_s").get<double>(), trip_s);
}

TEST_F(IncidentApi, OnsetIsExactIfSamplesDateTheTrip) {
  frequency_hz = 49.7F;
  advance_time(1s);  // The fixture dates its telemetry 1 s back.
  output_mw.back() = 0;
  advance_time(3s);
  EXPECT_THAT(read_report(), HasSubstr("Onset at"));
  EXPECT_TRUE(read_incident().at("earliest_onset_s").is_null());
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

TEST_F(IncidentApi, IsUnchangedByATrimOfItsOpenings) {
  simulate_incident();
  advance_time(15s);
  for (BreakerState& breaker : breakers) {
    breaker.is_open = false;
  }
  const Json expected = read_json("/incidents/1");
  for (int trim_index = 0; trim_index < 2; ++trim_index) {
    advance_time(63s);
    const double before_s = to_seconds(now.grid.time_since_epoch()) - 61;
    ASSERT_EQ(send_command("/trim", {{"before_s", before_s}})["accepted"], true);
    EXPECT_EQ(read_json("/log")["total_count"], 0);
    EXPECT_EQ(read_incident(), expected["incident"]);
  }
  restart_last_coordinator();
  advance_time(5s);
  const HttpResponse response = wait_for_response(start_request(make_read("/incidents/1"), 1));
  EXPECT_EQ(Json::parse(response.body)["openings"], expected["openings"]);
}

TEST_F(IncidentApi, IncludesAnUntimedOpeningThatItCommanded) {
  simulate_incident();
  const GridTime command_time = now.grid;
  advance_time(20s);
  wire::LogRecord& record = open_breaker(FeederId{3});
  record.clear_opened_ns();
  record.set_command_ns(to_nanoseconds(command_time));
  advance_time(2s);
  EXPECT_EQ(read_incident()["opening_count"], 4);
  EXPECT_EQ(read_incident()["is_log_complete"], true);
}

TEST_F(IncidentApi, IsIncompleteIfALaterEntryWithoutAnyTimeMayBelongToIt) {
  isolated_substation = grid.feeders[400].substation;
  simulate_incident();
  advance_time(20s);
  isolated_substation.reset();
  open_breaker(FeederId{400}, wire::CAUSE_UNKNOWN);
  advance_time(2s);
  EXPECT_EQ(read_incident()["is_log_complete"], false);
}

TEST_F(IncidentApi, IsIncompleteIfOnlyAnUnreachableSubstationMayHaveShed) {
  advance_time(5s);
  isolated_substation = grid.feeders[400].substation;
  advance_time(5s);
  output_mw.back() = 0;
  advance_time(20s);
  EXPECT_EQ(read_incident()["is_log_complete"], false);
  isolated_substation.reset();
  advance_time(2s);
  EXPECT_EQ(read_incident()["is_log_complete"], true);
}

TEST_F(IncidentApi, ShedIsBrokenOnlyIfFrequencyConfirmsTheError) {
  simulate_incident();
  for (std::uint32_t feeder = 3; feeder < 60; ++feeder) {
    open_breaker(FeederId{feeder});
  }
  frequency_hz = 50.3F;
  advance_time(2s);
  frequency_hz = 50;
  advance_time(15s);
  EXPECT_THAT(read_report(), HasSubstr("<td>1 shed</td><td>cannot be judged</td>"));
  output_mw[output_mw.size() - 2] = 0;
  for (std::uint32_t feeder = 60; feeder < 160; ++feeder) {
    open_breaker(FeederId{feeder});
  }
  frequency_hz = 50.4F;
  advance_time(11s);
  frequency_hz = 50;
  advance_time(15s);
  EXPECT_THAT(send_request(make_read("/incidents/2/report")).body,
              HasSubstr("<td>1 shed</td><td>BROKEN</td>"));
}

TEST_F(IncidentApi, BlackoutHasNoRecoveryTimeAndNoConnectedLoad) {
  frequency_hz = 46.5F;
  advance_time(600ms);
  frequency_hz = 0;
  advance_time(15s);
  EXPECT_THAT(read_report(), HasSubstr("still below 49.8 Hz at the last sample"));
  EXPECT_THAT(read_report(), HasSubstr("the lowest sample was 46.500 Hz"));
  EXPECT_EQ(read_json("/status")["fleet"]["connected_mw"], 0);
}

TEST_F(IncidentApi, FeederFoundClosedByAFieldCheckIsNotListedAsOpen) {
  simulate_incident();
  isolated_substation = grid.feeders[0].substation;
  advance_time(15s);
  send_command("/field-checks", {{"substation", "S01"}, {"open_feeders", {"F001"}}});
  EXPECT_EQ(read_json("/restore")["total_count"], 1);
}

TEST_F(IncidentApi, EachOpeningIsJudgedInTheOrderOfItsOwnTable) {
  std::set<std::string> opened_names;
  // Opens the first closed feeder of the active order, after `skipped_count` others.
  const auto open_next_feeder = [&](std::size_t skipped_count) {
    const Json version = read_json("/status")["table"]["version"];
    const Json table = read_json("/table");
    for (const Json& row : table.at("items")) {
      const std::string name = row.at("feeder");
      if (!opened_names.contains(name) && skipped_count-- == 0) {
        opened_names.insert(name);
        return open_breaker(*find_by_name<FeederId>(grid.feeders, name)).set_table_version(version);
      }
    }
  };
  const Json second_feeder = read_json("/table")["items"][1]["feeder"];
  ASSERT_EQ(send_command("/settings",
                         {{"feeders", {second_feeder}}, {"continuity_price", 99}})["accepted"],
            true);
  advance_time(25s);
  frequency_hz = 49.6F;
  advance_time(1s);
  open_next_feeder(0);
  advance_time(15s);
  ASSERT_NE(read_json("/table")["items"][1]["feeder"], second_feeder);
  open_next_feeder(0);
  advance_time(1s);
  EXPECT_THAT(read_report(), HasSubstr("Relays that failed to act</h3><p>None."));
  open_next_feeder(1);
  frequency_hz = 50;
  advance_time(15s);
  EXPECT_THAT(read_report(), HasSubstr("<td>1 feeders inside the cut stayed closed."));
  EXPECT_THAT(read_report(), HasSubstr("The order changed during the incident"));
}

TEST_F(IncidentApi, OldTableOfACutOffRelayBlamesNoFeederThatHasOpenedSince) {
  const Json rows = read_json("/table").at("items");
  const auto open_rank = [&](std::size_t rank, wire::OpeningCause cause) -> wire::LogRecord& {
    const std::string name = rows.at(rank - 1).at("feeder");
    return open_breaker(*find_by_name<FeederId>(grid.feeders, name), cause);
  };
  open_rank(1, wire::CAUSE_ADAPTIVE);  // In an earlier incident.
  open_rank(2, wire::CAUSE_OPERATOR);
  advance_time(15s);
  open_rank(3, wire::CAUSE_ADAPTIVE).set_table_version(read_json("/status")["table"]["version"]);
  advance_time(500ms);
  open_rank(4, wire::CAUSE_ADAPTIVE);  // On version 1.
  advance_time(15s);
  const std::string report = send_request(make_read("/incidents/2/report")).body;
  EXPECT_TRUE(report.find("<td>3 order</td><td>held</td>") != std::string::npos);
}

TEST_F(IncidentApi, FeederThatAnOperatorHasJustOpenedHasNotFailedToAct) {
  const Json rows = read_json("/table")["items"];
  for (std::size_t index = 0; index < 5; ++index) {
    open_breaker(*find_by_name<FeederId>(grid.feeders, rows[index]["feeder"].get<std::string>()),
                 index == 0 ? wire::CAUSE_OPERATOR : wire::CAUSE_ADAPTIVE);
  }
  advance_time(15s);
  EXPECT_THAT(read_report(), HasSubstr("failed to act</h3><p>None."));
}

TEST_F(IncidentApi, FeederThatAnOperatorHadOpenedHasNotFailedToActAfterATrim) {
  const Json rows = read_json("/table")["items"];
  for (std::size_t index = 0; index < 5; ++index) {
    open_breaker(*find_by_name<FeederId>(grid.feeders, rows[index]["feeder"].get<std::string>()),
                 index == 0 ? wire::CAUSE_OPERATOR : wire::CAUSE_ADAPTIVE);
  }
  advance_time(15s);
  for (BreakerState& breaker : breakers) {
    breaker.is_open = false;
  }
  for (int trim_index = 0; trim_index < 2; ++trim_index) {
    advance_time(63s);
    const double before_s = to_seconds(now.grid.time_since_epoch()) - 61;
    ASSERT_EQ(send_command("/trim", {{"before_s", before_s}})["accepted"], true);
    ASSERT_EQ(read_json("/log")["total_count"], 0);
    EXPECT_TRUE(read_report().find("failed to act</h3><p>None.") != std::string::npos);
    EXPECT_EQ(read_incident()["opening_count"], 4);
  }
}

TEST_F(IncidentApi, OpeningFoundByAFieldCheckIsNeitherCommittedNorAFailure) {
  const Json rows = read_json("/table")["items"];
  const auto get_feeder = [&](const Json& row) {
    return *find_by_name<FeederId>(grid.feeders, row["feeder"].get<std::string>());
  };
  isolated_substation = grid[get_feeder(rows[0])].substation;
  for (std::size_t index = 1; index < 10; ++index) {
    if (rows[index]["substation"] != rows[0]["substation"]) {
      open_breaker(get_feeder(rows[index]));
    }
  }
  advance_time(32s);
  const Json feeders = Json::array({rows[0]["feeder"]});
  send_command("/field-checks", {{"substation", rows[0]["substation"]}, {"open_feeders", feeders}});
  EXPECT_THAT(read_report(), HasSubstr("failed to act</h3><p>None."));
  EXPECT_THAT(read_json("/restore").dump(), Not(HasSubstr("every opening is committed")));
  ASSERT_EQ(send_command("/restore")["accepted"], true);
  advance_time(60s);
  EXPECT_THAT(send_command("/restore").dump(), HasSubstr("field check"));
}

}  // namespace
}  // namespace zomara

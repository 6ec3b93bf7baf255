#include "coordinator/node/armed_cluster.hpp"
#include "coordinator/state/incidents.hpp"

namespace zomara {
namespace {

struct IncidentRecording : ArmedCluster {
  IncidentRecording() { run_for(10s); }

  void trip_unit() {
    unit_output_mw[0] = 0;
    frequency_hz = 49.5;
    deliver_records({open_breaker(0)});
    run_for(2s);
    frequency_hz = 50;
  }

  void stop_cluster(Duration duration) {
    for (TestNode& node : nodes) {
      node.coordinator.reset();
    }
    run_for(duration);
    restart_all_nodes();
  }

  stored::Incident wait_for_only_incident() {
    run_for(20s);
    EXPECT_EQ(list_stored_incidents(get_leader().get_state()).size(), 1);
    return get_leader().get_state().incidents.at(0);
  }
};

struct ClusterOutage : IncidentRecording, testing::WithParamInterface<int> {};

TEST_P(ClusterOutage, KeepsAnIncidentInProgress) {
  const GridTime onset = now.grid;
  trip_unit();
  run_for(5s);
  stop_cluster(GetParam() * 1s);
  const stored::Incident incident = wait_for_only_incident();
  EXPECT_LE(std::chrono::abs(to_grid_time(incident.onset_ns()) - onset), 100ms);
  EXPECT_EQ(incident.losses_size(), 1);
  EXPECT_EQ(summarize_trace(incident).nadir_hz, 49.5);
  EXPECT_FALSE(summarize_trace(incident).is_complete);
}

INSTANTIATE_TEST_SUITE_P(Seconds, ClusterOutage, testing::Values(1, 20, 200));

TEST_F(IncidentRecording, RestartedLeaderCompletesTheTraceFromTheStore) {
  trip_unit();
  const std::size_t leader = get_leader_index();
  restart_node((leader + 1) % nodes.size());
  restart_node((leader + 2) % nodes.size());
  run_for(3s);
  nodes[leader].coordinator.reset();
  EXPECT_TRUE(summarize_trace(wait_for_only_incident()).is_complete);
}

TEST_F(IncidentRecording, TripDuringAnOutageHasItsUnitAndOpeningsAndNoNadir) {
  unit_output_mw[0] = 0;
  const wire::LogRecord record = open_breaker(0);
  stop_cluster(40s);
  run_for(1s);
  deliver_records({record});
  const stored::Incident incident = wait_for_only_incident();
  EXPECT_EQ(incident.onset_ns(), record.opened_ns());
  EXPECT_EQ(incident.losses_size(), 1);
  EXPECT_EQ(summarize_trace(incident).nadir_hz, std::nullopt);
}

TEST_F(IncidentRecording, LongExcursionIsSplitWithoutOverlap) {
  frequency_hz = 49.7;
  run_for(100s);
  frequency_hz = 50;
  run_for(15s);
  const auto& incidents = get_leader().get_state().incidents;
  ASSERT_EQ(incidents.size(), 2);
  EXPECT_GT(incidents[1].onset_ns(), incidents[0].end_ns());
}

TEST(NominalFrequency, ThatContradictsTheMeasurementsArmsNothing) {
  TestCluster cluster;
  cluster.frequency_hz = 60;
  const auto is_armed = [&] {
    return std::ranges::count(cluster.rows, wire::FEEDER_ARMED, &wire::TableRow::state) > 0;
  };
  EXPECT_FALSE(cluster.run_until(is_armed));
  EXPECT_THAT(
      cluster.get_follower().get_alarms(),
      Contains(AllOf(testing::Field(&Alarm::severity, AlarmSeverity::critical),
                     Field(&Alarm::message, testing::HasSubstr("60.0 Hz and nominal_hz is 50")))));
  const auto coverage = cluster.get_leader().get_coverage(cluster.now);
  EXPECT_EQ(std::ranges::count_if(coverage, &Coverage::is_uncovered), 5);
}

TEST(NominalFrequency, IsNotDoubtedInAnEmergencyOrForASpikeAfterABlackout) {
  TestCluster cluster;
  cluster.frequency_hz = 47.5;
  cluster.run_for(5s);
  cluster.frequency_hz = 0;
  cluster.run_for(5s);
  cluster.frequency_hz = 60;
  cluster.run_for(1s);
  EXPECT_EQ(cluster.rows.at(0).state(), wire::FEEDER_ARMED);
}

TEST_F(IncidentRecording, SizesATripWhoseOutputFallsOneScanBeforeItsStatus) {
  const double expected_mw = unit_output_mw[1];
  unit_output_mw[0] = 0.01;
  unit_output_mw[1] *= 0.4;
  frequency_hz = 49.5;
  run_for(telemetry_period);
  unit_output_mw[1] = 0;
  trip_unit();
  const stored::Incident incident = wait_for_only_incident();
  ASSERT_EQ(incident.losses_size(), 2);
  EXPECT_EQ(incident.losses(0).output_mw(), 40);
  EXPECT_EQ(incident.losses(1).output_mw(), expected_mw);
}

TEST_F(IncidentRecording, KeepsBothTripsOfOneUnit) {
  trip_unit();
  unit_output_mw[0] = 19;
  run_for(6s);
  unit_output_mw[0] = 0;
  const stored::Incident incident = wait_for_only_incident();
  ASSERT_EQ(incident.losses_size(), 2);
  EXPECT_EQ(incident.losses(0).output_mw(), 40);
  EXPECT_EQ(incident.losses(1).output_mw(), 19);
}

TEST_F(IncidentRecording, UnitThatRampsDownDuringAnIncidentHasNotTripped) {
  frequency_hz = 49.7;
  for (int output_mw = 32; output_mw >= 0; output_mw -= 8) {
    unit_output_mw[0] = output_mw + 0.01;
    run_for(telemetry_period);
  }
  unit_output_mw[0] = 0;
  frequency_hz = 50;
  EXPECT_EQ(wait_for_only_incident().losses_size(), 0);
}

TEST_F(IncidentRecording, TrimMarksTheIncidentsWhoseOpeningsItCannotKeep) {
  trip_unit();
  const GridTime onset = to_grid_time(wait_for_only_incident().onset_ns());
  const CommittedState& state = get_leader().get_state();
  // Without `max_entry_count`, the checkpoint is as release 0.2.0 wrote it.
  const auto is_marked = [&](std::optional<std::size_t> max_entry_count) {
    stored::LogBatch batch;
    batch.set_committed_ns(to_nanoseconds(now.grid));
    *batch.mutable_checkpoint() = state.log.make_checkpoint(
        state.log.select_trim(now.grid, {}, [](const auto&) { return false; }));
    if (max_entry_count) {
      retain_incident_openings(state, *max_entry_count, *batch.mutable_checkpoint());
    }
    EventLog log = state.log;
    log.apply_batch(batch);
    log.trim_batches(1);
    return log.get_incomplete_until() >= onset;
  };
  EXPECT_FALSE(is_marked(1));
  EXPECT_TRUE(is_marked(0));
  EXPECT_TRUE(is_marked(std::nullopt));
}

}  // namespace
}  // namespace zomara

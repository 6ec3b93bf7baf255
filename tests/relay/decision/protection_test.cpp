#include "relay/decision/protection.hpp"

#include <gtest/gtest.h>

#include "common/input/grid_files.hpp"
#include "relay/decision/tables.hpp"
#include "sim/plant/plant.hpp"

namespace zomara {
namespace {

constexpr Duration loss_time = 2007ms;

/// One relay on the simulated plant. No command reaches a breaker.
class SingleRelay {
 public:
  explicit SingleRelay(std::uint32_t rank, Duration table_lifetime = 28s,
                       const SystemOptions& options = {})
      : plant_(grid_, {.output_mw = grid_.dispatches[0].output_mw}, start_time),
        protection_({.fixed_stage = FixedStage{48.78, 0.06}, .options = options}) {
    const auto header = make_header(7, 0s);
    header->set_online_units((1U << grid_.units.size()) - 1);
    for (const double output_mw : grid_.dispatches[0].output_mw) {
      header->add_unit_output_mw(static_cast<float>(output_mw));
    }
    protection_.set_model(
        parse_response_model(build_response_models(grid_, header->online_units(), options)[0]));
    protection_.set_table(header, make_row(0, rank), MonotonicTime(table_lifetime));
  }

  void schedule_event(PlantEvent event = UnitTrip{}) {
    plant_.schedule_event(start_time + loss_time, std::move(event));
  }

  void run_until(Duration elapsed, bool is_paused = false) {
    while (plant_.get_time() < start_time + elapsed) {
      plant_.advance_sample();
      if (!is_paused) {
        protection_.handle_sample(get_now(), plant_.get_samples()[0], output_);
        record_output();
      }
    }
  }

  /// A current status that counts the relay, with no notice and no load.
  wire::IncidentStatus make_status() const {
    wire::IncidentStatus status;
    status.set_sent_ns(to_nanoseconds(plant_.get_time()));
    status.set_as_of_ns(status.sent_ns());
    status.set_lease_expiry_ns(to_nanoseconds(plant_.get_time() + 40ms));
    status.set_participation(wire::PARTICIPATION_COUNTED);
    status.set_order_id(1);
    status.set_incident_end_ns(status.sent_ns());
    return status;
  }

  void receive_status(const wire::IncidentStatus& status) {
    protection_.handle_status(get_now(), status, output_);
    record_output();
  }

  void receive_notice(std::uint32_t rank, Duration age = 0s,
                      wire::Participation participation = wire::PARTICIPATION_COUNTED,
                      Duration lease_duration = 40ms, std::uint64_t order_id = 1) {
    wire::IncidentStatus status = make_status();
    status.set_lease_expiry_ns(to_nanoseconds(plant_.get_time() + lease_duration));
    status.set_participation(participation);
    status.mutable_notice()->set_order_id(order_id);
    status.mutable_notice()->set_rank(rank);
    status.mutable_notice()->set_issued_ns(to_nanoseconds(plant_.get_time() - age));
    receive_status(status);
  }

  void receive_order(std::uint64_t order_id, Duration onset) {
    wire::IncidentStatus status = make_status();
    status.set_onset_ns(to_nanoseconds(start_time + onset));
    status.set_order_id(order_id);
    status.mutable_load();
    receive_status(status);
  }

  std::vector<TripDecision> trips;
  std::uint32_t rank_noticed_with_trip = 0;

 private:
  Now get_now() const { return make_now(plant_.get_time() - start_time); }

  void record_output() {
    if (output_.trip) {
      trips.push_back(*output_.trip);
      rank_noticed_with_trip =
          output_.signal ? output_.signal->incident_signal().notice().rank() : 0;
    }
    output_ = {};
  }

  Grid grid_ = load_grid();
  Plant plant_;
  Protection protection_;
  ProtectionOutput output_;
};

TEST(Protection, OpensInsideSixtyPercentWithNoMessageAndSendsANotice) {
  SingleRelay relay(51);
  relay.schedule_event();
  relay.run_until(loss_time + 200ms);
  ASSERT_EQ(relay.trips.size(), 1);
  EXPECT_EQ(relay.trips[0].command.mode, TripMode::adaptive);
  EXPECT_EQ(relay.trips[0].command.table_version, TableVersion{7});
  EXPECT_EQ(relay.rank_noticed_with_trip, 51);
}

TEST(Protection, WaitsBeyondTheUnconditionalShareUntilTheDeficitPersists) {
  SingleRelay relay(75);
  relay.schedule_event();
  relay.run_until(loss_time + 250ms);
  EXPECT_TRUE(relay.trips.empty());
  relay.run_until(loss_time + 550ms);
  ASSERT_EQ(relay.trips.size(), 1);
  EXPECT_EQ(relay.trips[0].command.mode, TripMode::adaptive);
}

TEST(Protection, CommandsAStuckBreakerOnce) {
  SingleRelay relay(1);
  relay.schedule_event();
  relay.run_until(loss_time + 500ms);
  relay.receive_notice(80);
  EXPECT_EQ(relay.trips.size(), 1);
}

TEST(Protection, FollowsOnlyAFreshNoticeThatCoversAndCountsIt) {
  SingleRelay relay(75);
  relay.schedule_event();
  relay.run_until(loss_time + 100ms);
  relay.receive_notice(74);
  relay.receive_notice(80, 600ms);
  relay.receive_notice(80, 0s, wire::PARTICIPATION_COUNTED, -1ms);
  relay.receive_notice(80, 0s, wire::PARTICIPATION_EXCLUDED);
  EXPECT_TRUE(relay.trips.empty());
  relay.receive_notice(80);
  EXPECT_EQ(relay.trips.size(), 1);
}

TEST(Protection, FollowsOnlyANoticeInItsOwnOrder) {
  SingleRelay relay(75);
  relay.schedule_event();
  relay.run_until(loss_time + 100ms);
  relay.receive_notice(80, 0s, wire::PARTICIPATION_COUNTED, 40ms, 2);
  EXPECT_TRUE(relay.trips.empty());
  relay.receive_notice(80);
  EXPECT_EQ(relay.trips.size(), 1);
}

TEST(Protection, OpensOnTheFleetsLoadOnlyWhenItIsAcknowledged) {
  SingleRelay relay(75);
  relay.schedule_event();
  relay.run_until(loss_time + 100ms);
  wire::IncidentStatus status = relay.make_status();
  status.set_census_ns(status.sent_ns());
  status.mutable_load();
  relay.receive_status(status);
  EXPECT_TRUE(relay.trips.empty());
  status.set_participation(wire::PARTICIPATION_ACKNOWLEDGED);
  relay.receive_status(status);
  EXPECT_EQ(relay.trips.size(), 1);
}

TEST(Protection, DoesNotLeadAfterACutThatItMissed) {
  for (const bool has_missed_cut : {false, true}) {
    SingleRelay relay(1);
    relay.schedule_event();
    relay.run_until(1400ms);
    relay.run_until(1700ms, true);
    relay.run_until(2s);
    wire::IncidentStatus status = relay.make_status();
    status.set_onset_ns(to_nanoseconds(start_time + 1500ms));
    if (has_missed_cut) {
      status.mutable_load()->add_opened()->set_last_opened_ns(to_nanoseconds(start_time + 1620ms));
    }
    relay.receive_status(status);
    relay.run_until(loss_time + 200ms);
    EXPECT_EQ(relay.trips.empty(), has_missed_cut);
  }
}

TEST(Protection, IgnoresANoticeWhileItsOwnTraceIsQuiet) {
  SingleRelay relay(1);
  relay.run_until(loss_time);
  relay.receive_notice(80);
  EXPECT_TRUE(relay.trips.empty());
}

TEST(Protection, OpensNothingForALineFault) {
  SingleRelay relay(1);
  relay.schedule_event(VoltageSag{.voltage_pu = 0.3, .phase_deg = -30, .duration_s = 0.3});
  relay.run_until(loss_time + 2s);
  EXPECT_TRUE(relay.trips.empty());
}

TEST(Protection, IgnoresANoticeWhileItsOwnTraceShowsALineFault) {
  SingleRelay relay(1);
  relay.schedule_event(VoltageSag{.voltage_pu = 0.97, .phase_deg = -5, .duration_s = 0.3});
  for (Duration elapsed = 140ms; elapsed < 1s; elapsed += sample_period) {
    relay.run_until(loss_time + elapsed);
    relay.receive_notice(80);
  }
  EXPECT_TRUE(relay.trips.empty());
}

TEST(Protection, AddsNoLateCutAfterAPauseThatFollowsTheOnset) {
  SingleRelay relay(75);
  relay.schedule_event();
  relay.run_until(loss_time + 100ms);
  relay.run_until(loss_time + 400ms, true);
  for (Duration elapsed = 420ms; elapsed < 800ms; elapsed += sample_period) {
    relay.run_until(loss_time + elapsed);
    relay.receive_notice(80, 0s, wire::PARTICIPATION_EXCLUDED);
  }
  EXPECT_TRUE(relay.trips.empty());
}

TEST(Protection, AddsNoLateCutAfterAPause) {
  SingleRelay relay(1);
  relay.schedule_event();
  relay.run_until(2s);
  relay.run_until(loss_time + 300ms, true);
  relay.run_until(loss_time + 600ms);
  relay.receive_notice(80, 0s, wire::PARTICIPATION_EXCLUDED);
  EXPECT_TRUE(relay.trips.empty());
}

TEST(Protection, FollowsAfterAPauseOnceItIsCountedAgain) {
  SingleRelay relay(1);
  relay.schedule_event();
  relay.run_until(2s);
  relay.run_until(loss_time + 300ms, true);
  relay.run_until(loss_time + 600ms);
  relay.receive_notice(80);
  EXPECT_EQ(relay.trips.size(), 1);
}

TEST(Protection, ActsOnlyInTheFleetsOrderAfterMissingAnOnset) {
  for (const auto& [order_id, trip_count] : {std::pair(1U, 1U), std::pair(2U, 0U)}) {
    SingleRelay relay(1);
    relay.schedule_event();
    relay.run_until(1500ms);
    relay.run_until(1620ms, true);
    relay.run_until(2s);
    relay.receive_order(order_id, 1560ms);
    relay.run_until(loss_time + 200ms);
    EXPECT_EQ(relay.trips.size(), trip_count) << "order_id " << order_id;
  }
}

TEST(Protection, UsesItsFixedStageOnceItsTableHasExpired) {
  SingleRelay relay(1, 2s);
  relay.schedule_event();
  relay.run_until(loss_time + 1500ms);
  ASSERT_EQ(relay.trips.size(), 1);
  EXPECT_EQ(relay.trips[0].command.mode, TripMode::fallback);
}

TEST(Protection, LocalRocofOverestimatesTheLargestUnit) {
  for (const auto& [rank, trip_count] : {std::pair(95U, 1U), std::pair(200U, 0U)}) {
    SingleRelay relay(rank, 28s, {.scheme = Scheme::local_rocof});
    relay.schedule_event();
    relay.run_until(loss_time + 200ms);
    EXPECT_EQ(relay.trips.size(), trip_count) << "rank " << rank;
  }
}

}  // namespace
}  // namespace zomara

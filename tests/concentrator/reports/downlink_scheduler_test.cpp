#include "concentrator/reports/downlink_scheduler.hpp"

#include <gmock/gmock.h>

#include "common/input/grid_files.hpp"
#include "common/transport/substation_links.hpp"

namespace zomara {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using Body = wire::Message::BodyCase;

class DownlinkSchedulerTest : public testing::Test {
 protected:
  static std::shared_ptr<wire::Message> make_chunk() {
    auto message = std::make_shared<wire::Message>();
    message->mutable_model_chunk()->set_data(std::string(560, 'm'));
    return message;
  }

  static std::shared_ptr<wire::Message> make_summary(GridTime issue_time) {
    auto message = std::make_shared<wire::Message>();
    wire::ShedRound& round = *message->mutable_incident_summary()->mutable_round();
    round.set_issued_ns(to_nanoseconds(issue_time));
    round.set_expiry_ns(to_nanoseconds(issue_time + 100ms));
    return message;
  }

  /// Returns true if `message` leaves at once.
  bool send_message(const std::shared_ptr<const wire::Message>& message) {
    Outbox outbox;
    for (const FeederId feeder : grid.substations[0].feeders) {
      outbox.push_back({to_node(feeder), message});
    }
    scheduler.hold_messages(now, 0, outbox);
    transmit_outbox(outbox);
    return !outbox.empty();
  }

  void transmit_outbox(const Outbox& outbox) {
    links.transmit_messages(now, {.kbit_s = link_kbit_s, .loss_percent = loss_percent},
                            {Role::concentrator}, outbox, 1,
                            [&](const OutgoingMessage& outgoing, Duration delay) {
                              max_delay = std::max(max_delay, delay);
                              if (outgoing.destination.index == 0) {
                                sent_bodies.push_back(outgoing.message->body_case());
                              }
                            });
  }

  void run_for(Duration duration) {
    for (const GridTime end = now + duration; now < end; now += 5ms) {
      Outbox outbox;
      scheduler.release_messages(now, outbox);
      transmit_outbox(outbox);
    }
  }

  const Grid grid = load_grid();
  DownlinkScheduler scheduler{grid, 256};
  SubstationLinks links{grid, 1};
  double link_kbit_s = 256;
  double loss_percent = 0;
  GridTime now{1000s};
  std::vector<Body> sent_bodies;
  Duration max_delay{};
};

TEST_F(DownlinkSchedulerTest, RoundLeavesAtOnceAndTheRestFollowsItByPriority) {
  const auto slice = std::make_shared<wire::Message>();
  slice->mutable_table_slice();
  const auto order = std::make_shared<wire::Message>();
  order->mutable_switch_order();
  for (const auto& message : {make_chunk(), slice, order}) {
    EXPECT_FALSE(send_message(message));
  }
  EXPECT_TRUE(send_message(make_summary(now)));
  run_for(100ms);
  EXPECT_THAT(sent_bodies, ElementsAre(Body::kIncidentSummary));
  run_for(200ms);
  EXPECT_THAT(sent_bodies, ElementsAre(Body::kIncidentSummary, Body::kSwitchOrder,
                                       Body::kTableSlice, Body::kModelChunk));
}

TEST_F(DownlinkSchedulerTest, DropsRepeatsOfASummaryButNoNewRound) {
  const auto summary = make_summary(now);
  int sent_count = 0;
  for (int index = 0; index < 10; ++index) {
    sent_count += send_message(summary) ? 1 : 0;
  }
  EXPECT_EQ(sent_count, 2);
  EXPECT_TRUE(send_message(make_summary(now + 1ms)));
}

TEST_F(DownlinkSchedulerTest, ModelFormsNoQueueAndRepeatedRequestsSendItOnce) {
  std::vector<std::shared_ptr<wire::Message>> chunks(12);
  std::ranges::generate(chunks, make_chunk);
  for (int request = 0; request < 4; ++request) {
    std::ranges::for_each(chunks, [&](const auto& chunk) { send_message(chunk); });
    run_for(120ms);
  }
  run_for(1s);
  EXPECT_EQ(sent_bodies.size(), chunks.size());
  EXPECT_LT(max_delay, 35ms);
}

TEST_F(DownlinkSchedulerTest, StandbySendsAModelOnlyIfTheRelayMakesNoProgress) {
  scheduler.set_role(SubstationId{0}, SenderRole::standby);
  for (int request = 0; request < 15; ++request) {
    const auto chunk = make_chunk();
    chunk->mutable_model_chunk()->set_chunk_index(std::max(10 - request, 0));
    send_message(chunk);
    run_for(1s);
  }
  EXPECT_THAT(sent_bodies, IsEmpty());
  send_message(make_chunk());
  run_for(100ms);
  EXPECT_THAT(sent_bodies, ElementsAre(Body::kModelChunk));
}

TEST_F(DownlinkSchedulerTest, PrimaryAndStandbyTogetherFormNoQueue) {
  DownlinkScheduler other(grid, link_kbit_s);
  other.set_role(SubstationId{0}, SenderRole::standby);
  for (int step = 0; step < 4000; ++step) {
    for (int sender = 0; sender < 2; ++sender) {
      if (step % 4 == 0) {
        send_message(make_chunk());
      }
      if (step % 8 == 0) {
        send_message(make_summary({}));
      }
      Outbox outbox;
      scheduler.release_messages(now, outbox);
      transmit_outbox(outbox);
      std::swap(scheduler, other);
    }
    now += 5ms;
  }
  EXPECT_GT(max_delay, 40ms) << "the standby has sent nothing";
  EXPECT_LT(max_delay, 80ms);
}

/// The order allows 140 ms, and breakers differ by 30 ms.
TEST_F(DownlinkSchedulerTest, RoundPassesBetweenTheFragmentsOfATable) {
  for (const auto& [kbit_s, limit] : {std::pair(64.0, 80ms), std::pair(256.0, 20ms)}) {
    link_kbit_s = kbit_s;
    scheduler = DownlinkScheduler(grid, kbit_s);
    for (Duration offset = 0ms; offset < 250ms; offset += 5ms) {
      const auto slice = std::make_shared<wire::Message>();
      slice->mutable_table_slice()->set_slice(std::string(900, 't'));
      send_message(slice);
      run_for(offset);
      max_delay = {};
      sent_bodies.clear();
      send_message(make_summary(now));
      EXPECT_LT(max_delay, limit);
      run_for(1s);
      EXPECT_TRUE(offset > 15ms || sent_bodies.back() == Body::kTableSlice);
    }
  }
}

TEST_F(DownlinkSchedulerTest, HostThatTakesNoTableInFragmentsGetsWholeOnes) {
  Report report{.feeder = FeederId{0}};
  const auto count_missed_tables = [&](bool can_join_fragments) {
    int missed_count = 0;
    for (int second = 0; second < 60; ++second, now += 1s) {
      const auto slice = std::make_shared<wire::Message>();
      slice->mutable_table_slice()->set_slice(std::string(900, 't'));
      send_message(slice);
      Outbox outbox;
      for (Duration delay = 0ms; delay < 500ms; delay += 5ms) {
        scheduler.release_messages(now + delay, outbox);
      }
      const bool is_whole = outbox.at(0).fragment.count == 1;
      EXPECT_FALSE(is_whole && can_join_fragments);
      if (is_whole || can_join_fragments) {
        report.table_version = TableVersion{to_index(report.table_version) + 1};
      } else {
        ++missed_count;
      }
      // This relay's own slice is short, and always travels whole.
      scheduler.add_report(now + 500ms,
                           {.table_version = to_id<TableVersion>(now.time_since_epoch() / 1s),
                            .feeder = FeederId{1}});
      scheduler.add_report(now + 500ms, report);
    }
    return missed_count;
  };
  EXPECT_EQ(count_missed_tables(true), 0);
  EXPECT_EQ(count_missed_tables(false), 5);
}

TEST_F(DownlinkSchedulerTest, LostFragmentLosesItsMessage) {
  constexpr int message_count = 400;
  loss_percent = 20;
  for (int index = 0; index < message_count; ++index) {
    const auto slice = std::make_shared<wire::Message>();
    slice->mutable_table_slice()->set_slice(std::string(900, 't'));
    send_message(slice);
    run_for(100ms);
  }
  EXPECT_NEAR(sent_bodies.size(), message_count * std::pow(0.8, 3), 30);
}

TEST_F(DownlinkSchedulerTest, UnlimitedLinkPassesEverything) {
  DownlinkScheduler unlimited(grid, 0);
  Outbox outbox(100, {{Role::relay, 0}, make_chunk()});
  unlimited.hold_messages(now, 0, outbox);
  EXPECT_EQ(outbox.size(), 100);
}

}  // namespace
}  // namespace zomara

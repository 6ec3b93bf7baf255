#include "relay/decision/incident_aggregator.hpp"

#include <cmath>
#include <map>

#include <gtest/gtest.h>

#include "common/input/grid_files.hpp"
#include "relay/decision/load_profile.hpp"
#include "relay/decision/tables.hpp"

namespace zomara {
namespace {

/// Two concentrators, of which only the first hears the relays. Feeder i has rank i + 1.
class AggregatorPair {
 public:
  explicit AggregatorPair(std::size_t relay_count = 0, Duration table_time = -1s)
      : grid(load_grid({}, relay_count)), statuses(grid.feeders.size()) {
    const auto slice = std::make_shared<wire::TableSlice>();
    *slice->mutable_header() = *make_header(1, table_time);
    std::vector<FeederId> feeders;
    for (std::uint32_t index = 0; index < grid.feeders.size(); ++index) {
      *slice->add_rows() = make_row(index, index + 1);
      feeders.push_back(FeederId{index});
    }
    for (std::uint32_t index = 0; index < 2; ++index) {
      aggregators.emplace_back(grid, AggregatorSettings{index, 2, feeders});
      aggregators.back().handle_slice(make_now(0s), slice);
    }
  }

  wire::IncidentSignal make_signal() const {
    wire::IncidentSignal signal;
    signal.set_sample_ns(to_nanoseconds(start_time + elapsed));
    signal.set_onset_ns(to_nanoseconds(start_time));
    signal.set_last_onset_ns(to_nanoseconds(start_time));
    signal.set_ceiling_mw(200);
    signal.set_is_loss_probable(true);
    signal.set_is_unacknowledged(elapsed == 0s);
    return signal;
  }

  void send_signal(std::uint32_t feeder, const wire::IncidentSignal& signal) {
    Outbox outbox;
    aggregators[0].handle_signal(make_now(elapsed), FeederId{feeder}, signal);
    aggregators[0].finish_batch(make_now(elapsed), outbox);
    deliver_messages(outbox);
  }

  void send_notice(std::uint32_t rank) {
    wire::IncidentSignal signal = make_signal();
    signal.mutable_notice()->set_order_id(1);
    signal.mutable_notice()->set_rank(rank);
    signal.mutable_notice()->set_issued_ns(signal.sample_ns());
    signal.mutable_notice()->set_cut_mw(feeder_mw * static_cast<float>(rank));
    send_signal(rank - 1, signal);
  }

  /// The third of the relays that is in scope, but for the first `silent_count`, signals at each
  /// sample.
  void run_for(Duration duration, std::uint32_t silent_count = 0) {
    for (const Duration end = elapsed + duration; elapsed < end;) {
      for (std::uint32_t feeder = silent_count; feeder < grid.feeders.size() / 3; ++feeder) {
        send_signal(feeder, make_signal());
      }
      elapsed += sample_period;
      Outbox outbox;
      aggregators[0].handle_timer(make_now(elapsed), outbox);
      deliver_messages(outbox);
      outbox.clear();
      aggregators[1].handle_timer(make_now(elapsed), outbox);
      record_peer_status(outbox);
    }
  }

  const wire::IncidentStatus& get_status(std::uint32_t feeder = 10) const {
    return statuses.at(feeder)->incident_status();
  }

  Grid grid;
  std::vector<IncidentAggregator> aggregators;
  std::vector<std::shared_ptr<const wire::Message>> statuses;  ///< The newest, by feeder.
  wire::IncidentStatus peer_status;
  Duration elapsed{};
  std::size_t status_count = 0;
  std::size_t largest_message_size = 0;

 private:
  void deliver_messages(const Outbox& outbox) {
    for (const auto& [destination, message] : outbox) {
      largest_message_size = std::max(largest_message_size, message->ByteSizeLong());
      if (destination.role == Role::relay) {
        statuses[destination.index] = message;
        ++status_count;
      } else {
        Outbox peer_outbox;
        aggregators[1].handle_share(make_now(elapsed), 0, message->incident_share());
        aggregators[1].finish_batch(make_now(elapsed), peer_outbox);
        record_peer_status(peer_outbox);
      }
    }
  }

  void record_peer_status(const Outbox& outbox) {
    if (!outbox.empty() && outbox.back().destination.role == Role::relay) {
      peer_status = outbox.back().message->incident_status();
    }
  }
};

TEST(IncidentAggregator, CreatesNoCut) {
  AggregatorPair pair;
  pair.run_for(200ms, 46);
  EXPECT_EQ(pair.get_status(55).notice().rank(), 0);
}

TEST(IncidentAggregator, MergesNoticesByMaximumAndExpiresThem) {
  AggregatorPair pair;
  pair.run_for(40ms);
  for (const std::uint32_t rank : {30, 80, 50, 80}) {
    pair.send_notice(rank);
  }
  pair.run_for(20ms);
  EXPECT_EQ(pair.get_status().notice().rank(), 80);
  EXPECT_EQ(pair.peer_status.notice().rank(), 80);
  pair.run_for(500ms);
  EXPECT_EQ(pair.get_status(55).notice().rank(), 0);
}

TEST(IncidentAggregator, SharesAnOpeningBeforeTheNextPublication) {
  AggregatorPair pair(10'000);
  pair.run_for(100ms);
  pair.send_signal(1, pair.make_signal());
  Outbox outbox;
  pair.aggregators[0].handle_timer(make_now(108ms), outbox);
  outbox.clear();

  wire::IncidentSignal signal = pair.make_signal();
  signal.set_open_breakers(1);
  signal.add_openings();
  pair.aggregators[0].handle_signal(make_now(110ms), FeederId{0}, signal);
  pair.aggregators[0].finish_batch(make_now(110ms), outbox);
  ASSERT_EQ(outbox.size(), 1);
  const wire::IncidentShare& share = outbox[0].message->incident_share();
  EXPECT_EQ(share.feeders(0), 0);
  EXPECT_TRUE(share.is_open(0));
}

TEST(IncidentAggregator, DropsANoticeThatTheSendersNeighboursContradict) {
  AggregatorPair pair;
  pair.run_for(40ms);
  pair.send_notice(400);
  pair.send_notice(60);
  pair.run_for(20ms);
  EXPECT_EQ(pair.get_status().notice().rank(), 60);
}

TEST(IncidentAggregator, AcceptsAProposalOnlyAsFarAsFiveBusesSupportIt) {
  AggregatorPair pair;
  pair.run_for(40ms);
  for (const auto& [feeder, rank] : {std::pair(0, 90), std::pair(1, 80), std::pair(50, 70),
                                     std::pair(100, 60), std::pair(150, 75), std::pair(200, 85)}) {
    wire::IncidentSignal signal = pair.make_signal();
    signal.mutable_proposal()->set_order_id(1);
    signal.mutable_proposal()->set_rank(rank);
    signal.mutable_proposal()->set_issued_ns(signal.sample_ns());
    pair.send_signal(feeder, signal);
  }
  pair.run_for(20ms);
  EXPECT_EQ(pair.get_status().notice().rank(), 60);
}

TEST(IncidentAggregator, LetsManyCurrentEstimatesOverruleTheSendersNeighbours) {
  for (const auto& [ceiling_mw, expected_rank] : {std::pair(100.0F, 0U), std::pair(300.0F, 120U)}) {
    AggregatorPair pair;
    pair.run_for(40ms);
    wire::IncidentSignal signal = pair.make_signal();
    signal.set_ceiling_mw(ceiling_mw);
    signal.set_is_ceiling_current(true);
    for (std::uint32_t feeder = 0; feeder < 10; ++feeder) {
      pair.send_signal(feeder, signal);
    }
    pair.send_notice(80);
    pair.send_notice(120);
    pair.run_for(20ms);
    EXPECT_EQ(pair.get_status().notice().rank(), expected_rank);
  }
}

TEST(IncidentAggregator, ListsSilentLoadInTheSecondHalfOfTheLoad) {
  AggregatorPair pair;
  pair.run_for(40ms);
  pair.send_signal(300, pair.make_signal());
  pair.run_for(600ms);
  const wire::LoadProfile& silent = pair.get_status().load().silent_unobserved();
  EXPECT_NEAR(get_load_below_mw(silent, 610) - get_load_below_mw(silent, 590), feeder_mw, 0.1);
}

TEST(IncidentAggregator, CountsLoadBeyondTheScope) {
  AggregatorPair pair;
  pair.run_for(40ms);
  EXPECT_NEAR(get_load_below_mw(pair.get_status().load().following(), 400), 800, 0.1);
}

TEST(IncidentAggregator, SendsNoLoadIfItsTableIsOlderThanAnOrdersNoticePeriod) {
  AggregatorPair pair(0, -31s);
  pair.run_for(60ms);
  EXPECT_FALSE(pair.get_status().has_load());
}

TEST(IncidentAggregator, SendsNothingForOneRelayAlone) {
  AggregatorPair pair;
  for (; pair.elapsed < 1s; pair.elapsed += sample_period) {
    pair.send_notice(50);
  }
  EXPECT_EQ(pair.status_count, 0);
}

TEST(IncidentAggregator, CountsSilentLoadUntilItsRelaysAreExcluded) {
  AggregatorPair pair;
  pair.run_for(60ms, 5);
  EXPECT_NEAR(get_load_below_mw(pair.get_status().load().following(), 50), 100, 0.1);
  EXPECT_EQ(pair.get_status(0).participation(), wire::PARTICIPATION_AWAITED);
  pair.run_for(100ms, 5);
  EXPECT_NEAR(get_load_below_mw(pair.get_status().load().following(), 50), 90, 0.1);
  EXPECT_NEAR(get_load_below_mw(pair.peer_status.load().following(), 50), 90, 0.1);
  EXPECT_NEAR(get_load_below_mw(pair.get_status().load().silent_closed(), 50), 10, 0.1);
  EXPECT_EQ(pair.get_status(0).participation(), wire::PARTICIPATION_EXCLUDED);
}

TEST(IncidentAggregator, ExcludesAReconnectedRelayUntilTheNoticeThatReplacedItExpires) {
  AggregatorPair pair;
  pair.run_for(160ms, 46);
  pair.send_notice(90);
  pair.run_for(200ms);
  EXPECT_EQ(pair.get_status(0).notice().rank(), 90);
  EXPECT_EQ(pair.get_status(0).participation(), wire::PARTICIPATION_EXCLUDED);
  pair.run_for(600ms);
  EXPECT_EQ(pair.get_status(0).participation(), wire::PARTICIPATION_ACKNOWLEDGED);
}

TEST(IncidentAggregator, CountsAnOpeningThatOnlyANeighbourSignals) {
  AggregatorPair pair;
  pair.run_for(60ms, 1);
  wire::IncidentSignal signal = pair.make_signal();
  signal.set_open_breakers(1);
  signal.add_openings()->set_breaker_index(0);
  pair.send_signal(1, signal);
  pair.run_for(20ms, 2);
  ASSERT_EQ(pair.get_status().load().opened_size(), 1);
  EXPECT_EQ(pair.get_status().load().opened(0).load_mw(), feeder_mw);
}

TEST(IncidentAggregator, SendsAPartialLoadOnlyWhileNoPeerSendsAWholeOne) {
  AggregatorPair pair(0, 20ms);
  pair.run_for(60ms);
  EXPECT_EQ(pair.get_status().load().partial_until_ns(), to_nanoseconds(start_time + 20ms));

  const std::int64_t now_ns = to_nanoseconds(start_time + pair.elapsed);
  wire::IncidentShare share;
  share.set_onset_ns(to_nanoseconds(start_time));
  share.set_census_ns(share.onset_ns());
  share.set_order_id(1);
  share.set_sent_ns(now_ns);
  share.set_first_sent_ns(now_ns);
  share.set_as_of_ns(now_ns);
  share.set_disturbed_ns(now_ns);
  share.set_complete_ns(now_ns);
  pair.aggregators[0].handle_share(make_now(pair.elapsed), 1, share);
  pair.send_notice(30);
  pair.run_for(20ms);
  EXPECT_FALSE(pair.get_status().has_load());
}

TEST(IncidentAggregator, BacksOffWhileNothingChanges) {
  AggregatorPair pair;
  pair.run_for(400ms);
  pair.status_count = 0;
  pair.run_for(1s);
  EXPECT_GE(pair.status_count, 4 * 150);
  EXPECT_LE(pair.status_count, 6 * 155);
}

TEST(IncidentAggregator, FitsOneDatagramAtTenThousandRelays) {
  AggregatorPair pair(10'000);
  pair.run_for(460ms, 2'000);
  EXPECT_TRUE(pair.get_status().has_load());
  EXPECT_LE(pair.largest_message_size, max_message_size);
}

TEST(IncidentAggregator, RejectsImpossibleValues) {
  AggregatorPair pair;
  wire::IncidentSignal signal = pair.make_signal();
  pair.send_signal(460, signal);
  signal.add_openings()->set_breaker_index(63);
  pair.send_signal(0, signal);
  signal = pair.make_signal();
  signal.set_ceiling_mw(NAN);
  pair.send_signal(0, signal);
  wire::IncidentShare share;
  share.add_feeders(0);
  Outbox outbox;
  pair.aggregators[0].handle_share(make_now(0s), 1, share);
  pair.aggregators[0].finish_batch(make_now(0s), outbox);
  EXPECT_EQ(pair.aggregators[0].get_rejected_count(), 4);
}

}  // namespace
}  // namespace zomara

#include "sim/client/operator_client.hpp"

#include <set>

#include <fmt/core.h>
#include <gmock/gmock.h>

namespace zomara {
namespace {

constexpr GridTime time_zero{1000s};

/// Drives the client against scripted coordinators.
struct OperatorClientTest : testing::Test {
  void SetUp() override { client.start_recording(time_zero); }

  HttpResponse serve_request(const ClientRequest& sent) {
    const std::string& target = sent.request.target;
    if (sent.request.method == "POST") {
      command_bodies.insert(sent.request.body);
      return sent.coordinator == leader ? HttpResponse{409, R"({"reason":"no_headroom"})"}
                                        : HttpResponse{503, R"({"reason":"not_leader"})"};
    }
    if (target == "/api/v1/view") {
      return {200, fmt::format(R"({{"as_of_s":{},"leader":0,"open":["F2"],"unknown":[]}})",
                               to_seconds(now.time_since_epoch()) - 0.1)};
    }
    if (target.starts_with("/api/v1/log")) {  // One entry on each page.
      return {200, fmt::format(R"({{"is_complete":true,"oldest_reading_s":{},"total_count":2,
          "items":[{{"feeder":"F2","operation_count":{},"committed_s":1001}}]}})",
                               oldest_reading_s, target.ends_with("offset=1") ? 2 : 1)};
    }
    return {200,
            R"({"has_more":false,"items":[{"version":4,"measured_s":999,"committed_s":1000}]})"};
  }

  void advance_time(Duration duration) {
    for (const GridTime end = now + duration; now < end; now += OperatorClient::timer_period) {
      for (const ClientRequest& sent : std::exchange(output, {})) {
        if (!paused.contains(sent.coordinator)) {
          client.handle_response(now, sent.id, serve_request(sent), output);
        }
      }
      client.handle_timer(now, output);
    }
  }

  Grid grid{.feeders = {{.name = "F1"}, {.name = "F2"}}};
  RunRecord record;
  OperatorClient client{grid, 3, "token", record};
  ClientOutput output;
  GridTime now = time_zero;
  std::set<std::uint32_t> paused;
  std::uint32_t leader = 2;
  double oldest_reading_s = 999;
  std::set<std::string> command_bodies;
};

TEST_F(OperatorClientTest, TwoPausedCoordinatorsLeaveNoTwoSecondGapInViews) {
  advance_time(2s);
  paused = {0, 1};
  advance_time(5s);
  double previous_s = 0;
  for (const ViewRow& view : record.views) {
    if (view.is_ok) {
      EXPECT_LT(view.received_s - std::exchange(previous_s, view.received_s), 1.3);
      EXPECT_NEAR(view.as_of_s, view.received_s - 0.1, 1e-6);
      EXPECT_THAT(view.open, testing::ElementsAre(FeederId{1}));
    }
  }
  EXPECT_GT(previous_s, 6.5);
}

TEST_F(OperatorClientTest, DiscardsAViewThatArrivesAfterItsTimeout) {
  client.handle_timer(now, output);
  const ClientRequest sent = output.front();
  client.handle_response(now + 3s, sent.id, serve_request(sent), output);
  ASSERT_EQ(record.views.size(), 1U);
  EXPECT_FALSE(record.views[0].is_ok);
}

TEST_F(OperatorClientTest, RepeatsOneRequestIdUntilTheLeaderAnswers) {
  paused = {0};
  client.request_restore(now, output);
  advance_time(5s);
  ASSERT_EQ(record.commands.size(), 1U);
  EXPECT_EQ(record.commands[0].is_accepted, false);
  EXPECT_EQ(record.commands[0].reason, "no_headroom");
  EXPECT_EQ(command_bodies.size(), 1U);
}

TEST_F(OperatorClientTest, SendsAPriceChangeOnlyAfterThePreviousOneIsAnswered) {
  paused = {0};
  client.request_price(now, {FeederId{0}}, 1, output);
  client.request_price(now, {FeederId{0}}, 2, output);
  client.request_manual_shed(now, 5, output);
  advance_time(4s);
  EXPECT_EQ(command_bodies.size(), 2U);
  EXPECT_EQ(record.commands.at(1).is_accepted, std::nullopt);
  advance_time(4s);
  EXPECT_EQ(command_bodies.size(), 3U);
}

TEST_F(OperatorClientTest, RecordsNoOutcomeWithoutALeader) {
  paused = {leader};
  client.request_manual_shed(now, 5, output);
  advance_time(20s);
  EXPECT_EQ(record.commands.at(0).is_accepted, std::nullopt);
}

TEST_F(OperatorClientTest, ExportsEveryPageOnceBreakersHaveBeenReadAgain) {
  advance_time(2s);
  client.start_export(now);
  advance_time(5s);
  EXPECT_FALSE(client.is_export_complete());
  oldest_reading_s = 1006;
  advance_time(1s);
  EXPECT_TRUE(client.is_export_complete());
  ASSERT_EQ(record.log.size(), 2U);
  EXPECT_EQ(record.log[1].operation_count, 2U);
  EXPECT_EQ(record.tables.size(), 1U);
}

TEST_F(OperatorClientTest, ExportEndsEvenIfNoCoordinatorAnswers) {
  paused = {0, 1, 2};
  client.start_export(now);
  advance_time(41s);
  EXPECT_TRUE(client.is_export_complete());
}

}  // namespace
}  // namespace zomara

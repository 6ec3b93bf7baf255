#include "sim/control/control_router.hpp"

#include <gtest/gtest.h>

namespace zomara {
namespace {

class ControlRouterTest : public testing::Test {
 protected:
  int post_events(const std::string& expected_token, const std::string& token,
                  const std::string& body) {
    ControlRouter router(expected_token);
    router.add_route<SchedulePlantEvents>([this](const SchedulePlantEvents& request) {
      events = request.events;
      return EmptyReply{};
    });
    int status = 0;
    router({"POST", "/events", token, body},
           [&](const HttpResponse& response) { status = response.status; });
    return status;
  }

  const std::string valid_body = ControlCodec<SchedulePlantEvents>::encode(
      {{{to_grid_time(1'800'000'000'007'000'001), GenerationLoss{BusId{4}, 12.5}}}});
  std::vector<SchedulePlantEvent> events;
};

TEST_F(ControlRouterTest, DeliversTheExactEvent) {
  ASSERT_EQ(post_events("secret", "secret", valid_body), 200);
  EXPECT_EQ(to_nanoseconds(events.at(0).time), 1'800'000'000'007'000'001);
  EXPECT_EQ(std::get<GenerationLoss>(events[0].event).mw, 12.5);
}

TEST_F(ControlRouterTest, RefusesWrongTokenAndMalformedBody) {
  EXPECT_EQ(post_events("secret", "secreT", valid_body), 401);
  EXPECT_EQ(post_events("", "", valid_body), 401);
  EXPECT_EQ(post_events("secret", "secret", R"({"events":[{"time":0,"event":[99,{}]}]})"), 400);
  EXPECT_TRUE(events.empty());
}

}  // namespace
}  // namespace zomara

#include "coordinator/daemon/request_queue.hpp"

#include <gmock/gmock.h>

namespace zomara {
namespace {

struct RequestQueueTest : testing::Test {
  void add_request(const HttpRequest& request) {
    queue.add_request(
        {request, [this](const HttpResponse& response) { statuses.push_back(response.status); }});
  }

  int check_header(Duration time, const std::string& token, std::size_t body_size = 2 << 20) {
    return queue.check_header(MonotonicTime(time), {.token = token}, body_size)
        .value_or(HttpResponse())
        .status;
  }

  NodeConfig config{.accounts = {make_account("Ana", Access::operator_role, "operator"),
                                 make_account("Ben", Access::viewer, "viewer")}};
  RequestQueue queue{config};
  std::vector<int> statuses;
};

TEST_F(RequestQueueTest, FloodIsRefusedAndDelaysAViewOrACommandByOneRequest) {
  for (int index = 0; index < 201; ++index) {
    add_request({"POST", "/api/v1/settings/preview", "operator"});
  }
  EXPECT_EQ(statuses, std::vector(201 - RequestQueue::max_queue_size, 429));
  add_request({"GET", "/api/v1/view", "operator"});
  add_request({"POST", "/api/v1/abort", "operator"});
  add_request({"GET", "/api/v1/alarms", "viewer"});
  std::vector<std::string> targets(4);
  std::ranges::generate(targets, [&] { return queue.take_request().value().request.target; });
  EXPECT_THAT(targets, testing::IsSupersetOf({"/api/v1/view", "/api/v1/abort", "/api/v1/alarms"}));
}

TEST_F(RequestQueueTest, LargeBodiesNeedAnAccountAndShareItsRateLimit) {
  EXPECT_EQ(check_header(100s, "wrong"), 401);
  EXPECT_EQ(check_header(100s, "viewer"), 200);
  EXPECT_EQ(check_header(100s, "viewer"), 200);
  EXPECT_EQ(check_header(100s, "viewer"), 429);
  EXPECT_EQ(check_header(100s, "viewer", 1000), 200);
  EXPECT_EQ(check_header(100s, "operator"), 200);
  EXPECT_EQ(check_header(102s, "viewer"), 200);
}

TEST_F(RequestQueueTest, ViewsAlternateWithTheReadsOfAllAccounts) {
  for (const char* token : {"operator", "operator", "viewer"}) {
    add_request({"GET", "/api/v1/log.csv", token});
    add_request({"GET", "/api/v1/view", "viewer"});
  }
  for (const char* token : {"operator", "viewer", "operator"}) {
    EXPECT_EQ(queue.take_request().value().request.target, "/api/v1/view");
    EXPECT_EQ(queue.take_request().value().request.token, token);
  }
  add_request({"GET", "/api/v1/log.csv", "viewer"});
  EXPECT_FALSE(queue.take_request(false));
  EXPECT_TRUE(queue.take_request());
}

TEST_F(RequestQueueTest, ChunkedBodyIsMeteredOnceAndNotRefusedMidway) {
  constexpr std::size_t chunk_size = 8192;
  for (int body_index = 0; body_index < 2; ++body_index) {
    for (std::size_t size = 0; size < 2 << 20; size += chunk_size) {
      ASSERT_FALSE(
          queue.check_header(MonotonicTime(100s), {.token = "viewer"}, size + chunk_size, size));
    }
  }
  EXPECT_EQ(check_header(100s, "viewer"), 429);
  EXPECT_EQ(check_header(102s, "viewer"), 200);
}

}  // namespace
}  // namespace zomara

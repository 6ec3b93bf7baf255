#include "coordinator/daemon/command_forwarder.hpp"

#include <gtest/gtest.h>

namespace zomara {
namespace {

struct CommandForwarding : testing::Test {
  CommandForwarding() {
    const auto first_port = static_cast<std::uint16_t>(leader->get_port() - http_port_offset);
    config.peers.push_back(
        {.id = {Role::coordinator, 1}, .address = "127.0.0.1", .first_port = first_port});
    for (int index = 0; index < 3; ++index) {
      forwarder.set_leader(now += 600ms, 1);
    }
  }

  std::optional<HttpResponse> forward_request(const HttpRequest& request) {
    const auto promise = std::make_shared<std::promise<HttpResponse>>();
    const auto respond = [promise](HttpResponse response) {
      promise->set_value(std::move(response));
    };
    if (!forwarder.forward_request(now, request, respond)) {
      return std::nullopt;
    }
    return promise->get_future().get();
  }

  const HttpRequest command{"POST", "/api/v1/abort", "token", "{}"};
  /// Echoes the token, the body and the Via header.
  std::optional<HttpServer> leader{
      std::in_place, Endpoint{"127.0.0.1"}, std::nullopt,
      [](const HttpRequest& request, const HttpResponder& respond) {
        respond({409, request.token + request.body + request.headers.at(0).second});
      }};
  NodeConfig config{.self = {{Role::coordinator, 0}}};
  CommandForwarder forwarder{config};
  MonotonicTime now{1h};
};

TEST_F(CommandForwarding, ReturnsTheLeadersResponse) {
  const HttpResponse response = forward_request(command).value();
  EXPECT_EQ(response.status, 409);
  EXPECT_EQ(response.body, "token{}1.1 coordinator:0");
}

TEST_F(CommandForwarding, ReportsAnUnknownOutcomeWithoutAResponse) {
  leader.reset();
  EXPECT_EQ(forward_request(command).value().status, 504);
}

TEST_F(CommandForwarding, NeverForwardsTwice) {
  HttpRequest request = command;
  request.headers = {{"Via", "1.1 coordinator:2"}};
  EXPECT_FALSE(forward_request(request));
}

TEST_F(CommandForwarding, ForwardsARequestThatPassedAProxy) {
  HttpRequest request = command;
  request.headers = {{"Via", "1.1 squid"}};
  EXPECT_EQ(forward_request(request).value().body, forward_request(command).value().body);
}

TEST_F(CommandForwarding, DeclinesARequestThatMayHaveWaitedThroughAPause) {
  forwarder.set_leader(now += 30s, 1);
  EXPECT_FALSE(forward_request(command));
}

}  // namespace
}  // namespace zomara

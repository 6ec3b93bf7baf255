#include "devices/daemon/clock_confirmation.hpp"

#include <gtest/gtest.h>

#include "support/temporary_directory.hpp"

namespace zomara {
namespace {

/// Twenty hosts that share a sample clock.
struct ClockConfirmationTest : testing::Test {
  static constexpr std::uint32_t host_count = 20;

  NodeConfig make_config(std::uint32_t host_index) const {
    NodeConfig config{.runtime_directory = directory / std::to_string(host_index)};
    for (std::uint32_t index = 0; index < host_count; ++index) {
      config.peers.push_back({.id = {Role::devices, index}, .host_index = index});
    }
    config.self = config.peers.at(host_index);
    std::filesystem::create_directory(config.runtime_directory);
    return config;
  }

  ClockConfirmationTest() {
    for (std::uint32_t index = 0; index < host_count; ++index) {
      hosts.emplace_back(make_config(index));
    }
  }

  void deliver_messages(std::uint32_t sender_index, const Outbox& outbox) {
    for (const OutgoingMessage& outgoing : outbox) {
      Outbox responses;
      hosts.at(outgoing.destination.index)
          .handle_message({Role::devices, sender_index}, *outgoing.message, responses);
      deliver_messages(outgoing.destination.index, responses);
    }
  }

  /// Returns how many hosts are confirmed after `round_count` reports.
  std::ptrdiff_t run_rounds(int round_count) {
    for (std::uint32_t step = 0; step < round_count * host_count; ++step) {
      Outbox outbox;
      hosts.at(step % host_count).append_requests(outbox);
      deliver_messages(step % host_count, outbox);
    }
    return std::ranges::count_if(hosts, &ClockConfirmation::is_confirmed);
  }

  TemporaryDirectory directory;
  std::vector<ClockConfirmation> hosts;
};

TEST_F(ClockConfirmationTest, HostsThatOnlyAgreeWithEachOtherMayResetTheirClocks) {
  EXPECT_EQ(run_rounds(10), 0);
}

TEST_F(ClockConfirmationTest, OneHostsPmuConfirmsEveryHostAcrossAFailover) {
  hosts.back().record_confirmation();
  hosts.back() = ClockConfirmation(make_config(host_count - 1));
  EXPECT_EQ(run_rounds(3), host_count);
  Outbox outbox;
  ClockConfirmation(make_config(0)).append_requests(outbox);
  EXPECT_TRUE(outbox.empty());
}

}  // namespace
}  // namespace zomara

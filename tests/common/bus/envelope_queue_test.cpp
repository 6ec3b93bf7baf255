#include "common/bus/envelope_queue.hpp"

#include <thread>

#include <gtest/gtest.h>

namespace zomara {
namespace {

std::string make_envelope(std::uint32_t index) {
  std::string envelope(envelope_overhead + index % 1000, static_cast<char>(index));
  return envelope;
}

TEST(EnvelopeQueue, TwoConsumersTakeEachEnvelopeWholeAndOnce) {
  constexpr std::uint32_t envelope_count = 5000;
  const auto queues = std::make_unique<RelayQueues>();
  EnvelopeQueue queue = queues->get_outbound_queue(Channel::report);
  std::vector<std::atomic<int>> take_counts(envelope_count);
  const auto consume_envelopes = [&](const std::stop_token& stop) {
    while (!stop.stop_requested() || !queue.is_empty()) {
      queue.take_envelopes([&](const RoutedEnvelope& envelope) {
        EXPECT_EQ(envelope.bytes, make_envelope(envelope.destination.index));
        ++take_counts.at(envelope.destination.index);
      });
      std::this_thread::yield();
    }
  };
  {
    const std::array consumers = {std::jthread(consume_envelopes), std::jthread(consume_envelopes)};
    for (std::uint32_t index = 0; index < envelope_count; ++index) {
      while (!queue.push_envelope({{Role::relay, index}, make_envelope(index)})) {
        std::this_thread::yield();
      }
    }
  }
  EXPECT_EQ(std::count(take_counts.begin(), take_counts.end(), 1), envelope_count);
}

}  // namespace
}  // namespace zomara

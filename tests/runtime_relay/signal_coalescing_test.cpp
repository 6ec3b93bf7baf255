#include "runtime_relay/signal_coalescing.hpp"

#include <gmock/gmock.h>

namespace zomara {
namespace {

using testing::ElementsAre;

class SignalCoalescing : public testing::Test {
 protected:
  wire::Message& add_message() {
    const auto message = std::make_shared<wire::Message>();
    outbox.push_back({{Role::concentrator, 0}, message});
    outbox.push_back({{Role::concentrator, 1}, message});
    return *message;
  }

  wire::IncidentSignal& add_signal(std::int64_t sample_ns) {
    wire::IncidentSignal& signal = *add_message().mutable_incident_signal();
    signal.set_sample_ns(sample_ns);
    return signal;
  }

  /// A message that is not a signal gives 0.
  std::vector<std::int64_t> list_coalesced_samples() {
    coalesce_signals(outbox);
    std::vector<std::int64_t> samples_ns;
    for (const OutgoingMessage& outgoing : outbox) {
      samples_ns.push_back(outgoing.message->incident_signal().sample_ns());
    }
    return samples_ns;
  }

  Outbox outbox;
};

TEST_F(SignalCoalescing, KeepsTheFirstTimedSignalAndTheLastForBothConcentrators) {
  add_signal(1).set_is_untimed(true);
  add_signal(2);
  add_signal(3);
  add_signal(4).set_is_untimed(true);
  EXPECT_THAT(list_coalesced_samples(), ElementsAre(2, 2, 4, 4));
}

TEST_F(SignalCoalescing, KeepsNoticesProposalsAndOtherMessages) {
  add_signal(1);
  add_signal(2).mutable_notice()->set_rank(7);
  add_signal(3).mutable_proposal()->set_rank(5);
  add_signal(4);
  add_message().mutable_log_append();
  EXPECT_THAT(list_coalesced_samples(), ElementsAre(1, 1, 2, 2, 3, 3, 4, 4, 0, 0));
}

}  // namespace
}  // namespace zomara

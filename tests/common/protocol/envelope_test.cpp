#include "common/protocol/envelope.hpp"

#include <set>

#include <gtest/gtest.h>

#include "common/core/random.hpp"
#include "common/protocol/outbox.hpp"

namespace zomara {
namespace {

constexpr NodeId sender_id{Role::relay, 7};
constexpr NodeId receiver_id{Role::concentrator, 1};
constexpr GridTime start_time{1000s};

class EnvelopeTest : public testing::Test {
 protected:
  Authenticator start_sender(Channel channel = Channel::control) const {
    Authenticator authenticator(sender_id, sender_keys, channel, start_time);
    authenticator.replace_keys(sender_keys, std::nullopt,
                               std::array{PeerKeys{receiver_id, receiver_keys.public_key}});
    return authenticator;
  }

  Authenticator start_receiver(GridTime time = start_time) const {
    Authenticator authenticator(receiver_id, receiver_keys, Channel::control, time);
    authenticator.replace_keys(receiver_keys, std::nullopt,
                               std::array{PeerKeys{sender_id, sender_keys.public_key}});
    return authenticator;
  }

  std::string seal_payload(GridTime time = start_time, std::string_view payload = "payload") {
    std::string datagram(payload.size() + envelope_overhead, '\0');
    EXPECT_TRUE(sender.seal_envelope(time, receiver_id, payload, datagram));
    return datagram;
  }

  EnvelopeStatus get_status(std::string_view datagram, GridTime time = start_time) {
    return receiver.open_envelope(time, datagram).status;
  }

  KeyPair sender_keys = derive_key_pair({1});
  KeyPair receiver_keys = derive_key_pair({2});
  Authenticator sender = start_sender();
  Authenticator receiver = start_receiver();
};

TEST_F(EnvelopeTest, SplitsConcatenatedEnvelopesAndKeepsATruncatedEnd) {
  const std::string first = seal_payload(start_time, "a");
  const std::string second = seal_payload(start_time, "longer");
  for (std::size_t size = 1; size <= second.size(); ++size) {
    const std::string datagram = first + second.substr(0, size);
    std::string_view bytes = datagram;
    EXPECT_EQ(consume_envelope(bytes), first);
    EXPECT_EQ(consume_envelope(bytes), second.substr(0, size));
    EXPECT_TRUE(bytes.empty());
  }
}

TEST_F(EnvelopeTest, DeliversSenderAndPayloadOnce) {
  const std::string payload(max_message_size, 'x');
  const std::string datagram = seal_payload(start_time, payload);
  const OpenedEnvelope envelope = receiver.open_envelope(start_time, datagram);
  EXPECT_EQ(envelope.status, EnvelopeStatus::accepted);
  EXPECT_EQ(envelope.sender, sender_id);
  EXPECT_EQ(envelope.payload, payload);
  EXPECT_EQ(get_status(datagram), EnvelopeStatus::replayed);
}

TEST_F(EnvelopeTest, NodesOneRotationStepApartCommunicateAndOldKeysAreRevoked) {
  const auto set_step = [](Authenticator& node, std::uint8_t seed, NodeId peer,
                           std::uint8_t peer_seed, int step) {
    const auto generation = static_cast<std::uint8_t>(step / 2);
    const auto other_generation = static_cast<std::uint8_t>(1 - generation);
    PeerKeys peer_keys{peer, derive_key_pair({peer_seed, generation}).public_key};
    std::optional<KeyPair> alternate_keys;
    if (step % 3 != 0) {
      alternate_keys = derive_key_pair({seed, other_generation});
      peer_keys.alternate_public_key = derive_key_pair({peer_seed, other_generation}).public_key;
    }
    node.replace_keys(derive_key_pair({seed, generation}), alternate_keys, {&peer_keys, 1});
  };
  for (int sender_step = 0; sender_step <= 3; ++sender_step) {
    for (int receiver_step = 0; receiver_step <= 3; ++receiver_step) {
      set_step(sender, 1, receiver_id, 2, sender_step);
      set_step(receiver, 2, sender_id, 1, receiver_step);
      const bool has_key = receiver_step != (sender_step < 2 ? 3 : 0);
      const std::string datagram = seal_payload();
      EXPECT_EQ(get_status(datagram), has_key ? EnvelopeStatus::accepted : EnvelopeStatus::forged)
          << sender_step << " to " << receiver_step;
      set_step(receiver, 2, sender_id, 1, receiver_step);
      EXPECT_NE(get_status(datagram), EnvelopeStatus::accepted);
    }
  }
  receiver.replace_keys(receiver_keys, std::nullopt, {});
  EXPECT_EQ(get_status(seal_payload()), EnvelopeStatus::unknown_sender);
}

TEST_F(EnvelopeTest, RejectsEveryFlippedBitWithoutChangingState) {
  const std::string datagram = seal_payload();
  for (std::size_t bit = 0; bit < datagram.size() * 8; ++bit) {
    std::string modified = datagram;
    modified[bit / 8] ^= static_cast<char>(1 << (bit % 8));
    EXPECT_NE(get_status(modified), EnvelopeStatus::accepted) << "bit " << bit;
  }
  EXPECT_EQ(get_status(datagram), EnvelopeStatus::accepted);
}

TEST_F(EnvelopeTest, RejectsEveryTruncationAndExtension) {
  const std::string datagram = seal_payload();
  for (std::size_t size = 0; size < datagram.size(); ++size) {
    EXPECT_EQ(get_status(datagram.substr(0, size)), EnvelopeStatus::truncated) << "size " << size;
  }
  EXPECT_EQ(get_status(datagram + 'x'), EnvelopeStatus::forged);
  EXPECT_EQ(get_status(datagram + std::string(max_datagram_size, 'x')), EnvelopeStatus::oversized);
}

TEST_F(EnvelopeTest, RejectsAnotherKeyUnderTheSendersId) {
  sender_keys = derive_key_pair({3});
  sender = start_sender();
  EXPECT_EQ(get_status(seal_payload()), EnvelopeStatus::forged);
}

TEST_F(EnvelopeTest, RejectsAnotherChannel) {
  sender = start_sender(Channel::report);
  EXPECT_EQ(get_status(seal_payload()), EnvelopeStatus::forged);
}

TEST_F(EnvelopeTest, KeyIsBoundToTheReceiversId) {
  Authenticator other({Role::concentrator, 2}, receiver_keys, Channel::control, start_time);
  other.replace_keys(receiver_keys, std::nullopt,
                     std::array{PeerKeys{sender_id, sender_keys.public_key}});
  EXPECT_EQ(other.open_envelope(start_time, seal_payload()).status, EnvelopeStatus::forged);
}

TEST_F(EnvelopeTest, RefusesAnInvalidPublicKey) {
  sender.replace_keys(sender_keys, std::nullopt,
                      std::array{PeerKeys{{Role::store, 0}, PublicKey{}}});
  std::string datagram(envelope_overhead, '\0');
  EXPECT_FALSE(sender.seal_envelope(start_time, {Role::store, 0}, "", datagram));
}

TEST_F(EnvelopeTest, RejectsStampsFarFromTheClock) {
  EXPECT_EQ(get_status(seal_payload(), start_time + max_stamp_error + 1ns), EnvelopeStatus::stale);
  EXPECT_EQ(get_status(seal_payload(start_time + max_stamp_error + 1ns)), EnvelopeStatus::stale);
  EXPECT_EQ(get_status(seal_payload(), start_time + max_stamp_error), EnvelopeStatus::accepted);
}

TEST_F(EnvelopeTest, RestartedReceiverRejectsWhatItsPredecessorAccepted) {
  const std::string datagram = seal_payload();
  ASSERT_EQ(get_status(datagram), EnvelopeStatus::accepted);
  const GridTime restart_time = start_time + 10ms;
  receiver = start_receiver(restart_time);
  EXPECT_EQ(get_status(datagram, restart_time), EnvelopeStatus::stale);
  EXPECT_EQ(get_status(seal_payload(restart_time), restart_time), EnvelopeStatus::accepted);
}

TEST_F(EnvelopeTest, RestartedSenderIsAcceptedAtOnceAndItsPredecessorNeverAgain) {
  const std::string old_datagram = seal_payload();
  ASSERT_EQ(get_status(old_datagram), EnvelopeStatus::accepted);
  sender = start_sender();
  const std::string new_datagram = seal_payload(start_time + 10ms);
  EXPECT_EQ(get_status(new_datagram), EnvelopeStatus::accepted);
  EXPECT_EQ(get_status(old_datagram), EnvelopeStatus::replayed);
  EXPECT_EQ(get_status(new_datagram), EnvelopeStatus::replayed);
}

TEST_F(EnvelopeTest, AcceptsAnyOrderWithinTheWindow) {
  Random random(1);
  for (int round = 0; round < 3; ++round) {
    std::vector<std::string> datagrams(ReplayWindow::size);
    std::ranges::generate(datagrams, [&] { return seal_payload(); });
    random.shuffle(datagrams);
    for (const std::string& datagram : datagrams) {
      ASSERT_EQ(get_status(datagram), EnvelopeStatus::accepted);
    }
  }
}

TEST_F(EnvelopeTest, NeverAcceptsTwiceAcrossRandomRestartsAndReplays) {
  Random random(2);
  std::vector<std::string> history;
  std::set<std::size_t> accepted_indexes;
  for (GridTime time = start_time; time < start_time + 1s; time += 200us) {
    if (random.draw_bernoulli(0.005)) {
      sender = start_sender();
    }
    if (random.draw_bernoulli(0.002)) {
      receiver = start_receiver(time);
    }
    history.push_back(seal_payload(time));
    for (const std::size_t depth : {history.size(), std::min<std::size_t>(history.size(), 5)}) {
      const std::size_t index = history.size() - 1 - random.draw_index(depth);
      if (get_status(history[index], time) == EnvelopeStatus::accepted) {
        ASSERT_TRUE(accepted_indexes.insert(index).second) << "datagram " << index;
      }
    }
  }
  EXPECT_GT(accepted_indexes.size(), history.size() / 2);
}

}  // namespace
}  // namespace zomara

#include "common/protocol/envelope.hpp"

#include <algorithm>
#include <string>
#include <utility>

#include <sodium.h>

#include "common/core/parallel.hpp"
#include "common/protocol/outbox.hpp"
#include "common/protocol/packing.hpp"

namespace zomara {
namespace {

constexpr std::uint8_t envelope_version = 1;

struct Header {
  std::uint8_t version;
  Role sender_role;
  std::uint16_t payload_size;
  std::uint32_t sender_index;
  BootId boot_id;
  std::uint64_t sequence;
  std::int64_t stamp_ns;
};

using Tag = std::array<std::uint8_t, envelope_tag_size>;
using Key = std::array<std::uint8_t, crypto_shorthash_siphashx24_KEYBYTES>;
using SharedSecret = std::array<std::uint8_t, crypto_scalarmult_BYTES>;

static_assert(sizeof(Header) == envelope_header_size);
static_assert(envelope_tag_size == crypto_shorthash_siphashx24_BYTES);
static_assert(max_message_size + envelope_overhead <= max_datagram_size);

const unsigned char* get_bytes(std::string_view text) {
  return reinterpret_cast<const unsigned char*>(text.data());
}

// SipHash needs no nonce, so a restart with an empty disk cannot weaken a static key.
Tag compute_tag(std::string_view content, const Key& key) {
  Tag tag;
  crypto_shorthash_siphashx24(tag.data(), get_bytes(content), content.size(), key.data());
  return tag;
}

Key derive_directed_key(const SharedSecret& secret, Channel channel, NodeId sender,
                        NodeId receiver) {
  const std::string context = "zomara envelope 1 " + std::to_string(to_index(channel)) + ' ' +
                              to_string(sender) + ' ' + to_string(receiver);
  Key key;
  crypto_generichash(key.data(), key.size(), get_bytes(context), context.size(), secret.data(),
                     secret.size());
  return key;
}

}  // namespace

std::string_view consume_envelope(std::string_view& bytes) {
  const auto header = parse_struct<Header>(bytes.substr(0, sizeof(Header)));
  const std::string_view envelope =
      header ? bytes.substr(0, envelope_overhead + header->payload_size) : bytes;
  bytes.remove_prefix(envelope.size());
  return envelope;
}

OpenedEnvelope peek_envelope(std::string_view datagram) {
  const std::optional<Header> header = consume_struct<Header>(datagram);
  if (!header || datagram.size() < envelope_tag_size) {
    return {EnvelopeStatus::truncated};
  }
  return {EnvelopeStatus::accepted,
          {header->sender_role, header->sender_index},
          datagram.substr(0, datagram.size() - envelope_tag_size),
          to_grid_time(header->stamp_ns)};
}

BootId generate_boot_id() {
  const KeySeed seed = generate_key_seed();
  std::string_view bytes = view_bytes(seed);
  return *consume_struct<BootId>(bytes);
}

Authenticator::Authenticator(NodeId self, const KeyPair& keys, Channel channel, GridTime start_time)
    : self_(self),
      channel_(channel),
      start_time_(start_time),
      boot_id_(generate_boot_id()),
      keys_(keys) {}

void Authenticator::replace_keys(const KeyPair& keys, const std::optional<KeyPair>& alternate_keys,
                                 std::span<const PeerKeys> peers) {
  NodeMap<Session> previous_sessions = std::exchange(sessions_, {});
  for (const PeerKeys& peer : peers) {
    const Session* existing = previous_sessions.find_value(peer.id);
    const Session previous = existing != nullptr ? *existing : Session();
    // A derivation takes two scalar multiplications, so unchanged pairs keep theirs.
    const auto get_keys = [&](const KeyPair& own_keys, const PublicKey& peer_key) {
      if (own_keys.public_key == keys_.public_key && peer_key == previous.keys.public_key) {
        return previous.keys;
      }
      if (own_keys.public_key == alternate_keys_.public_key &&
          peer_key == previous.alternate_keys.public_key) {
        return previous.alternate_keys;
      }
      return SessionKeys{.state = KeyState::pending, .public_key = peer_key};
    };
    sessions_.add_value(peer.id) = {previous.send_sequence, get_keys(keys, peer.public_key),
                                    previous.window,
                                    alternate_keys && peer.alternate_public_key
                                        ? get_keys(*alternate_keys, *peer.alternate_public_key)
                                        : SessionKeys()};
  }
  keys_ = keys;
  alternate_keys_ = alternate_keys.value_or(KeyPair());
  if (self_.role == Role::concentrator) {
    derive_field_keys(peers);
  }
}

/// A derivation takes 0.1 ms. An incident's first summary goes to every bus node, and a peer's
/// failure or the first log records add thousands of relays at once.
void Authenticator::derive_field_keys(std::span<const PeerKeys> peers) {
  constexpr std::size_t peers_per_thread = 1000;
  const std::size_t thread_count =
      std::min(get_available_core_count(), 1 + peers.size() / peers_per_thread);
  run_in_parallel(peers.size(), thread_count, [&](std::size_t index) {
    const NodeId peer = peers[index].id;
    if (peer.role == Role::bus || (peer.role == Role::relay && channel_ == Channel::control)) {
      find_session(peer);
    }
  });
}

bool Authenticator::seal_envelope(GridTime now, NodeId destination, std::string_view payload,
                                  std::span<char> datagram) {
  Session* session = find_session(destination);
  if (session == nullptr) {
    return false;
  }
  const Header header{.version = envelope_version,
                      .sender_role = self_.role,
                      .payload_size = static_cast<std::uint16_t>(payload.size()),
                      .sender_index = self_.index,
                      .boot_id = boot_id_,
                      .sequence = ++session->send_sequence,
                      .stamp_ns = to_nanoseconds(now)};
  std::memcpy(datagram.data(), &header, sizeof header);
  payload.copy(datagram.data() + sizeof header, payload.size());
  const std::size_t content_size = sizeof header + payload.size();
  const Tag tag = compute_tag({datagram.data(), content_size}, session->keys.send_key);
  std::memcpy(datagram.data() + content_size, tag.data(), tag.size());
  return true;
}

OpenedEnvelope Authenticator::open_envelope(GridTime now, std::string_view datagram) {
  if (datagram.size() > max_datagram_size) {
    return {EnvelopeStatus::oversized};
  }
  if (datagram.size() < envelope_overhead) {
    return {EnvelopeStatus::truncated};
  }
  const std::string_view content = datagram.substr(0, datagram.size() - envelope_tag_size);
  std::string_view payload = content;
  const Header header = *consume_struct<Header>(payload);
  if (header.version != envelope_version) {
    return {EnvelopeStatus::unknown_version};
  }
  if (payload.size() < header.payload_size) {
    return {EnvelopeStatus::truncated};
  }
  const NodeId sender{header.sender_role, header.sender_index};
  Session* session = find_session(sender);
  if (session == nullptr) {
    return {EnvelopeStatus::unknown_sender};
  }
  const auto has_valid_tag = [&](const SessionKeys& keys) {
    return crypto_verify_16(compute_tag(content, keys.receive_key).data(),
                            get_bytes(datagram.substr(content.size()))) == 0;
  };
  if (!has_valid_tag(session->keys) &&
      !(derive_keys(sender, alternate_keys_, session->alternate_keys) &&
        has_valid_tag(session->alternate_keys))) {
    return {EnvelopeStatus::forged};
  }
  const GridTime stamp = to_grid_time(header.stamp_ns);
  if (channel_ != Channel::clock) {
    if (stamp < std::max(start_time_, now - max_stamp_error) || stamp > now + max_stamp_error) {
      return {EnvelopeStatus::stale};
    }
    if (!session->window.accept_datagram(header.boot_id, header.sequence, stamp)) {
      return {EnvelopeStatus::replayed};
    }
  }
  return {EnvelopeStatus::accepted, sender, payload, stamp};
}

Authenticator::Session* Authenticator::find_session(NodeId peer) {
  Session* session = sessions_.find_value(peer);
  return session != nullptr && derive_keys(peer, keys_, session->keys) ? session : nullptr;
}

bool Authenticator::derive_keys(NodeId peer, const KeyPair& own_keys, SessionKeys& session) const {
  if (session.state != KeyState::pending) {
    return session.state == KeyState::derived;
  }
  std::array<std::uint8_t, crypto_scalarmult_SCALARBYTES> exchange_secret{};
  std::array<std::uint8_t, crypto_scalarmult_BYTES> exchange_key{};
  SharedSecret secret{};
  crypto_sign_ed25519_sk_to_curve25519(exchange_secret.data(), own_keys.secret_key.data());
  if (crypto_sign_ed25519_pk_to_curve25519(exchange_key.data(), session.public_key.data()) != 0 ||
      crypto_scalarmult(secret.data(), exchange_secret.data(), exchange_key.data()) != 0) {
    session.state = KeyState::invalid;
    return false;
  }
  session.state = KeyState::derived;
  session.send_key = derive_directed_key(secret, channel_, self_, peer);
  session.receive_key = derive_directed_key(secret, channel_, peer, self_);
  return true;
}

}  // namespace zomara

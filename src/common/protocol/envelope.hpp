#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <span>
#include <string_view>

#include "common/core/ids.hpp"
#include "common/core/time.hpp"
#include "common/protocol/keys.hpp"
#include "common/protocol/node_map.hpp"
#include "common/protocol/replay_window.hpp"

namespace zomara {

/// Each channel has its own keys, so a datagram of one never verifies on another.
enum class Channel : std::uint8_t {
  control,
  report,
  process_bus,
  /// Distributes the sample clock, so it cannot check stamps. Its payloads carry a nonce instead.
  clock,
};

inline constexpr std::size_t envelope_header_size = 32;
inline constexpr std::size_t envelope_tag_size = 16;
inline constexpr std::size_t envelope_overhead = envelope_header_size + envelope_tag_size;

/// The largest accepted difference between a datagram's stamp and the receiver's sample clock.
inline constexpr Duration max_stamp_error = 2s;

enum class EnvelopeStatus : std::uint8_t {
  accepted,
  truncated,
  oversized,
  unknown_version,
  unknown_sender,
  forged,
  replayed,
  stale,  ///< Stamped before the receiver started, or more than `max_stamp_error` from its clock.
};

/// Indexed by `EnvelopeStatus`.
inline constexpr std::array<std::string_view, 8> envelope_status_names = {
    "accepted",       "truncated", "oversized", "unknown_version",
    "unknown_sender", "forged",    "replayed",  "stale"};

struct OpenedEnvelope {
  EnvelopeStatus status = EnvelopeStatus::truncated;
  NodeId sender;             ///< Set only if accepted.
  std::string_view payload;  ///< Set only if accepted. It points into the datagram.
  GridTime stamp;            ///< Set only if accepted.
};

/// Removes the first of the concatenated envelopes in `bytes`, or all that remains of a cut one.
std::string_view consume_envelope(std::string_view& bytes);

/// Returns the sender and the payload of `datagram` without authenticating them, or `truncated`.
OpenedEnvelope peek_envelope(std::string_view datagram);

/// Reads the operating system's random source.
BootId generate_boot_id();

struct PeerKeys {
  NodeId id;
  PublicKey public_key{};
  std::optional<PublicKey> alternate_public_key;
};

/// Authenticates one node's datagrams on one channel; see docs/security.md. Not thread-safe.
class Authenticator {
 public:
  /// Datagrams stamped before `start_time` are stale: an earlier process may have accepted them.
  Authenticator(NodeId self, const KeyPair& keys, Channel channel, GridTime start_time);

  void set_start_time(GridTime start_time) { start_time_ = start_time; }

  /// Replaces every key and peer. A peer that remains keeps its sequence numbers. A datagram is
  /// sent under both nodes' keys, and is also accepted under both nodes' alternate keys.
  void replace_keys(const KeyPair& keys, const std::optional<KeyPair>& alternate_keys,
                    std::span<const PeerKeys> peers);

  /// Fills `datagram`, whose size is `payload.size() + envelope_overhead`. Returns false if
  /// `destination` is not a peer with a valid key.
  bool seal_envelope(GridTime now, NodeId destination, std::string_view payload,
                     std::span<char> datagram);

  OpenedEnvelope open_envelope(GridTime now, std::string_view datagram);

 private:
  using MacKey = std::array<std::uint8_t, 16>;
  enum class KeyState : std::uint8_t { pending, derived, invalid };

  struct SessionKeys {
    KeyState state = KeyState::invalid;
    MacKey send_key{};
    MacKey receive_key{};
    PublicKey public_key{};
  };

  struct Session {
    std::uint64_t send_sequence = 0;
    SessionKeys keys;
    ReplayWindow window;
    SessionKeys alternate_keys;
  };

  void derive_field_keys(std::span<const PeerKeys> peers);
  /// Derives the session's keys on first use. Returns null for an unknown peer or an invalid key.
  Session* find_session(NodeId peer);
  /// Does nothing unless `session` is pending. Returns true if its keys are valid.
  bool derive_keys(NodeId peer, const KeyPair& own_keys, SessionKeys& session) const;

  NodeId self_;
  Channel channel_;
  GridTime start_time_;
  BootId boot_id_;
  NodeMap<Session> sessions_;
  KeyPair keys_;
  KeyPair alternate_keys_;
};

}  // namespace zomara

#pragma once

#include <array>
#include <cstdint>
#include <string>
#include <string_view>

namespace zomara {

using KeySeed = std::array<std::uint8_t, 32>;
using PublicKey = std::array<std::uint8_t, 32>;

/// A node's Ed25519 identity.
struct KeyPair {
  PublicKey public_key{};
  std::array<std::uint8_t, 64> secret_key{};
};

/// Part of the signed bytes, so a signature of one kind never verifies as another.
enum class SignatureKind : char { table_slice = 'T', switch_order = 'S', session = 'A' };

/// Reads the operating system's random source.
KeySeed generate_key_seed();

KeyPair derive_key_pair(const KeySeed& seed);

std::string sign_payload(SignatureKind kind, std::string_view payload, const KeyPair& keys);

bool verify_signature(SignatureKind kind, std::string_view payload, std::string_view signature,
                      const PublicKey& public_key);

/// Returns the 20-byte BLAKE2b digest of `content`.
std::string hash_content(std::string_view content);

}  // namespace zomara

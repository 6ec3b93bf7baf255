#include "common/protocol/keys.hpp"

#include <stdexcept>

#include <sodium.h>

namespace zomara {
namespace {

constexpr std::size_t content_hash_size = 20;

void initialize_sodium() {
  static const int status = sodium_init();
  if (status < 0) {
    throw std::runtime_error("sodium_init failed");
  }
}

const unsigned char* get_bytes(std::string_view text) {
  return reinterpret_cast<const unsigned char*>(text.data());
}

unsigned char* get_writable_bytes(std::string& text) {
  return reinterpret_cast<unsigned char*>(text.data());
}

std::string prepend_kind(SignatureKind kind, std::string_view payload) {
  return std::string(1, static_cast<char>(kind)).append(payload);
}

}  // namespace

KeySeed generate_key_seed() {
  initialize_sodium();
  KeySeed seed;
  randombytes_buf(seed.data(), seed.size());
  return seed;
}

KeyPair derive_key_pair(const KeySeed& seed) {
  initialize_sodium();
  KeyPair keys;
  crypto_sign_seed_keypair(keys.public_key.data(), keys.secret_key.data(), seed.data());
  return keys;
}

std::string sign_payload(SignatureKind kind, std::string_view payload, const KeyPair& keys) {
  initialize_sodium();
  const std::string content = prepend_kind(kind, payload);
  std::string signature(crypto_sign_BYTES, '\0');
  crypto_sign_detached(get_writable_bytes(signature), nullptr, get_bytes(content), content.size(),
                       keys.secret_key.data());
  return signature;
}

bool verify_signature(SignatureKind kind, std::string_view payload, std::string_view signature,
                      const PublicKey& public_key) {
  initialize_sodium();
  const std::string content = prepend_kind(kind, payload);
  return signature.size() == crypto_sign_BYTES &&
         crypto_sign_verify_detached(get_bytes(signature), get_bytes(content), content.size(),
                                     public_key.data()) == 0;
}

std::string hash_content(std::string_view content) {
  initialize_sodium();
  std::string digest(content_hash_size, '\0');
  crypto_generichash(get_writable_bytes(digest), digest.size(), get_bytes(content), content.size(),
                     nullptr, 0);
  return digest;
}

}  // namespace zomara

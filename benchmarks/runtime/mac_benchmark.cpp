// The message authentication codes of libsodium, on a report and on a full datagram.

#include <array>
#include <vector>

#include <benchmark/benchmark.h>
#include <sodium.h>

namespace {

using Byte = unsigned char;
using MacFunction = int (*)(Byte* tag, const Byte* data, unsigned long long size, const Byte* key);

int compute_blake2b(Byte* tag, const Byte* data, unsigned long long size, const Byte* key) {
  return crypto_generichash(tag, 16, data, size, key, 32);
}

int compute_xchacha_poly1305(Byte* tag, const Byte* data, unsigned long long size,
                             const Byte* key) {
  return crypto_aead_xchacha20poly1305_ietf_encrypt(tag, nullptr, data, 0, data, size, nullptr,
                                                    data, key);
}

void compute_mac(benchmark::State& state, MacFunction compute_tag) {
  benchmark::DoNotOptimize(sodium_init());
  const std::vector<Byte> data(state.range(0));
  const std::array<Byte, 32> key{};
  std::array<Byte, 32> tag{};
  for (auto _ : state) {
    compute_tag(tag.data(), data.data(), data.size(), key.data());
  }
}

BENCHMARK_CAPTURE(compute_mac, siphash, crypto_shorthash_siphashx24)->Arg(97)->Arg(1384);
BENCHMARK_CAPTURE(compute_mac, blake2b, compute_blake2b)->Arg(97)->Arg(1384);
BENCHMARK_CAPTURE(compute_mac, xchacha_poly1305, compute_xchacha_poly1305)->Arg(97)->Arg(1384);
BENCHMARK_CAPTURE(compute_mac, hmac_sha512_256, crypto_auth)->Arg(97)->Arg(1384);

}  // namespace

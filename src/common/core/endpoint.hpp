#pragma once

#include <cstdint>
#include <filesystem>
#include <string>

namespace zomara {

struct Endpoint {
  std::string address;  ///< An IPv4 address in dotted form.
  std::uint16_t port = 0;

  bool is_loopback() const { return address.starts_with("127."); }
};

/// Returns "ADDRESS:PORT".
inline std::string to_string(const Endpoint& endpoint) {
  return endpoint.address + ':' + std::to_string(endpoint.port);
}

/// PEM files. A client that presents no certificate sets only `authority`.
struct TlsFiles {
  std::filesystem::path authority;
  std::filesystem::path certificate;
  std::filesystem::path private_key;
};

}  // namespace zomara

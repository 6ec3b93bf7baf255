#pragma once

#include <memory>
#include <string>

#include <openssl/types.h>

#include "common/core/endpoint.hpp"
#include "ops/deployment/deployment.hpp"

namespace zomara {

/// A deployment's own authority. Its private key is never stored, so it issues nothing later.
class CertificateAuthority {
 public:
  CertificateAuthority();

  void write_certificate(const std::filesystem::path& path) const;

  /// Writes a new key and a server and client certificate for `host`'s addresses and 127.0.0.1.
  void issue_certificate(const std::string& name, const HostPlan& host,
                         const TlsFiles& files) const;

 private:
  std::shared_ptr<EVP_PKEY> key_;
  std::shared_ptr<X509> certificate_;
};

}  // namespace zomara

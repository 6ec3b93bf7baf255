#pragma once

#include <memory>
#include <string>

#include <openssl/types.h>

#include "common/core/endpoint.hpp"
#include "ops/deployment/deployment.hpp"

namespace zomara {

/// A deployment's own authority.
class CertificateAuthority {
 public:
  CertificateAuthority();

  /// Loads one that was saved. Without the file `private_key` it cannot issue certificates.
  explicit CertificateAuthority(const TlsFiles& files);

  void save_files(const TlsFiles& files) const;

  std::string get_certificate_pem() const;

  /// True if `certificate` lacks the DNS name of `host`, and this authority can replace it.
  bool should_reissue(const std::filesystem::path& certificate, const HostPlan& host) const;

  /// Writes a new key and a server and client certificate for `host`'s addresses and 127.0.0.1.
  void issue_certificate(const std::string& name, const HostPlan& host,
                         const TlsFiles& files) const;

 private:
  std::shared_ptr<EVP_PKEY> key_;
  std::shared_ptr<X509> certificate_;
};

}  // namespace zomara

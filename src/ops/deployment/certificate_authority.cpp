#include "ops/deployment/certificate_authority.hpp"

#include <stdexcept>

#include <fmt/core.h>
#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/rand.h>
#include <openssl/x509v3.h>

#include "common/core/error.hpp"
#include "common/input/files.hpp"
#include "common/protocol/token.hpp"

namespace zomara {
namespace {

using Extensions = std::vector<std::pair<int, std::string>>;

void check_openssl(bool has_succeeded) {
  if (!has_succeeded) {
    throw std::runtime_error(
        fmt::format("cannot create a certificate: {}", ERR_error_string(ERR_get_error(), nullptr)));
  }
}

std::shared_ptr<EVP_PKEY> generate_key() {
  // Browsers do not accept Ed25519 certificates.
  std::shared_ptr<EVP_PKEY> key(EVP_PKEY_Q_keygen(nullptr, nullptr, "EC", "P-256"), EVP_PKEY_free);
  check_openssl(key != nullptr);
  return key;
}

/// A null `issuer` makes the certificate self-signed.
std::shared_ptr<X509> make_certificate(const std::string& name, EVP_PKEY* key, X509* issuer,
                                       EVP_PKEY* issuer_key, const Extensions& extensions) {
  std::shared_ptr<X509> owner(X509_new(), X509_free);
  X509* certificate = owner.get();
  issuer = issuer != nullptr ? issuer : certificate;
  std::uint64_t serial = 0;
  // The validity is unbounded (RFC 5280, 4.1.2.5): no wall clock may stop the tables.
  check_openssl(
      RAND_bytes(reinterpret_cast<unsigned char*>(&serial), sizeof(serial)) == 1 &&
      X509_set_version(certificate, X509_VERSION_3) == 1 &&
      ASN1_INTEGER_set_uint64(X509_get_serialNumber(certificate), serial) == 1 &&
      ASN1_TIME_set_string_X509(X509_getm_notBefore(certificate), "19700101000000Z") == 1 &&
      ASN1_TIME_set_string_X509(X509_getm_notAfter(certificate), "99991231235959Z") == 1 &&
      X509_NAME_add_entry_by_txt(X509_get_subject_name(certificate), "CN", MBSTRING_UTF8,
                                 reinterpret_cast<const unsigned char*>(name.c_str()), -1, -1,
                                 0) == 1 &&
      X509_set_issuer_name(certificate, X509_get_subject_name(issuer)) == 1 &&
      X509_set_pubkey(certificate, key) == 1);
  X509V3_CTX context{};
  X509V3_set_ctx(&context, issuer, certificate, nullptr, nullptr, 0);
  for (const auto& [identifier, value] : extensions) {
    const std::shared_ptr<X509_EXTENSION> extension(
        X509V3_EXT_conf_nid(nullptr, &context, identifier, value.c_str()), X509_EXTENSION_free);
    check_openssl(extension && X509_add_ext(certificate, extension.get(), -1) == 1);
  }
  check_openssl(X509_sign(certificate, issuer_key, EVP_sha256()) > 0);
  return owner;
}

template <typename Writer>
std::string encode_pem(const Writer& write_object) {
  const std::shared_ptr<BIO> buffer(BIO_new(BIO_s_mem()), BIO_free);
  check_openssl(write_object(buffer.get()) == 1);
  char* data = nullptr;
  const long size = BIO_get_mem_data(buffer.get(), &data);
  return {data, static_cast<std::size_t>(size)};
}

std::string encode_certificate(const X509* certificate) {
  return encode_pem([&](BIO* buffer) { return PEM_write_bio_X509(buffer, certificate); });
}

void write_private_key(const std::filesystem::path& path, const EVP_PKEY* key) {
  write_private_file(path, encode_pem([&](BIO* buffer) {
                       return PEM_write_bio_PrivateKey(buffer, key, nullptr, nullptr, 0, nullptr,
                                                       nullptr);
                     }));
}

template <typename Object>
std::shared_ptr<Object> read_pem(const std::filesystem::path& path,
                                 Object* (*read_object)(BIO*, Object**, pem_password_cb*, void*),
                                 void (*free_object)(Object*)) {
  const std::string text = read_file(path);
  const std::shared_ptr<BIO> buffer(BIO_new_mem_buf(text.data(), static_cast<int>(text.size())),
                                    BIO_free);
  std::shared_ptr<Object> object(read_object(buffer.get(), nullptr, nullptr, nullptr), free_object);
  if (!object) {
    throw InputError("{}: cannot load the PEM file", path.string());
  }
  return object;
}

}  // namespace

CertificateAuthority::CertificateAuthority()
    : key_(generate_key()),
      certificate_(make_certificate("Zomara deployment authority " + generate_token(4), key_.get(),
                                    nullptr, key_.get(),
                                    {{NID_basic_constraints, "critical,CA:TRUE,pathlen:0"},
                                     {NID_key_usage, "critical,keyCertSign"},
                                     {NID_subject_key_identifier, "hash"}})) {}

CertificateAuthority::CertificateAuthority(const TlsFiles& files)
    : certificate_(read_pem(files.certificate, PEM_read_bio_X509, X509_free)) {
  if (std::filesystem::exists(files.private_key)) {
    key_ = read_pem(files.private_key, PEM_read_bio_PrivateKey, EVP_PKEY_free);
  }
}

void CertificateAuthority::save_files(const TlsFiles& files) const {
  write_file(files.certificate, get_certificate_pem());
  if (key_) {
    write_private_key(files.private_key, key_.get());
  }
}

std::string CertificateAuthority::get_certificate_pem() const {
  return encode_certificate(certificate_.get());
}

bool CertificateAuthority::should_reissue(const std::filesystem::path& certificate,
                                          const HostPlan& host) const {
  return key_ && !host.dns_name.empty() &&
         X509_check_host(read_pem(certificate, PEM_read_bio_X509, X509_free).get(),
                         host.dns_name.data(), host.dns_name.size(), 0, nullptr) != 1;
}

void CertificateAuthority::issue_certificate(const std::string& name, const HostPlan& host,
                                             const TlsFiles& files) const {
  if (!key_) {
    throw InputError(
        "{} needs a certificate, and the previous revision has no authority/current.key; complete "
        "a rotation with --rotate-keys first",
        name);
  }
  const std::string addresses = fmt::format("IP:{},IP:127.0.0.1{}{}", host.address,
                                            host.dns_name.empty() ? "" : ",DNS:", host.dns_name);
  const std::shared_ptr<EVP_PKEY> key = generate_key();
  const std::shared_ptr<X509> certificate =
      make_certificate(name, key.get(), certificate_.get(), key_.get(),
                       {{NID_basic_constraints, "critical,CA:FALSE"},
                        {NID_key_usage, "critical,digitalSignature"},
                        {NID_ext_key_usage, "serverAuth,clientAuth"},
                        {NID_authority_key_identifier, "keyid"},
                        {NID_subject_alt_name, addresses}});
  write_file(files.certificate, encode_certificate(certificate.get()));
  write_private_key(files.private_key, key.get());
}

}  // namespace zomara

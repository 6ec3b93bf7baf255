#pragma once

#include <utility>

#include <boost/asio/ssl/context.hpp>

#include "common/core/endpoint.hpp"
#include "common/core/error.hpp"

namespace zomara {

/// Loads each file that `files` names, and requires TLS 1.2 or later. Throws `InputError`.
inline boost::asio::ssl::context make_tls_context(const TlsFiles& files) {
  using Context = boost::asio::ssl::context;
  Context context(Context::tls);
  SSL_CTX_set_min_proto_version(context.native_handle(), TLS1_2_VERSION);
  const auto load_file = [](const std::filesystem::path& path, auto load) {
    try {
      if (!path.empty()) {
        load(path.string());
      }
    } catch (const boost::system::system_error& error) {
      throw InputError("{}: cannot load the PEM file: {}", path.string(), error.what());
    }
  };
  load_file(files.authority, [&](const auto& path) { context.load_verify_file(path); });
  load_file(files.certificate, [&](const auto& path) { context.use_certificate_chain_file(path); });
  load_file(files.private_key,
            [&](const auto& path) { context.use_private_key_file(path, Context::pem); });
  return context;
}

}  // namespace zomara

#pragma once

#include "common/core/endpoint.hpp"
#include "sim/control/messages.hpp"

namespace zomara {

/// Sends requests to a host or to the plant. It is thread-safe.
struct ControlClient {
  Endpoint endpoint;
  std::optional<TlsFiles> tls;
  std::string token;

  /// Blocks. Throws `InputError` if there is no response or the request is refused.
  template <typename Request>
  typename Request::Reply send_request(const Request& request, Duration timeout = 30s) const {
    return ControlCodec<typename Request::Reply>::decode(
        post_text(Request::target, ControlCodec<Request>::encode(request), timeout));
  }

  std::string post_text(std::string_view target, std::string body, Duration timeout) const;
};

}  // namespace zomara

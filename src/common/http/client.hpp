#pragma once

#include <optional>
#include <string>

#include "common/core/endpoint.hpp"
#include "common/core/http_message.hpp"
#include "common/core/time.hpp"

namespace zomara {

struct HttpResult {
  std::optional<HttpResponse> response;
  std::string error;  ///< Why there is no response.
};

/// Sends one request and blocks for at most `timeout`. Safe to call from several threads.
HttpResult send_http_request(const Endpoint& endpoint, const std::optional<TlsFiles>& tls,
                             const HttpRequest& request, Duration timeout);

}  // namespace zomara

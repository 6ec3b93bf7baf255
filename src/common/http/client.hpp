#pragma once

#include <memory>
#include <optional>
#include <string>

#include "common/core/endpoint.hpp"
#include "common/core/http_message.hpp"
#include "common/core/time.hpp"

namespace zomara {

struct HttpResult {
  std::optional<HttpResponse> response;
  std::string error;         ///< Why there is no response.
  bool is_connected = true;  ///< False if connecting failed, so the server received no request.
};

enum class TimeoutScope : std::uint8_t {
  exchange,    ///< From connecting to the end of the response.
  inactivity,  ///< Each received part of the response restarts the timeout.
};

/// Sends requests to one server, one at a time. After a failure, the next request reconnects.
class HttpClient {
 public:
  HttpClient(Endpoint endpoint, std::optional<TlsFiles> tls, bool is_keep_alive = true);
  ~HttpClient();

  /// Blocks until the response or `timeout`. A body with a Content-Encoding is returned undecoded.
  HttpResult send_request(const HttpRequest& request, Duration timeout,
                          TimeoutScope scope = TimeoutScope::exchange);

 private:
  struct Connection;

  Endpoint endpoint_;
  std::optional<TlsFiles> tls_;
  bool is_keep_alive_;
  std::unique_ptr<Connection> connection_;
};

/// Sends one request and blocks until the response or `timeout`. Safe to call from several threads.
HttpResult send_http_request(const Endpoint& endpoint, const std::optional<TlsFiles>& tls,
                             const HttpRequest& request, Duration timeout,
                             TimeoutScope scope = TimeoutScope::exchange);

}  // namespace zomara

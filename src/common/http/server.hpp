#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>

#include "common/core/endpoint.hpp"
#include "common/core/http_message.hpp"
#include "common/core/time.hpp"

namespace zomara {

/// Sends the response to one request. Call it at most once, from any thread. After the
/// handler timeout or the server's destruction it does nothing.
using HttpResponder = std::function<void(HttpResponse)>;

/// Runs on the server's thread.
using HttpHandler = std::function<void(HttpRequest, HttpResponder)>;

struct HttpLimits {
  std::uint32_t max_header_size = 16 * 1024;    ///< Past it, status 431.
  std::size_t max_body_size = 2 * 1024 * 1024;  ///< Past it, status 413.
  /// Past it, the connection that has waited longest for its client is closed.
  std::size_t max_connection_count = 256;
  /// For a handshake, a request, idle time, or a response that makes no progress.
  Duration transfer_timeout = 30s;
  Duration handler_timeout = 15s;  ///< Past it, status 504.
  /// Optional. Runs before a body is read, and returns the response if it refuses the request. For
  /// a chunked body it runs again after each read: `body_size` is the size so far, and
  /// `checked_size` that of the previous call.
  std::function<std::optional<HttpResponse>(const HttpRequest&, std::size_t body_size,
                                            std::size_t checked_size)>
      check_header;
  /// Optional. Once over a quarter of `max_connection_count` have sent no request for which this
  /// is true, the limit closes only those connections.
  std::function<bool(const HttpRequest&)> is_authenticated;
};

/// Serves HTTP on its own thread until it is destroyed.
class HttpServer {
 public:
  /// Throws `InputError` if `endpoint` cannot be bound, or is off loopback and `tls` is empty.
  HttpServer(const Endpoint& endpoint, const std::optional<TlsFiles>& tls, HttpHandler handler,
             const HttpLimits& limits = {});
  ~HttpServer();

  std::uint16_t get_port() const;

 private:
  struct Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace zomara

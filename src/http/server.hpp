#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "core/endpoint.hpp"
#include "core/http_message.hpp"

namespace zomara {

/// Sends the response to one request. Call it at most once, from any thread.
using HttpResponder = std::function<void(HttpResponse)>;

/// Runs on the server's thread.
using HttpHandler = std::function<void(HttpRequest, HttpResponder)>;

/// Serves HTTP on its own thread until it is destroyed.
class HttpServer {
 public:
  /// Throws `InputError` if `endpoint` cannot be bound, or is off loopback and `tls` is empty.
  HttpServer(const Endpoint& endpoint, const std::optional<TlsFiles>& tls, HttpHandler handler);
  ~HttpServer();

  std::uint16_t get_port() const;

 private:
  struct Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace zomara

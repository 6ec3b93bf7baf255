#pragma once

#include <functional>
#include <map>

#include "common/http/server.hpp"
#include "sim/control/messages.hpp"

namespace zomara {

/// An `HttpHandler` that checks the token and passes each request to its function.
class ControlRouter {
 public:
  explicit ControlRouter(std::string token) : token_(std::move(token)) {}

  /// An exception from `handle_request` refuses the request with its message.
  template <typename Request>
  void add_route(std::function<typename Request::Reply(const Request&)> handle_request) {
    routes_[Request::target] = [handle_request =
                                    std::move(handle_request)](const std::string& body) {
      return ControlCodec<typename Request::Reply>::encode(
          handle_request(ControlCodec<Request>::decode(body)));
    };
  }

  void operator()(const HttpRequest& request, const HttpResponder& respond) const;

 private:
  HttpResponse route_request(const HttpRequest& request) const;

  std::string token_;
  std::map<std::string_view, std::function<std::string(const std::string&)>> routes_;
};

}  // namespace zomara

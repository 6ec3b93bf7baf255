#include "sim/control/control_router.hpp"

#include "common/protocol/token.hpp"

namespace zomara {

void ControlRouter::operator()(const HttpRequest& request, const HttpResponder& respond) const {
  respond(route_request(request));
}

HttpResponse ControlRouter::route_request(const HttpRequest& request) const {
  if (!is_valid_token(request.token, token_)) {
    return {401, "the control token is invalid", "text/plain"};
  }
  const auto route = routes_.find(request.target);
  if (route == routes_.end() || request.method != "POST") {
    return {404, "this deployment does not offer the request", "text/plain"};
  }
  try {
    return {200, route->second(request.body)};
  } catch (const std::exception& error) {
    return {400, error.what(), "text/plain"};
  }
}

}  // namespace zomara

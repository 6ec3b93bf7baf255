#include "sim/control/control_client.hpp"

#include "common/core/error.hpp"
#include "common/http/client.hpp"

namespace zomara {

std::string ControlClient::post_text(std::string_view target, std::string body,
                                     Duration timeout) const {
  HttpResult result = send_http_request(
      endpoint, tls, {"POST", std::string(target), token, std::move(body)}, timeout);
  if (!result.response || result.response->status != 200) {
    throw InputError("{}{}: {}", to_string(endpoint), target,
                     result.response ? result.response->body : result.error);
  }
  return std::move(result.response->body);
}

}  // namespace zomara

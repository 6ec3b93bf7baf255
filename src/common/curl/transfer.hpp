#pragma once

#include <atomic>
#include <optional>
#include <string>

#include "common/core/time.hpp"

namespace zomara {

/// A request to a server outside the deployment, which has a host name and a public or system CA.
struct UrlRequest {
  std::string url;
  std::string content_type;  ///< Of `body`. If it is empty, the method is GET.
  std::string body;
  std::string authorization;  ///< The header's value, if any.
  Duration timeout = 10s;
  /// A longer response body is an error. With no value, the body is discarded.
  std::optional<std::size_t> max_response_size;
};

struct UrlResult {
  std::string error;  ///< Why there is no response. It omits the URL, which can be a secret.
  long status = 0;
  std::string body;
};

/// Blocks until the response, the timeout or `is_cancelled`. It follows no redirection.
UrlResult transfer_url(const UrlRequest& request, const std::atomic<bool>& is_cancelled);

}  // namespace zomara

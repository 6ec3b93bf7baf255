#pragma once

#include <deque>
#include <optional>
#include <string>
#include <vector>

#include "common/http/client.hpp"

namespace zomara {

/// The defaults are what a browser does. journal/console-refresh.md has the gain of each.
struct ConsoleBehavior {
  bool is_concurrent = true;
  bool reuses_connections = true;
  bool accepts_gzip = true;
  bool limits_alarm_feeders = true;
};

/// Requests what the console's overview and table pages show, and a view.
class ConsoleClient {
 public:
  ConsoleClient(const Endpoint& endpoint, const std::optional<TlsFiles>& tls,
                const std::string& token, ConsoleBehavior behavior = {});

  /// Returns the total size of the response bodies, or nothing if a request fails.
  std::optional<std::size_t> refresh_pages(Duration timeout);

 private:
  ConsoleBehavior behavior_;
  std::vector<HttpRequest> requests_;
  std::deque<HttpClient> clients_;  ///< One for each request.
};

}  // namespace zomara

#pragma once

#include <string>
#include <utility>
#include <vector>

namespace zomara {

struct HttpRequest {
  std::string method = "GET";
  std::string target;  ///< The path and query.
  std::string token;   ///< The bearer token.
  std::string body;
  /// Further headers. Of those that it receives, a server passes on only `Via`.
  std::vector<std::pair<std::string, std::string>> headers;
};

struct HttpResponse {
  int status = 200;
  std::string body;
  std::string content_type = "application/json";
  std::vector<std::pair<std::string, std::string>> headers;
};

}  // namespace zomara

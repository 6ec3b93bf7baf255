#include "coordinator/console/routes.hpp"

#include <fmt/format.h>

namespace zomara {

std::string_view get_console_page();
std::string_view get_console_script();
std::string_view get_console_style_sheet();
std::string_view get_console_service_worker();

std::vector<Route> make_console_routes(const std::vector<std::string>& coordinator_urls) {
  // Trusted Types makes the browser refuse to parse any string as HTML or script. The one policy
  // returns only the service worker's path.
  const std::string policy = fmt::format(
      "default-src 'none'; script-src 'self'; style-src 'self'; img-src data:; "
      "connect-src 'self' {}; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; "
      "require-trusted-types-for 'script'; trusted-types service-worker",
      fmt::join(coordinator_urls, " "));
  const auto make_route = [&](const char* path, std::string_view content, const char* media_type) {
    const HttpResponse response{.body = std::string(content),
                                .content_type = fmt::format("{}; charset=utf-8", media_type),
                                .headers = {{"Content-Security-Policy", policy}}};
    // Clients without a token must not consume the operators' rate limit.
    return Route{.path = path,
                 .access = Access::anonymous,
                 .handle_read = [response](const ApiRequest&) { return HttpResponse(response); },
                 .is_rate_limited = false};
  };
  return {make_route("/", get_console_page(), "text/html"),
          make_route("/console.js", get_console_script(), "text/javascript"),
          make_route("/service_worker.js", get_console_service_worker(), "text/javascript"),
          make_route("/console.css", get_console_style_sheet(), "text/css")};
}

}  // namespace zomara

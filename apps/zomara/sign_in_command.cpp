// zomara sign-in: the authorization code flow with a redirection to loopback (RFC 8252).

#include <future>

#include <fmt/format.h>

#include "command.hpp"
#include "common/http/client.hpp"
#include "common/http/server.hpp"
#include "coordinator/api/target.hpp"
#include "coordinator/oidc/oidc_service.hpp"
#include "ops/cli/api_client.hpp"

namespace zomara::cli {
namespace {

constexpr Duration browser_timeout = 5min;

struct SignInOptions {
  std::string config_path;
  std::string role;
  std::uint16_t port = 8250;
};

/// A code is valid once, so a coordinator's refusal is final, unlike in `ApiClient`.
Json post_step(const ClientConfig& config, std::string_view path, const Json& body) {
  std::string error;
  for (const Endpoint& endpoint : config.coordinators) {
    const HttpResult result =
        send_http_request(endpoint, config.tls,
                          {.method = "POST",
                           .target = std::string(path),
                           .body = body.dump(-1, ' ', false, Json::error_handler_t::replace)},
                          HttpLimits().handler_timeout);
    if (!result.response) {
      error = error.empty() ? result.error : error;
      continue;
    }
    const int status = result.response->status;
    if (status == 200) {
      return Json::parse(result.response->body);
    }
    error = status == 404 ? "the deployment has no [oidc] table"
                          : oidc::get_text(oidc::parse_object(result.response->body), "message");
    if (status < 500 && status != 429) {
      break;
    }
  }
  throw InputError("{}", error);
}

void sign_in(const SignInOptions& options) {
  const ClientConfig config = load_client_config(options.config_path);
  std::promise<Parameters> response;
  std::once_flag response_flag;
  const HttpServer server(
      {"127.0.0.1", options.port}, std::nullopt,
      [&](const HttpRequest& request, const HttpResponder& respond) {
        const Parameters query = parse_target(request.target).query;
        if (!query.contains("state")) {
          return respond({.status = 404, .content_type = "text/plain"});
        }
        respond({.body = "Return to the terminal.\n", .content_type = "text/plain"});
        std::call_once(response_flag, [&] { response.set_value(query); });
      });
  Json body = {{"redirect_uri", fmt::format("http://127.0.0.1:{}/", server.get_port())}};
  const Json start = post_step(config, sign_in_path, body);
  fmt::print(stderr, "Open this address in a browser on this machine:\n{}\n",
             start.at("authorization_url").get<std::string>());
  std::future<Parameters> query = response.get_future();
  if (query.wait_for(browser_timeout) != std::future_status::ready) {
    throw InputError("the browser did not return within {} minutes", browser_timeout / 1min);
  }
  body.update({{"code_verifier", start.at("code_verifier")}, {"response", query.get()}});
  const Json result = post_step(config, sessions_path, body);
  const std::string account = result.at("account");
  std::vector<std::string> roles;
  for (const Json& session : result.at("sessions")) {
    roles.push_back(session.at("role"));
    if (options.role.empty() || options.role == roles.back()) {
      fmt::print(stderr, "Signed in as {} ({}).\n", account, roles.back());
      return fmt::print("{}\n", session.at("token").get<std::string>());
    }
  }
  throw InputError("--role is {}, but {} has only {}", options.role, account,
                   fmt::join(roles, ", "));
}

void install_sign_in(CLI::App& app, int& /*exit_code*/) {
  const auto options = std::make_shared<SignInOptions>();
  CLI::App& command = *app.add_subcommand(
      "sign-in", "Sign in with the identity provider, and print a token for $ZOMARA_TOKEN");
  command.group("Operator commands");
  command
      .add_option("--config", options->config_path,
                  "A client file, such as client/oidc.toml (default: $ZOMARA_CONFIG, or else the "
                  "stand-in)")
      ->type_name("PATH");
  command.add_option("--role", options->role, "One of your roles (default: the first granted)")
      ->check(CLI::IsMember(account_role_names));
  command.add_option("--port", options->port, "Of the redirection to http://127.0.0.1; 0 for any")
      ->option_text("PORT [8250]");
  command.callback([options] { sign_in(*options); });
}

const CommandRegistration registration("sign-in", install_sign_in);

}  // namespace
}  // namespace zomara::cli

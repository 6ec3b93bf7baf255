#include "coordinator/oidc/oidc_service.hpp"

#include <algorithm>

#include <spdlog/spdlog.h>

#include "common/core/error.hpp"
#include "coordinator/api/json.hpp"
#include "coordinator/api/service.hpp"

namespace zomara {
namespace {

constexpr Duration refresh_retry_delay = 30s;

/// A local account's token has no dot.
bool has_three_parts(const std::string& token) { return std::ranges::count(token, '.') == 2; }

double read_unix_time_s() {
  return to_seconds(std::chrono::system_clock::now().time_since_epoch());
}

void send_response(const HttpResponder& responder, HttpResponse response) {
  add_common_headers(response);
  responder(std::move(response));
}

void respond_to_errors(const HttpResponder& responder, const std::function<void()>& call) {
  try {
    call();
  } catch (const std::exception& error) {
    send_response(responder, api::make_error_response(error));
  }
}

}  // namespace

OidcService::OidcService(const NodeConfig& config, std::vector<std::string> coordinator_urls,
                         HttpHandler next_handler, oidc::Transport transport)
    : description_(api::make_json_response({{"issuer", config.oidc.value().issuer},
                                            {"coordinator_urls", std::move(coordinator_urls)}})),
      next_handler_(std::move(next_handler)),
      authenticator_(
          config,
          transport
              ? std::move(transport)
              : [this](const UrlRequest& request) { return transfer_url(request, is_stopping_); },
          read_unix_time_s),
      refresh_thread_(std::bind_front(&OidcService::refresh_keys_periodically, this)) {}

void OidcService::handle_request(HttpRequest request, HttpResponder responder) {
  const std::string path = request.target.substr(0, request.target.find('?'));
  if (request.method == "GET" && path == sign_in_path) {
    return send_response(responder, description_);
  }
  if (request.method == "POST" && (path == sign_in_path || path == sessions_path)) {
    return start_call(responder, [=, this] {
      const oidc::Json body = oidc::parse_object(request.body);
      send_response(responder, api::make_json_response(path == sign_in_path
                                                           ? authenticator_.start_sign_in(body)
                                                           : authenticator_.finish_sign_in(body)));
    });
  }
  if (!has_three_parts(request.token)) {
    return next_handler_(std::move(request), std::move(responder));
  }
  const auto admit_request = [this, request = std::move(request), responder] {
    authenticator_.authenticate_token(request.token);
    next_handler_(request, responder);
  };
  respond_to_errors(responder, [&] {
    try {
      admit_request();
    } catch (const oidc::UnknownKeyError&) {
      start_call(responder, [this, admit_request] {
        authenticator_.refresh_keys();
        admit_request();
      });
    }
  });
}

Account OidcService::find_account(const std::string& token) {
  try {
    return has_three_parts(token) ? authenticator_.authenticate_token(token) : Account();
  } catch (const oidc::UnknownKeyError&) {
    // A request with a large body is refused at its header, and never reaches `handle_request`.
    const std::scoped_lock lock(refresh_mutex_);
    is_refresh_requested_ = true;
    refresh_condition_.notify_one();
    return {};
  } catch (const ApiError&) {
    return {};  // `handle_request` responds with the cause.
  }
}

void OidcService::start_call(const HttpResponder& responder, std::function<void()> call) {
  calls_.remove_if(
      [](const auto& other) { return other.wait_for(0s) == std::future_status::ready; });
  if (calls_.size() >= max_call_count) {
    return send_response(
        responder, api::make_error_response(
                       429, "rate_limited",
                       fmt::format("{} requests already wait for the provider.", calls_.size())));
  }
  calls_.push_back(std::async(std::launch::async, respond_to_errors, responder, std::move(call)));
}

void OidcService::refresh_keys_periodically(const std::stop_token& stop) {
  std::string last_error;
  while (!stop.stop_requested()) {
    try {
      authenticator_.refresh_keys();
      last_error.clear();
    } catch (const std::exception& error) {
      if (std::exchange(last_error, error.what()) != error.what()) {
        spdlog::warn("{}", last_error);
      }
    }
    std::unique_lock lock(refresh_mutex_);
    refresh_condition_.wait_for(lock, stop,
                                last_error.empty() ? key_refresh_period : refresh_retry_delay,
                                [this] { return is_refresh_requested_; });
    is_refresh_requested_ = false;
  }
}

}  // namespace zomara

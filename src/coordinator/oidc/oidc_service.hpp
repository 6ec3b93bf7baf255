#pragma once

#include <atomic>
#include <condition_variable>
#include <future>
#include <list>
#include <mutex>
#include <thread>

#include "common/http/server.hpp"
#include "coordinator/oidc/authenticator.hpp"

namespace zomara {

inline constexpr std::string_view sign_in_path = "/api/v1/sign-in";
inline constexpr std::string_view sessions_path = "/api/v1/sessions";

/// Serves sign-in in front of the API. Whatever waits for the provider runs on a thread of its own,
/// so that a slow provider delays no other request.
class OidcService {
 public:
  /// Further requests that need the provider get status 429.
  static constexpr std::size_t max_call_count = 16;
  /// A key that the provider withdraws is accepted for at most this long.
  static constexpr Duration key_refresh_period = 5min;

  /// `config` has `oidc`, and must outlive the service. `next_handler` gets every request that the
  /// service does not answer, on any thread. `transport` replaces libcurl in tests.
  OidcService(const NodeConfig& config, std::vector<std::string> coordinator_urls,
              HttpHandler next_handler, oidc::Transport transport = {});
  /// Cancels the transfers in progress.
  ~OidcService() { is_stopping_ = true; }

  /// For the HTTP server's thread. It never blocks.
  void handle_request(HttpRequest request, HttpResponder responder);

  /// Returns an anonymous account unless `token` is a valid session or JWT. It never blocks.
  /// A JWT of an unknown key starts a fetch of the keys.
  Account find_account(const std::string& token);

 private:
  void start_call(const HttpResponder& responder, std::function<void()> call);
  void refresh_keys_periodically(const std::stop_token& stop);

  HttpResponse description_;
  HttpHandler next_handler_;
  std::atomic<bool> is_stopping_ = false;
  oidc::Authenticator authenticator_;
  std::list<std::future<void>> calls_;  ///< Their destructors wait for the threads.
  std::mutex refresh_mutex_;
  std::condition_variable_any refresh_condition_;
  bool is_refresh_requested_ = false;
  std::jthread refresh_thread_;
};

}  // namespace zomara

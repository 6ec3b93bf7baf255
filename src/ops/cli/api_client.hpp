#pragma once

#include <functional>
#include <string>
#include <string_view>

#include <nlohmann/json.hpp>

#include "common/config/client_config.hpp"
#include "common/config/url.hpp"
#include "common/core/error.hpp"
#include "ops/failover/failover.hpp"

namespace zomara::cli {

using Json = nlohmann::json;

/// No coordinator gave a conclusive answer. A command may still have taken effect.
struct UnavailableError : InputError {
  using InputError::InputError;
};

/// A blocking client of the operator API that fails over between coordinators. Paths are relative
/// to /api/v1. Every call throws `InputError` for an invalid request, or `UnavailableError`.
class ApiClient {
 public:
  ApiClient(ClientConfig config, Duration timeout)
      : config_(std::move(config)), timeout_(timeout) {}

  /// Makes later calls start at the leader, whose reads include the commands that it has accepted.
  void select_leader();

  std::string get_text(const std::string& path);
  Json get_json(const std::string& path) { return Json::parse(get_text(path)); }

  /// Joins pages until "items" has `max_count` entries, or all of them if `max_count` is 0.
  /// A preview takes a `body`.
  Json get_pages(const std::string& path, std::size_t max_count = 0, const Json& body = {});

  /// Like `get_pages`, for a list that a trim may shorten meanwhile. It omits no record that stays.
  Json get_all_records(const std::string& path);

  /// Returns the last `max_count` records of such a list, oldest first.
  Json get_newest_records(const std::string& path, std::size_t max_count);

  /// Prefers a coordinator that has a current view and has caught up with the store.
  Json get_status();

  /// When the newest attempt of any request was sent.
  MonotonicTime get_attempt_time() const { return attempt_time_; }

  /// A refused command is an ordinary result.
  Json post_json(const std::string& path, const Json& body);

  /// As `post_json`, for a simulation. Each coordinator gets half of the timeout.
  Json post_slow_json(const std::string& path, const Json& body) {
    ApiClient client = *this;
    client.attempt_timeout_ = std::max(attempt_timeout_, timeout_ / 2);
    return client.post_json(path, body);
  }

 private:
  /// A response that fails `is_preferred` is accepted once every coordinator has been tried.
  HttpResponse send_request(const HttpRequest& relative_request,
                            const std::function<bool(const HttpResponse&)>& is_preferred = {});

  ClientConfig config_;
  Duration timeout_;
  Duration attempt_timeout_ = default_attempt_timeout;
  std::uint32_t coordinator_ = 0;  ///< The one that answered last.
  MonotonicTime attempt_time_;
};

}  // namespace zomara::cli

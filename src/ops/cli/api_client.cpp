#include "ops/cli/api_client.hpp"

#include <algorithm>
#include <set>
#include <thread>

#include <fmt/format.h>

#include "common/core/error.hpp"
#include "common/http/client.hpp"

namespace zomara::cli {
namespace {

constexpr std::size_t page_size = 1'000;

/// `FailoverClient` only compares times, so any monotonic clock serves.
GridTime read_clock() { return GridTime(std::chrono::steady_clock::now().time_since_epoch()); }

std::string get_error_message(const HttpResponse& response) {
  const Json body = Json::parse(response.body, nullptr, false);
  return body.contains("message") ? body["message"].get<std::string>()
                                  : fmt::format("HTTP status {}", response.status);
}

/// Decides when a rejected token ends a call. While a revision is applied, the coordinators know
/// different accounts.
class RejectionTracker {
 public:
  RejectionTracker(std::size_t coordinator_count, bool is_command)
      : coordinator_count_(coordinator_count), is_command_(is_command) {}

  void add_attempt(const CallAttempt& attempt, bool is_connected) {
    ++attempt_count_;
    if (is_rejection(attempt)) {
      rejection_ = *attempt.response;
      rejecting_coordinators_.insert(attempt.coordinator);
    } else {
      has_other_response_ |= attempt.response != nullptr;
      has_unknown_outcome_ |=
          is_command_ && is_connected && !attempt.is_conclusive() && !attempt.has_status(429);
    }
  }

  static bool is_rejection(const CallAttempt& attempt) {
    return attempt.has_status(401) || attempt.has_status(403);
  }

  /// Returns a rejection once no coordinator is left that may accept the token.
  std::optional<HttpResponse> find_final_rejection() const {
    const bool is_final =
        rejecting_coordinators_.size() == coordinator_count_ ||
        (attempt_count_ >= coordinator_count_ && !has_other_response_ && !has_unknown_outcome_);
    return is_final ? rejection_ : std::nullopt;
  }

  /// True if an attempt may have delivered the command.
  bool has_unknown_outcome() const { return has_unknown_outcome_; }

 private:
  std::size_t coordinator_count_;
  bool is_command_;
  std::size_t attempt_count_ = 0;
  std::set<std::uint32_t> rejecting_coordinators_;
  std::optional<HttpResponse> rejection_;
  bool has_other_response_ = false;
  bool has_unknown_outcome_ = false;
};

}  // namespace

void ApiClient::select_leader() {
  const Json leader = get_status().at("leader");
  if (leader.is_number() && leader < config_.coordinators.size()) {
    coordinator_ = leader;
  }
}

std::string ApiClient::get_text(const std::string& path) {
  return send_request({.target = path}).body;
}

Json ApiClient::get_pages(const std::string& path, std::size_t max_count, const Json& body) {
  const char separator = path.find('?') == std::string::npos ? '?' : '&';
  Json items = Json::array();
  while (true) {
    const std::size_t limit =
        max_count == 0 ? page_size : std::min(page_size, max_count - items.size());
    const std::string target =
        fmt::format("{}{}offset={}&limit={}", path, separator, items.size(), limit);
    Json page = body.is_null() ? get_json(target) : post_json(target, body);
    const Json& page_items = page.at("items");
    items.insert(items.end(), page_items.begin(), page_items.end());
    if (page_items.size() < limit || items.size() == max_count) {
      page["items"] = std::move(items);
      return page;
    }
  }
}

Json ApiClient::get_all_records(const std::string& path) {
  constexpr int max_attempt_count = 10;
  Json items = Json::array();
  for (int attempt = 0; attempt < max_attempt_count;) {
    // Pages overlap by one record, which differs if a trim has shifted the offsets.
    const std::size_t overlap = items.empty() ? 0 : 1;
    Json page =
        get_json(fmt::format("{}?offset={}&limit={}", path, items.size() - overlap, page_size));
    const Json& page_items = page.at("items");
    if (overlap != 0 && (page_items.empty() || page_items.front() != items.back())) {
      items.clear();
      ++attempt;
      continue;
    }
    items.insert(items.end(), page_items.begin() + overlap, page_items.end());
    if (page_items.size() < page_size) {
      page["items"] = std::move(items);
      return page;
    }
  }
  throw UnavailableError("{} changed during each of {} attempts to read it", path,
                         max_attempt_count);
}

Json ApiClient::get_newest_records(const std::string& path, std::size_t max_count) {
  // A trim or an append between two requests would shift the offsets.
  if (max_count <= page_size) {
    Json page = get_json(fmt::format("{}?order=newest&limit={}", path, max_count));
    std::reverse(page.at("items").begin(), page.at("items").end());
    return page;
  }
  Json page = get_all_records(path);
  Json& items = page.at("items");
  items.erase(items.begin(), items.end() - std::min(items.size(), max_count));
  return page;
}

Json ApiClient::get_status() {
  const auto is_preferred = [](const HttpResponse& response) {
    const Json status = Json::parse(response.body);
    return !status.at("as_of_s").is_null() && status.at("is_synchronized");
  };
  return Json::parse(send_request({.target = "/status"}, is_preferred).body);
}

Json ApiClient::post_json(const std::string& path, const Json& body) {
  const std::string text = body.dump(-1, ' ', false, Json::error_handler_t::replace);
  return Json::parse(send_request({.method = "POST", .target = path, .body = text}).body);
}

HttpResponse ApiClient::send_request(const HttpRequest& relative_request,
                                     const std::function<bool(const HttpResponse&)>& is_preferred) {
  HttpRequest request = relative_request;
  request.target.insert(0, "/api/v1");
  request.token = config_.token;
  std::optional<HttpResponse> response;
  RejectionTracker rejections(config_.coordinators.size(), request.method == "POST");
  bool is_connected = true;  // In the last attempt.
  std::size_t attempt_count = 0;
  std::optional<std::uint32_t> fallback_coordinator;  // Its response was not preferred.
  const auto handle_attempt = [&](const CallAttempt& attempt) {
    rejections.add_attempt(attempt, is_connected);
    const bool has_tried_all = ++attempt_count >= config_.coordinators.size();
    if (attempt.is_conclusive() && !RejectionTracker::is_rejection(attempt) &&
        (!is_preferred || !attempt.has_status(200) || has_tried_all ||
         is_preferred(*attempt.response))) {
      response = *attempt.response;
      coordinator_ = attempt.coordinator;
    } else {
      fallback_coordinator = attempt.has_status(200) ? attempt.coordinator : fallback_coordinator;
      response = rejections.find_final_rejection();
    }
    return response || (fallback_coordinator && has_tried_all);
  };
  FailoverClient failover(config_.coordinators.size());
  failover.start_call({.request = std::move(request),
                       .coordinator = coordinator_,
                       // The HTTP client enforces the timeout, which a slow transfer restarts.
                       .attempt_timeout = Duration::max(),
                       .deadline = read_clock() + timeout_,
                       .handle_attempt = handle_attempt});
  std::vector<std::string> errors(config_.coordinators.size());
  ClientOutput output;
  for (failover.handle_timer(read_clock(), output); !failover.is_idle();) {
    if (output.empty()) {
      std::this_thread::sleep_for(20ms);
      failover.handle_timer(read_clock(), output);
    }
    for (const ClientRequest& sent : std::exchange(output, {})) {
      const Endpoint& endpoint = config_.coordinators[sent.coordinator];
      attempt_time_ = std::chrono::steady_clock::now();
      const HttpResult result = send_http_request(endpoint, config_.tls, sent.request,
                                                  attempt_timeout_, TimeoutScope::inactivity);
      errors[sent.coordinator] =
          result.response ? to_string(endpoint) + ": " + get_error_message(*result.response)
                          : result.error;
      is_connected = result.is_connected;
      failover.handle_response(read_clock(), sent.id, result.response, output);
    }
  }
  if (!response && fallback_coordinator) {
    coordinator_ = *fallback_coordinator;
    return send_request(relative_request);  // Its first response is as old as the later attempts.
  }
  if (!response) {
    std::erase(errors, "");
    throw UnavailableError(
        "no coordinator served the request within {:g} s; is `zomara up` running?\n  {}",
        to_seconds(timeout_), fmt::join(errors, "\n  "));
  }
  if (response->status != 200 && response->status != 409) {
    if (rejections.has_unknown_outcome()) {
      throw UnavailableError("{}", get_error_message(*response));
    }
    throw InputError("{}", get_error_message(*response));
  }
  return std::move(*response);
}

}  // namespace zomara::cli

#include "coordinator/webhook/webhook_service.hpp"

#include <memory>

#include <curl/curl.h>
#include <fmt/core.h>

namespace zomara {
namespace {

constexpr long request_timeout_s = 10;

std::size_t discard_response(char* /*data*/, std::size_t size, std::size_t count,
                             void* /*context*/) {
  return size * count;
}

/// A result other than 0 cancels the transfer.
int check_stop_flag(void* flag, curl_off_t /*download_size*/, curl_off_t /*downloaded_size*/,
                    curl_off_t /*upload_size*/, curl_off_t /*uploaded_size*/) {
  return *static_cast<std::atomic<bool>*>(flag) ? 1 : 0;
}

}  // namespace

WebhookService::WebhookService(WebhookConfig config, Coordinator& coordinator)
    : config_(std::move(config)),
      notifier_(coordinator, to_id<AlarmSeverity>(config_.min_severity_index)) {
  curl_global_init(CURL_GLOBAL_DEFAULT);
}

void WebhookService::handle_timer(Now now) {
  if (result_.valid() && result_.wait_for(0s) == std::future_status::ready) {
    notifier_.handle_result(now, result_.get());
  }
  if (std::optional<std::string> body = notifier_.take_request(now)) {
    result_ =
        std::async(std::launch::async, [this, text = std::move(*body)] { return post_body(text); });
  }
}

std::string WebhookService::post_body(const std::string& body) {
  const std::unique_ptr<CURL, decltype(&curl_easy_cleanup)> transfer(curl_easy_init(),
                                                                     curl_easy_cleanup);
  const std::unique_ptr<curl_slist, decltype(&curl_slist_free_all)> headers(
      curl_slist_append(nullptr, "Content-Type: application/json"), curl_slist_free_all);
  CURL* handle = transfer.get();
  curl_easy_setopt(handle, CURLOPT_URL, config_.url.c_str());
  curl_easy_setopt(handle, CURLOPT_NOPROXY, "127.0.0.1,localhost");
  curl_easy_setopt(handle, CURLOPT_HTTPHEADER, headers.get());
  if (!config_.token.empty()) {
    curl_easy_setopt(handle, CURLOPT_HTTPAUTH, CURLAUTH_BEARER);
    curl_easy_setopt(handle, CURLOPT_XOAUTH2_BEARER, config_.token.c_str());
  }
  curl_easy_setopt(handle, CURLOPT_POSTFIELDS, body.c_str());
  curl_easy_setopt(handle, CURLOPT_TIMEOUT, request_timeout_s);
  curl_easy_setopt(handle, CURLOPT_NOSIGNAL, 1L);
  curl_easy_setopt(handle, CURLOPT_WRITEFUNCTION, discard_response);
  curl_easy_setopt(handle, CURLOPT_NOPROGRESS, 0L);
  curl_easy_setopt(handle, CURLOPT_XFERINFOFUNCTION, check_stop_flag);
  curl_easy_setopt(handle, CURLOPT_XFERINFODATA, &is_stopping_);
  // These messages omit the URL, which can be a secret.
  if (const CURLcode code = curl_easy_perform(handle); code != CURLE_OK) {
    return curl_easy_strerror(code);
  }
  long status = 0;
  curl_easy_getinfo(handle, CURLINFO_RESPONSE_CODE, &status);
  return status / 100 == 2 ? "" : fmt::format("HTTP status {}", status);
}

}  // namespace zomara

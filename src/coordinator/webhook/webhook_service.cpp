#include "coordinator/webhook/webhook_service.hpp"

#include <fmt/core.h>

#include "common/curl/transfer.hpp"

namespace zomara {

WebhookService::WebhookService(WebhookConfig config, Coordinator& coordinator)
    : config_(std::move(config)),
      notifier_(coordinator, to_id<AlarmSeverity>(config_.min_severity_index)) {}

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
  const UrlResult result =
      transfer_url({.url = config_.url,
                    .content_type = "application/json",
                    .body = body,
                    .authorization = config_.token.empty() ? "" : "Bearer " + config_.token},
                   is_stopping_);
  return !result.error.empty() || result.status / 100 == 2
             ? result.error
             : fmt::format("HTTP status {}", result.status);
}

}  // namespace zomara

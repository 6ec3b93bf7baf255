#pragma once

#include <atomic>
#include <future>
#include <string>

#include "common/config/webhook_config.hpp"
#include "coordinator/webhook/notifier.hpp"

namespace zomara {

/// Posts a `Notifier`'s requests on another thread, so that a slow receiver delays nothing else.
class WebhookService {
 public:
  WebhookService(WebhookConfig config, Coordinator& coordinator);
  /// Cancels a request in progress.
  ~WebhookService() { is_stopping_ = true; }

  /// It never blocks.
  void handle_timer(Now now);

 private:
  /// Returns an empty string for a status from 200 to 299, and otherwise the cause.
  std::string post_body(const std::string& body);

  WebhookConfig config_;
  Notifier notifier_;
  std::atomic<bool> is_stopping_ = false;
  std::future<std::string> result_;  ///< Its destructor waits for the thread.
};

}  // namespace zomara

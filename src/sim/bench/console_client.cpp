#include "sim/bench/console_client.hpp"

#include <future>

namespace zomara {

ConsoleClient::ConsoleClient(const Endpoint& endpoint, const std::optional<TlsFiles>& tls,
                             const std::string& token, ConsoleBehavior behavior)
    : behavior_(behavior) {
  for (const char* path :
       {"/status", "/view", "/frequency", "/buses", "/coverage", "/table?limit=100",
        behavior.limits_alarm_feeders ? "/alarms?feeder_limit=100" : "/alarms"}) {
    requests_.push_back({"GET", std::string("/api/v1") + path, token});
    if (behavior.accepts_gzip) {
      requests_.back().headers.emplace_back("Accept-Encoding", "gzip");
    }
    clients_.emplace_back(endpoint, tls, behavior.reuses_connections);
  }
}

std::optional<std::size_t> ConsoleClient::refresh_pages(Duration timeout) {
  const auto policy = behavior_.is_concurrent ? std::launch::async : std::launch::deferred;
  std::vector<std::future<HttpResult>> results;
  results.reserve(requests_.size());
  for (std::size_t index = 0; index < requests_.size(); ++index) {
    results.push_back(std::async(
        policy, [=, this] { return clients_[index].send_request(requests_[index], timeout); }));
  }
  std::size_t size = 0;
  for (std::future<HttpResult>& result : results) {
    const std::optional<HttpResponse> response = result.get().response;
    if (!response || response->status != 200) {
      return std::nullopt;
    }
    size += response->body.size();
  }
  return size;
}

}  // namespace zomara

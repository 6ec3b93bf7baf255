#include "coordinator/daemon/command_forwarder.hpp"

#include <algorithm>

#include "common/http/client.hpp"
#include "coordinator/api/json.hpp"
#include "coordinator/node/command.hpp"

namespace zomara {
namespace {

/// A request can wait in a socket for as long as this process is paused, and its sender has then
/// given up. A node therefore forwards only after it has followed one leader for this long.
constexpr Duration min_following_time = 1s;
constexpr Duration call_timeout = command_timeout + 200ms;
constexpr std::size_t max_call_count = 8;

}  // namespace

void CommandForwarder::set_leader(MonotonicTime now, std::optional<std::uint32_t> leader_index) {
  if (leader_index != leader_index_ || now - update_time_ > min_following_time) {
    leader_since_ = now;
  }
  leader_index_ = leader_index;
  update_time_ = now;
}

bool CommandForwarder::forward_request(MonotonicTime now, HttpRequest request,
                                       const HttpResponder& respond) {
  set_leader(now, leader_index_);
  calls_.remove_if([](const auto& call) { return call.wait_for(0s) == std::future_status::ready; });
  const NodeId leader_id{Role::coordinator, leader_index_.value_or(config_.self.id.index)};
  const auto leader = std::ranges::find(config_.peers, leader_id, &Peer::id);
  // A proxy adds a Via header too.
  const bool was_forwarded = std::ranges::any_of(request.headers, [](const auto& header) {
    return header.second.find(" coordinator:") != std::string::npos;
  });
  if (leader == config_.peers.end() || leader_id == config_.self.id || was_forwarded ||
      now - leader_since_ < min_following_time || calls_.size() >= max_call_count) {
    return false;
  }
  request.headers = {{"Via", "1.1 " + to_string(config_.self.id)}};
  const Endpoint endpoint = leader->get_endpoint(http_port_offset);
  calls_.push_back(std::async(std::launch::async, [=, this, request = std::move(request)] {
    const HttpResult result = send_http_request(
        endpoint, endpoint.is_loopback() ? std::nullopt : config_.tls, request, call_timeout);
    HttpResponse unknown = api::make_error_response(
        504, "outcome_unknown",
        "The leader did not answer. Repeat the command with the same request_id.");
    unknown.headers.emplace_back("Access-Control-Allow-Origin", "*");
    HttpResponse response = result.response.value_or(std::move(unknown));
    std::erase_if(response.headers,
                  [](const auto& header) { return header.first == "Connection"; });
    respond(std::move(response));
  }));
  return true;
}

}  // namespace zomara

#include "devices/daemon/clock_confirmation.hpp"

#include <algorithm>
#include <fstream>
#include <utility>

namespace zomara {
namespace {

/// A reset waits for 20 calls of `append_requests`, so they reach 160 gateways.
constexpr std::size_t max_request_count = 8;

}  // namespace

ClockConfirmation::ClockConfirmation(const NodeConfig& config)
    : path_(config.runtime_directory / "clock-confirmation") {
  std::error_code ignored_error;
  is_confirmed_ = std::filesystem::exists(path_, ignored_error);
  for (const Peer& peer : config.peers) {
    if (peer.id.role == Role::devices && peer.host_index != config.self.host_index) {
      gateways_.push_back(peer.id);
    }
  }
}

void ClockConfirmation::record_confirmation() {
  if (!std::exchange(is_confirmed_, true)) {
    const std::ofstream marker(path_);  // The runtime directory is in memory.
  }
}

void ClockConfirmation::append_requests(Outbox& outbox) {
  const std::size_t count = is_confirmed_ ? 0 : std::min(gateways_.size(), max_request_count);
  for (std::size_t index = 0; index < count; ++index) {
    gateway_index_ = (gateway_index_ + 1) % gateways_.size();
    append_status(gateways_[gateway_index_], outbox);
  }
}

void ClockConfirmation::handle_message(NodeId sender, const wire::Message& message,
                                       Outbox& outbox) {
  if (sender.role != Role::devices || !message.breaker_states().has_is_clock_confirmed()) {
    return;
  }
  if (message.breaker_states().is_clock_confirmed()) {
    record_confirmation();
  } else if (is_confirmed_) {
    append_status(sender, outbox);
  }
}

void ClockConfirmation::append_status(NodeId destination, Outbox& outbox) const {
  const auto message = std::make_shared<wire::Message>();
  message->mutable_breaker_states()->set_is_clock_confirmed(is_confirmed_);
  outbox.push_back({destination, message});
}

}  // namespace zomara

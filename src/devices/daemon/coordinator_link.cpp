#include "devices/daemon/coordinator_link.hpp"

#include <algorithm>

#include <spdlog/spdlog.h>

#include "common/runtime/heartbeat.hpp"

namespace zomara {
namespace {

// Together these keep a message, and the leader's response, within one datagram.
constexpr std::size_t max_feeders_per_message = 64;
constexpr std::size_t max_breakers_per_message = 24;
constexpr std::size_t max_description_size = 400;

/// In each report. A host with more breakers reports them in turn.
constexpr std::size_t max_reported_counter_count = 8 * max_breakers_per_message;

/// Returns messages that together cover `feeders`, with up to `max_count` each. `add_feeder` adds
/// one index to a message.
template <typename Function>
std::vector<std::shared_ptr<wire::Message>> make_messages(const std::vector<FeederId>& feeders,
                                                          std::size_t max_count,
                                                          Function add_feeder) {
  std::vector<std::shared_ptr<wire::Message>> messages = {std::make_shared<wire::Message>()};
  for (std::size_t index = 0; index < feeders.size(); ++index) {
    if (index > 0 && index % max_count == 0) {
      messages.push_back(std::make_shared<wire::Message>());
    }
    add_feeder(*messages.back(), to_index(feeders[index]));
  }
  return messages;
}

}  // namespace

CoordinatorLink::CoordinatorLink(const NodeConfig& config, GridTime now)
    : config_(config),
      control_(config, now),
      coordinators_(list_node_ids(Role::coordinator, config.server_counts.coordinator_count)) {}

void CoordinatorLink::add_fault(wire::DeviceKind kind, DeviceFault fault) {
  // A description can quote names that a device sent.
  std::string& description = fault.description;
  description.resize(std::min(description.size(), max_description_size));
  std::ranges::replace_if(
      description, [](char byte) { return byte < ' ' || byte > '~'; }, '?');
  const auto add_feeder = [](wire::Message& message, std::uint32_t feeder) {
    message.mutable_device_fault()->add_feeders(feeder);
  };
  for (const auto& message : make_messages(fault.feeders, max_feeders_per_message, add_feeder)) {
    message->mutable_device_fault()->set_kind(kind);
    message->mutable_device_fault()->set_description(description);
    send_to_each(coordinators_, message, outbox_);
  }
  if (previous_descriptions_.erase(description) == 0) {
    spdlog::warn("{}", description);
  }
  descriptions_.insert(std::move(description));
}

void CoordinatorLink::send_report(Now now) {
  for (const std::string& description : previous_descriptions_) {
    spdlog::info("cleared: {}", description);
  }
  previous_descriptions_ = std::exchange(descriptions_, {});
  append_heartbeats(config_, outbox_);
  control_.send_messages(now, outbox_);
}

void CoordinatorLink::send_line_positions(Now now, std::vector<std::uint32_t> open_lines) {
  Outbox outbox;
  line_positions_.send_positions(now.grid, std::move(open_lines), outbox);
  if (!outbox.empty()) {
    control_.send_messages(now, outbox);
  }
}

void CoordinatorLink::add_counters(const std::vector<wire::BreakerCounter>& counters) {
  for (std::size_t remaining_count = std::min(counters.size(), max_reported_counter_count);
       remaining_count > 0;) {
    const auto message = std::make_shared<wire::Message>();
    for (std::size_t count = 0; count < max_breakers_per_message && remaining_count > 0;
         ++count, --remaining_count) {
      counter_index_ = (counter_index_ + 1) % counters.size();
      *message->mutable_breaker_states()->add_counters() = counters[counter_index_];
    }
    send_to_each(coordinators_, message, outbox_);
  }
}

void CoordinatorLink::request_confirmations(Now now, const BreakerBank& bank) {
  if (const std::vector<FeederId> feeders = bank.list_unconfirmed_feeders(); !feeders.empty()) {
    const auto add_feeder = [](wire::Message& message, std::uint32_t feeder) {
      message.mutable_breaker_states()->add_breakers()->set_feeder(feeder);
    };
    for (const auto& message : make_messages(feeders, max_breakers_per_message, add_feeder)) {
      send_to_each(coordinators_, message, outbox_);
    }
  } else if (!clock_agreement_.is_recorded()) {
    // The leader also answers an empty request.
    const auto message = std::make_shared<wire::Message>();
    message->mutable_breaker_states();
    send_to_each(coordinators_, message, outbox_);
  }
  clock_confirmation_.append_requests(outbox_);
  control_.send_messages(now, outbox_);
}

void CoordinatorLink::receive_confirmations(Now now, BreakerBank& bank) {
  control_.receive_messages(now, [&](NodeId sender, const wire::Message& message) {
    clock_agreement_.add_sender(sender);
    clock_confirmation_.handle_message(sender, message, outbox_);
    if (sender.role == Role::coordinator) {
      bank.confirm_states(message.breaker_states());
    }
  });
}

}  // namespace zomara

#include "devices/goose/goose_link.hpp"

#include <algorithm>

#include "devices/points/device_fault.hpp"

namespace zomara {
namespace {

/// From each socket in one call, so that a storm of frames delays a trip by under a millisecond.
constexpr std::size_t max_batch_size = 64;

}  // namespace

GooseLink::GooseLink(const std::vector<std::string>& interfaces,
                     const std::vector<ControlBlock>& subscriptions)
    : interfaces_(subscriptions.empty() ? std::vector<std::string>() : interfaces),
      subscriber_(subscriptions) {
  std::set<std::uint16_t> app_ids;
  for (const ControlBlock& block : subscriptions) {
    app_ids.insert(block.address.app_id);
  }
  for (const std::string& interface : interfaces_) {
    sockets_.emplace_back(interface, app_ids);
  }
  maintain_bindings();
}

void GooseLink::maintain_bindings() {
  std::vector<std::string> errors;
  for (EthernetSocket& socket : sockets_) {
    if (std::string error = socket.maintain_binding(); !error.empty()) {
      errors.push_back(std::move(error));
    }
  }
  const std::scoped_lock lock(mutex_);
  socket_errors_ = std::move(errors);
}

void GooseLink::receive_frames(GridTime now, const ChangeHandler& handle_change) {
  if (now - binding_time_ >= device_timeout) {
    binding_time_ = now;
    maintain_bindings();
  }
  std::vector<ReceivedFrame> frames;
  for (std::size_t index = 0; index < sockets_.size(); ++index) {
    for (std::size_t count = 0; count < max_batch_size; ++count) {
      std::optional<ReceivedFrame> frame = sockets_[index].receive_frame();
      if (!frame) {
        break;
      }
      frame->network_index = index;
      frames.push_back(std::move(*frame));
    }
  }
  // The kernel's time stamps are UTC. A frame that has waited during a pause is not fresh.
  const Duration utc_offset =
      std::chrono::system_clock::now().time_since_epoch() - now.time_since_epoch();
  std::ranges::stable_sort(frames, {}, &ReceivedFrame::time);
  for (ReceivedFrame& frame : frames) {
    frame.time = std::min(frame.time - utc_offset, now);
    std::unique_lock lock(mutex_);
    const std::optional<Subscriber::Change> change = subscriber_.handle_frame(frame);
    lock.unlock();
    if (change && handle_change) {
      handle_change(frame.time, *change);
    }
  }
}

void GooseLink::wait_for_frame(const WakeEvent& event, Duration timeout) const {
  static_assert(max_goose_interface_count == 2);
  wait_until_readable(
      {event.get_descriptor(), sockets_.front().get_descriptor(), sockets_.back().get_descriptor()},
      std::chrono::steady_clock::now() + timeout);
}

bool GooseLink::send_message(const GooseAddress& destination, const GooseMessage& message) const {
  return std::ranges::count_if(sockets_, [&](const EthernetSocket& socket) {
           return socket.send_message(destination, message);
         }) > 0;
}

InputReading GooseLink::read_input(const GooseInput& input, GridTime now) const {
  const std::scoped_lock lock(mutex_);
  return subscriber_.read_input(input, now);
}

std::vector<std::string> GooseLink::list_warnings(GridTime now) const {
  const std::scoped_lock lock(mutex_);
  std::vector<std::string> warnings = subscriber_.list_warnings(now, interfaces_);
  warnings.insert(warnings.begin(), socket_errors_.begin(), socket_errors_.end());
  return warnings;
}

RejectionCounts GooseLink::get_rejection_counts(
    std::span<const ControlBlock> excluded_blocks) const {
  const std::scoped_lock lock(mutex_);
  return subscriber_.get_rejection_counts(excluded_blocks);
}

}  // namespace zomara

#pragma once

#include <functional>
#include <mutex>

#include "common/transport/wait.hpp"
#include "devices/goose/ethernet_socket.hpp"

namespace zomara {

/// A `Subscriber` on the sockets of one or two networks. One thread at a time uses it, and any
/// other may call the last three functions.
class GooseLink {
 public:
  using ChangeHandler = std::function<void(GridTime arrival_time, const Subscriber::Change&)>;

  /// Without `subscriptions`, it opens no socket.
  GooseLink(const std::vector<std::string>& interfaces,
            const std::vector<ControlBlock>& subscriptions);

  /// Handles the waiting frames of both networks in the order of their arrival.
  void receive_frames(GridTime now, const ChangeHandler& handle_change = {});
  /// Returns once a frame is waiting, `event` is set or `timeout` has passed.
  void wait_for_frame(const WakeEvent& event, Duration timeout) const;
  /// Returns false if no network took the frame.
  bool send_message(const GooseAddress& destination, const GooseMessage& message) const;

  InputReading read_input(const GooseInput& input, GridTime now) const;
  std::vector<std::string> list_warnings(GridTime now) const;
  RejectionCounts get_rejection_counts(std::span<const ControlBlock> excluded_blocks = {}) const;

 private:
  void maintain_bindings();

  std::vector<std::string> interfaces_;
  std::vector<EthernetSocket> sockets_;
  GridTime binding_time_;

  mutable std::mutex mutex_;
  Subscriber subscriber_;
  std::vector<std::string> socket_errors_;
};

}  // namespace zomara

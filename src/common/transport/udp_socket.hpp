#pragma once

#include <netinet/in.h>

#include <functional>
#include <memory>
#include <span>
#include <string_view>
#include <vector>

#include "common/core/endpoint.hpp"
#include "common/core/file_descriptor.hpp"
#include "common/transport/send_thread.hpp"

namespace zomara {

/// Throws `InputError` if `endpoint.address` is not a dotted IPv4 address.
sockaddr_in to_socket_address(const Endpoint& endpoint);

/// The largest UDP payload that the route to `endpoint` carries unfragmented; 0 without a route.
std::size_t get_route_payload_size(const Endpoint& endpoint);

/// A UDP socket that never blocks and moves datagrams in batches. Not thread-safe.
class UdpSocket {
 public:
  using Handler = std::function<void(std::string_view datagram)>;

  /// Throws `InputError` if `endpoint` cannot be bound. `counters` must outlive the socket.
  UdpSocket(const Endpoint& endpoint, const SocketOptions& options, ChannelCounters& counters);

  int get_descriptor() const { return descriptor_.get(); }

  /// Copies `datagram` into the current batch, and sends the batch if it is full. Datagrams for
  /// one destination leave in order.
  void queue_datagram(const sockaddr_in& destination, std::string_view datagram);

  void flush_datagrams();

  /// Receives one batch. Returns true if it was full, so that more may be waiting. A datagram over
  /// `max_datagram_size` may be cut, but stays over that size.
  bool receive_datagrams(const Handler& handle_datagram);

 private:
  void flush_batch(std::size_t index);
  void split_buffer(msghdr& header, std::size_t size, const Handler& handle_datagram);

  FileDescriptor descriptor_;
  SocketOptions options_;
  ChannelCounters& counters_;
  std::vector<SendBatch> batches_;  ///< One for each thread, or one if there is none.
  std::vector<std::unique_ptr<SendThread>> threads_;
  std::size_t receive_slot_size_ = 0;
  std::unique_ptr<char[]> receive_buffer_;
  std::uint32_t kernel_drop_count_ = 0;
};

}  // namespace zomara

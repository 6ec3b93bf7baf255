#pragma once

#include <netinet/in.h>

#include <functional>
#include <memory>
#include <span>
#include <string_view>
#include <vector>

#include "common/core/endpoint.hpp"
#include "common/core/file_descriptor.hpp"
#include "common/transport/counters.hpp"

namespace zomara {

/// Throws `InputError` if `endpoint.address` is not a dotted IPv4 address.
sockaddr_in to_socket_address(const Endpoint& endpoint);

inline bool is_same_address(const sockaddr_in& left, const sockaddr_in& right) {
  return left.sin_port == right.sin_port && left.sin_addr.s_addr == right.sin_addr.s_addr;
}

/// The largest UDP payload that the route to `endpoint` carries unfragmented; 0 without a route.
std::size_t get_route_payload_size(const Endpoint& endpoint);

struct SocketOptions {
  /// The most buffers that one system call receives.
  std::size_t receive_batch_size = 64;
  /// Lets the kernel deliver a burst from one sender in one buffer (UDP GRO).
  bool use_receive_offload = false;
  /// Passes consecutive datagrams of one size and destination as one buffer (UDP GSO).
  bool use_send_offload = true;
  /// Concatenates consecutive datagrams for one destination, up to this size. The receiver must be
  /// able to split them, and needs `use_receive_offload` for its large buffers.
  std::size_t max_concatenated_size = 0;
};

/// A UDP socket that never blocks and moves datagrams in batches. Not thread-safe.
class UdpSocket {
 public:
  using Handler = std::function<void(std::string_view datagram)>;

  /// Throws `InputError` if `endpoint` cannot be bound. `counters` must outlive the socket.
  UdpSocket(const Endpoint& endpoint, const SocketOptions& options, ChannelCounters& counters);

  int get_descriptor() const { return descriptor_.get(); }

  /// Copies `datagram` into the current batch, and sends the batch if it is full.
  void queue_datagram(const sockaddr_in& destination, std::string_view datagram);

  void flush_datagrams();

  /// Receives one batch. Returns true if it was full, so that more may be waiting. A datagram over
  /// `max_datagram_size` may be cut, but stays over that size.
  bool receive_datagrams(const Handler& handle_datagram);

 private:
  /// Consecutive datagrams of one size for one destination, at `offset` in `send_buffer_`.
  struct Burst {
    sockaddr_in destination;
    std::size_t offset;
    std::uint16_t datagram_size;
    std::uint16_t datagram_count;
  };

  bool can_extend_burst(const sockaddr_in& destination, std::size_t datagram_size) const;
  void send_batch();
  void send_without_offload(const Burst& burst);
  void split_buffer(msghdr& header, std::size_t size, const Handler& handle_datagram);

  FileDescriptor descriptor_;
  SocketOptions options_;
  ChannelCounters& counters_;
  std::vector<char> send_buffer_;
  std::vector<Burst> bursts_;
  std::size_t receive_slot_size_ = 0;
  std::unique_ptr<char[]> receive_buffer_;
  std::uint32_t kernel_drop_count_ = 0;
};

}  // namespace zomara

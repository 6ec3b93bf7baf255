#include "common/transport/udp_socket.hpp"

#include <arpa/inet.h>
#include <netinet/udp.h>
#include <sys/socket.h>

#include <algorithm>
#include <cerrno>
#include <cstring>

#include "common/core/error.hpp"
#include "common/protocol/outbox.hpp"
#include "common/transport/message_batch.hpp"

namespace zomara {
namespace {

constexpr std::size_t max_offload_size = 65536;
constexpr int kernel_buffer_size = 16 << 20;

bool set_option(int descriptor, int level, int name, int value) {
  return setsockopt(descriptor, level, name, &value, sizeof value) == 0;
}

// Without CAP_NET_ADMIN the forced option fails, and the kernel caps the ordinary one at
// net.core.rmem_max or wmem_max.
void enlarge_buffer(int descriptor, int forced_name, int ordinary_name) {
  if (!set_option(descriptor, SOL_SOCKET, forced_name, kernel_buffer_size)) {
    set_option(descriptor, SOL_SOCKET, ordinary_name, kernel_buffer_size);
  }
}

std::uint32_t get_control_value(msghdr& header, int level, int type, std::uint32_t default_value) {
  std::uint32_t value = default_value;
  for (cmsghdr* control = CMSG_FIRSTHDR(&header); control != nullptr;
       control = CMSG_NXTHDR(&header, control)) {
    if (control->cmsg_level == level && control->cmsg_type == type) {
      std::memcpy(&value, CMSG_DATA(control), sizeof value);
    }
  }
  return value;
}

}  // namespace

sockaddr_in to_socket_address(const Endpoint& endpoint) {
  sockaddr_in address{.sin_family = AF_INET, .sin_port = htons(endpoint.port)};
  if (inet_pton(AF_INET, endpoint.address.c_str(), &address.sin_addr) != 1) {
    throw InputError("address must be a dotted IPv4 address, got \"{}\"", endpoint.address);
  }
  return address;
}

std::size_t get_route_payload_size(const Endpoint& endpoint) {
  constexpr int header_size = 28;  // IPv4 and UDP.
  const FileDescriptor descriptor(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  const sockaddr_in address = to_socket_address(endpoint);
  int mtu = 0;
  socklen_t size = sizeof mtu;
  if (connect(descriptor.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) != 0 ||
      getsockopt(descriptor.get(), IPPROTO_IP, IP_MTU, &mtu, &size) != 0) {
    return 0;
  }
  return mtu - header_size;
}

UdpSocket::UdpSocket(const Endpoint& endpoint, const SocketOptions& options,
                     ChannelCounters& counters)
    : descriptor_(socket(AF_INET, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0)),
      options_(options),
      counters_(counters),
      batches_(std::max<std::size_t>(options.send_thread_count, 1)) {
  const int descriptor = descriptor_.get();
  const sockaddr_in address = to_socket_address(endpoint);
  if (descriptor < 0 ||
      bind(descriptor, reinterpret_cast<const sockaddr*>(&address), sizeof address) != 0) {
    throw InputError("cannot bind UDP {}: {}", to_string(endpoint), std::strerror(errno));
  }
  enlarge_buffer(descriptor, SO_RCVBUFFORCE, SO_RCVBUF);
  enlarge_buffer(descriptor, SO_SNDBUFFORCE, SO_SNDBUF);
  set_option(descriptor, SOL_SOCKET, SO_RXQ_OVFL, 1);
  options_.receive_batch_size = std::min(options.receive_batch_size, MessageBatch::max_size);
  options_.use_send_offload =
      options.use_send_offload && set_option(descriptor, SOL_UDP, UDP_SEGMENT, 0);
  options_.use_receive_offload =
      options.use_receive_offload && set_option(descriptor, SOL_UDP, UDP_GRO, 1);
  receive_slot_size_ = options_.use_receive_offload ? max_offload_size : max_datagram_size + 1;
  receive_buffer_ =
      std::make_unique_for_overwrite<char[]>(receive_slot_size_ * options_.receive_batch_size);
  while (threads_.size() < options.send_thread_count) {
    threads_.push_back(std::make_unique<SendThread>(descriptor, counters));
  }
}

void UdpSocket::queue_datagram(const sockaddr_in& destination, std::string_view datagram) {
  // Fibonacci hashing spreads consecutive addresses and ports over the threads.
  const std::uint32_t hash =
      (ntohl(destination.sin_addr.s_addr) + ntohs(destination.sin_port)) * 0x9e3779b9U;
  const std::size_t index = hash * batches_.size() >> 32;
  while (!batches_[index].add_datagram(destination, datagram, options_)) {
    flush_batch(index);
  }
}

void UdpSocket::flush_datagrams() {
  for (std::size_t index = 0; index < batches_.size(); ++index) {
    if (!batches_[index].is_empty()) {
      flush_batch(index);
    }
  }
}

void UdpSocket::flush_batch(std::size_t index) {
  if (threads_.empty()) {
    batches_[index].send_datagrams(get_descriptor(), counters_);
  } else {
    threads_[index]->post_batch(batches_[index]);
  }
}

bool UdpSocket::receive_datagrams(const Handler& handle_datagram) {
  MessageBatch batch;
  for (std::size_t index = 0; index < options_.receive_batch_size; ++index) {
    batch.initialize_entry(index, &receive_buffer_[index * receive_slot_size_], receive_slot_size_)
        .msg_controllen = sizeof(MessageBatch::ControlBuffer);
  }
  const int count =
      recvmmsg(get_descriptor(), batch.messages.data(), options_.receive_batch_size, 0, nullptr);
  for (int index = 0; index < count; ++index) {
    split_buffer(batch.messages[index].msg_hdr, batch.messages[index].msg_len, handle_datagram);
  }
  return count == static_cast<int>(options_.receive_batch_size);
}

void UdpSocket::split_buffer(msghdr& header, std::size_t size, const Handler& handle_datagram) {
  const std::uint32_t drop_count =
      get_control_value(header, SOL_SOCKET, SO_RXQ_OVFL, kernel_drop_count_);
  counters_.overflowed.add_events(drop_count - kernel_drop_count_);
  kernel_drop_count_ = drop_count;

  const std::size_t segment_size = get_control_value(header, SOL_UDP, UDP_GRO, size);
  std::string_view buffer(static_cast<const char*>(header.msg_iov->iov_base), size);
  do {
    const std::string_view datagram = buffer.substr(0, segment_size);
    buffer.remove_prefix(datagram.size());
    handle_datagram(datagram);
  } while (!buffer.empty());
}

}  // namespace zomara

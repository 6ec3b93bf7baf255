#include "common/transport/udp_socket.hpp"

#include <arpa/inet.h>
#include <netinet/udp.h>
#include <sys/socket.h>

#include <algorithm>
#include <cerrno>
#include <cstring>

#include "common/core/error.hpp"
#include "common/protocol/outbox.hpp"

namespace zomara {
namespace {

constexpr std::size_t max_batch_size = 64;
constexpr std::uint16_t max_burst_datagram_count = 40;  // 40 x 1,400 bytes fit one 64 KB buffer.
constexpr std::size_t max_offload_size = 65536;
constexpr int kernel_buffer_size = 16 << 20;

struct alignas(cmsghdr) ControlBuffer {
  std::array<char, 2 * CMSG_SPACE(sizeof(std::uint32_t))> bytes;
};

/// The arguments of `sendmmsg` or `recvmmsg`. Only the entries in use are initialized.
struct MessageBatch {
  std::array<mmsghdr, max_batch_size> messages;
  std::array<iovec, max_batch_size> buffers;
  std::array<ControlBuffer, max_batch_size> controls;

  msghdr& initialize_entry(std::size_t index, char* data, std::size_t size) {
    buffers[index] = {data, size};
    controls[index] = {};
    messages[index] = {};
    msghdr& header = messages[index].msg_hdr;
    header.msg_iov = &buffers[index];
    header.msg_iovlen = 1;
    header.msg_control = &controls[index];
    return header;
  }
};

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

void set_segment_size(msghdr& header, std::uint16_t segment_size) {
  header.msg_controllen = CMSG_SPACE(sizeof segment_size);
  cmsghdr* control = CMSG_FIRSTHDR(&header);
  control->cmsg_level = SOL_UDP;
  control->cmsg_type = UDP_SEGMENT;
  control->cmsg_len = CMSG_LEN(sizeof segment_size);
  std::memcpy(CMSG_DATA(control), &segment_size, sizeof segment_size);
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
      counters_(counters) {
  const int descriptor = descriptor_.get();
  const sockaddr_in address = to_socket_address(endpoint);
  if (descriptor < 0 ||
      bind(descriptor, reinterpret_cast<const sockaddr*>(&address), sizeof address) != 0) {
    throw InputError("cannot bind UDP {}: {}", to_string(endpoint), std::strerror(errno));
  }
  enlarge_buffer(descriptor, SO_RCVBUFFORCE, SO_RCVBUF);
  enlarge_buffer(descriptor, SO_SNDBUFFORCE, SO_SNDBUF);
  set_option(descriptor, SOL_SOCKET, SO_RXQ_OVFL, 1);
  options_.receive_batch_size = std::min(options.receive_batch_size, max_batch_size);
  options_.use_send_offload =
      options.use_send_offload && set_option(descriptor, SOL_UDP, UDP_SEGMENT, 0);
  options_.use_receive_offload =
      options.use_receive_offload && set_option(descriptor, SOL_UDP, UDP_GRO, 1);
  receive_slot_size_ = options_.use_receive_offload ? max_offload_size : max_datagram_size + 1;
  receive_buffer_ =
      std::make_unique_for_overwrite<char[]>(receive_slot_size_ * options_.receive_batch_size);
}

void UdpSocket::queue_datagram(const sockaddr_in& destination, std::string_view datagram) {
  if (!bursts_.empty() && bursts_.back().datagram_count == 1 &&
      is_same_address(bursts_.back().destination, destination) &&
      bursts_.back().datagram_size + datagram.size() <= options_.max_concatenated_size) {
    bursts_.back().datagram_size += datagram.size();
  } else if (can_extend_burst(destination, datagram.size())) {
    ++bursts_.back().datagram_count;
  } else {
    if (bursts_.size() == max_batch_size) {
      flush_datagrams();
    }
    bursts_.push_back(
        {destination, send_buffer_.size(), static_cast<std::uint16_t>(datagram.size()), 1});
  }
  send_buffer_.insert(send_buffer_.end(), datagram.begin(), datagram.end());
}

bool UdpSocket::can_extend_burst(const sockaddr_in& destination, std::size_t datagram_size) const {
  if (!options_.use_send_offload || bursts_.empty()) {
    return false;
  }
  const Burst& burst = bursts_.back();
  return is_same_address(burst.destination, destination) && burst.datagram_size == datagram_size &&
         burst.datagram_count < max_burst_datagram_count;
}

void UdpSocket::flush_datagrams() {
  if (bursts_.empty()) {
    return;
  }
  if (bursts_.size() == 1 && bursts_.front().datagram_count == 1) {
    send_without_offload(bursts_.front());  // For one datagram, sendto is the shorter path.
  } else {
    send_batch();
  }
  bursts_.clear();
  send_buffer_.clear();
}

void UdpSocket::send_batch() {
  MessageBatch batch;
  for (std::size_t index = 0; index < bursts_.size(); ++index) {
    Burst& burst = bursts_[index];
    msghdr& header = batch.initialize_entry(index, send_buffer_.data() + burst.offset,
                                            burst.datagram_size * burst.datagram_count);
    header.msg_name = &burst.destination;
    header.msg_namelen = sizeof burst.destination;
    if (burst.datagram_count > 1) {
      set_segment_size(header, burst.datagram_size);
    }
  }
  std::size_t index = 0;
  while (index < bursts_.size()) {
    int sent_count = sendmmsg(get_descriptor(), &batch.messages[index], bursts_.size() - index, 0);
    if (sent_count <= 0) {
      // One unreachable destination must not cost the others their datagrams.
      send_without_offload(bursts_[index++]);
    }
    for (; sent_count > 0; --sent_count) {
      counters_.sent.add_events(bursts_[index++].datagram_count);
    }
  }
}

// The kernel refuses segmentation on some routes, such as those with IPsec or a small MTU.
void UdpSocket::send_without_offload(const Burst& burst) {
  for (std::size_t index = 0; index < burst.datagram_count; ++index) {
    const ssize_t size =
        sendto(get_descriptor(), send_buffer_.data() + burst.offset + index * burst.datagram_size,
               burst.datagram_size, 0, reinterpret_cast<const sockaddr*>(&burst.destination),
               sizeof burst.destination);
    (size < 0 ? counters_.send_failed : counters_.sent).add_events();
  }
}

bool UdpSocket::receive_datagrams(const Handler& handle_datagram) {
  MessageBatch batch;
  for (std::size_t index = 0; index < options_.receive_batch_size; ++index) {
    batch.initialize_entry(index, &receive_buffer_[index * receive_slot_size_], receive_slot_size_)
        .msg_controllen = sizeof(ControlBuffer);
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

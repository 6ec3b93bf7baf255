#include "devices/goose/ethernet_socket.hpp"

#include <arpa/inet.h>
#include <linux/filter.h>
#include <linux/if_ether.h>
#include <linux/if_packet.h>
#include <net/if.h>
#include <sys/socket.h>

#include <algorithm>
#include <cstring>
#include <system_error>

#include <fmt/core.h>

namespace zomara {
namespace {

/// Holds the frames of a few hundred devices that change state together.
constexpr int receive_buffer_size = 1 << 20;

void check_result(bool has_succeeded, const char* operation) {
  if (!has_succeeded) {
    throw std::system_error(errno, std::generic_category(), operation);
  }
}

template <typename Value>
void set_option(const FileDescriptor& socket, int level, int name, const Value& value) {
  check_result(::setsockopt(socket.get(), level, name, &value, sizeof value) == 0, "setsockopt");
}

template <typename Value>
Value read_control_data(const cmsghdr* header) {
  Value value{};
  std::memcpy(&value, CMSG_DATA(header), sizeof value);
  return value;
}

sockaddr_ll get_bound_address(const FileDescriptor& socket) {
  sockaddr_ll address{};
  socklen_t size = sizeof address;
  check_result(::getsockname(socket.get(), reinterpret_cast<sockaddr*>(&address), &size) == 0,
               "getsockname");
  return address;
}

/// The kernel has removed the VLAN tag before the filter runs.
std::vector<sock_filter> make_filter(const std::set<std::uint16_t>& app_ids) {
  // A longer program can exceed the default of net.core.optmem_max.
  constexpr std::size_t max_app_id_count = 256;
  constexpr sock_filter accept_frame = BPF_STMT(BPF_RET | BPF_K, max_goose_frame_size);
  constexpr sock_filter drop_frame = BPF_STMT(BPF_RET | BPF_K, 0);
  std::vector<sock_filter> program = {BPF_STMT(BPF_LD | BPF_H | BPF_ABS, 2 * ETH_ALEN),
                                      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, goose_ether_type, 1, 0),
                                      drop_frame, BPF_STMT(BPF_LD | BPF_H | BPF_ABS, ETH_HLEN)};
  if (app_ids.size() > max_app_id_count) {
    program.push_back(accept_frame);
    return program;
  }
  for (const std::uint16_t app_id : app_ids) {
    program.insert(program.end(),
                   {BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, app_id, 0, 1), accept_frame});
  }
  program.push_back(drop_frame);
  return program;
}

}  // namespace

void EthernetSocket::open_socket() {
  FileDescriptor socket(::socket(AF_PACKET, SOCK_RAW | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  check_result(socket.is_valid(), "cannot open a raw socket, which needs CAP_NET_RAW");
  std::vector<sock_filter> program = make_filter(app_ids_);
  set_option(socket, SOL_SOCKET, SO_ATTACH_FILTER,
             sock_fprog{static_cast<std::uint16_t>(program.size()), program.data()});
  set_option(socket, SOL_SOCKET, SO_TIMESTAMPNS, 1);
  set_option(socket, SOL_SOCKET, SO_RCVBUF, receive_buffer_size);
  set_option(socket, SOL_PACKET, PACKET_AUXDATA, 1);
  set_option(socket, SOL_PACKET, PACKET_IGNORE_OUTGOING, 1);
  socket_ = std::move(socket);
}

void EthernetSocket::bind_socket(unsigned interface_index) {
  // A socket for one EtherType is not told a frame's VLAN.
  const sockaddr_ll address{.sll_family = AF_PACKET,
                            .sll_protocol = htons(ETH_P_ALL),
                            .sll_ifindex = static_cast<int>(interface_index)};
  // An adapter otherwise drops the VLANs for which the host has no interface.
  set_option(socket_, SOL_PACKET, PACKET_ADD_MEMBERSHIP,
             packet_mreq{.mr_ifindex = address.sll_ifindex, .mr_type = PACKET_MR_PROMISC});
  check_result(
      ::bind(socket_.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) == 0,
      "bind");
  std::copy_n(get_bound_address(socket_).sll_addr, source_.size(), source_.begin());
}

std::string EthernetSocket::maintain_binding() {
  try {
    const unsigned interface_index = ::if_nametoindex(interface_.c_str());
    check_result(interface_index != 0, "cannot find it");
    if (!socket_.is_valid()) {
      open_socket();
    }
    // The kernel unbinds the socket from a removed interface, which can return with its old index.
    if (static_cast<int>(interface_index) != get_bound_address(socket_).sll_ifindex) {
      bind_socket(interface_index);
    }
    return {};
  } catch (const std::system_error& error) {
    return fmt::format("interface {}: {}", interface_, error.what());
  }
}

std::optional<ReceivedFrame> EthernetSocket::receive_frame() const {
  std::array<char, max_goose_frame_size> buffer{};
  iovec part{buffer.data(), buffer.size()};
  alignas(cmsghdr)
      std::array<char, CMSG_SPACE(sizeof(timespec)) + CMSG_SPACE(sizeof(tpacket_auxdata))>
          control{};
  msghdr message{.msg_iov = &part,
                 .msg_iovlen = 1,
                 .msg_control = control.data(),
                 .msg_controllen = control.size()};
  const ssize_t size = ::recvmsg(socket_.get(), &message, 0);
  if (size < 0) {
    return std::nullopt;
  }
  ReceivedFrame frame{.bytes = std::string(buffer.data(), size)};
  for (cmsghdr* header = CMSG_FIRSTHDR(&message); header != nullptr;
       header = CMSG_NXTHDR(&message, header)) {
    if (header->cmsg_level == SOL_SOCKET && header->cmsg_type == SCM_TIMESTAMPNS) {
      const auto time = read_control_data<timespec>(header);
      frame.time = GridTime(time.tv_sec * 1s + time.tv_nsec * 1ns);
    } else if (header->cmsg_level == SOL_PACKET && header->cmsg_type == PACKET_AUXDATA) {
      frame.removed_vlan_id = read_control_data<tpacket_auxdata>(header).tp_vlan_tci & 0xfff;
    }
  }
  return frame;
}

bool EthernetSocket::send_message(const GooseAddress& destination,
                                  const GooseMessage& message) const {
  const std::string frame = encode_goose_frame({destination, source_}, message);
  return ::send(socket_.get(), frame.data(), frame.size(), 0) == std::ssize(frame);
}

}  // namespace zomara

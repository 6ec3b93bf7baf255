#pragma once

#include <sys/socket.h>

#include <array>
#include <cstdint>

namespace zomara {

/// The arguments of `sendmmsg` or `recvmmsg`. Only the entries in use are initialized.
struct MessageBatch {
  static constexpr std::size_t max_size = 64;

  struct alignas(cmsghdr) ControlBuffer {
    std::array<char, 2 * CMSG_SPACE(sizeof(std::uint32_t))> bytes;
  };

  std::array<mmsghdr, max_size> messages;
  std::array<iovec, max_size> buffers;
  std::array<ControlBuffer, max_size> controls;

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

}  // namespace zomara

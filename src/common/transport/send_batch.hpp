#pragma once

#include <netinet/in.h>

#include <string_view>
#include <vector>

#include "common/transport/counters.hpp"
#include "common/transport/socket_options.hpp"

namespace zomara {

inline bool is_same_address(const sockaddr_in& left, const sockaddr_in& right) {
  return left.sin_port == right.sin_port && left.sin_addr.s_addr == right.sin_addr.s_addr;
}

/// The datagrams that one system call sends.
class SendBatch {
 public:
  /// Copies `datagram`. Returns false, and copies nothing, if the batch is full.
  bool add_datagram(const sockaddr_in& destination, std::string_view datagram,
                    const SocketOptions& options);

  /// Sends every datagram on the socket `descriptor`, and clears the batch.
  void send_datagrams(int descriptor, ChannelCounters& counters);

  bool is_empty() const { return bursts_.empty(); }
  std::size_t count_datagrams() const;

 private:
  /// Consecutive datagrams of one size for one destination, at `offset` in `buffer_`.
  struct Burst {
    sockaddr_in destination;
    std::size_t offset;
    std::uint16_t datagram_size;
    std::uint16_t datagram_count;
  };

  void send_bursts(int descriptor, ChannelCounters& counters);
  void send_without_offload(int descriptor, const Burst& burst, ChannelCounters& counters);

  std::vector<char> buffer_;
  std::vector<Burst> bursts_;
};

}  // namespace zomara

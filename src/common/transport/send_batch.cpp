#include "common/transport/send_batch.hpp"

#include <netinet/udp.h>

#include <cstring>

#include "common/transport/message_batch.hpp"

namespace zomara {
namespace {

constexpr std::uint16_t max_burst_datagram_count = 40;  // 40 x 1,400 bytes fit one 64 KB buffer.

void set_segment_size(msghdr& header, std::uint16_t segment_size) {
  header.msg_controllen = CMSG_SPACE(sizeof segment_size);
  cmsghdr* control = CMSG_FIRSTHDR(&header);
  control->cmsg_level = SOL_UDP;
  control->cmsg_type = UDP_SEGMENT;
  control->cmsg_len = CMSG_LEN(sizeof segment_size);
  std::memcpy(CMSG_DATA(control), &segment_size, sizeof segment_size);
}

}  // namespace

bool SendBatch::add_datagram(const sockaddr_in& destination, std::string_view datagram,
                             const SocketOptions& options) {
  Burst* last = !bursts_.empty() && is_same_address(bursts_.back().destination, destination)
                    ? &bursts_.back()
                    : nullptr;
  if (last != nullptr && last->datagram_count == 1 &&
      last->datagram_size + datagram.size() <= options.max_concatenated_size) {
    last->datagram_size += datagram.size();
  } else if (last != nullptr && options.use_send_offload &&
             last->datagram_size == datagram.size() &&
             last->datagram_count < max_burst_datagram_count) {
    ++last->datagram_count;
  } else if (bursts_.size() < MessageBatch::max_size) {
    bursts_.push_back(
        {destination, buffer_.size(), static_cast<std::uint16_t>(datagram.size()), 1});
  } else {
    return false;
  }
  buffer_.insert(buffer_.end(), datagram.begin(), datagram.end());
  return true;
}

std::size_t SendBatch::count_datagrams() const {
  std::size_t count = 0;
  for (const Burst& burst : bursts_) {
    count += burst.datagram_count;
  }
  return count;
}

void SendBatch::send_datagrams(int descriptor, ChannelCounters& counters) {
  if (bursts_.size() == 1 && bursts_.front().datagram_count == 1) {
    // For one datagram, sendto is the shorter path.
    send_without_offload(descriptor, bursts_.front(), counters);
  } else if (!bursts_.empty()) {
    send_bursts(descriptor, counters);
  }
  bursts_.clear();
  buffer_.clear();
}

void SendBatch::send_bursts(int descriptor, ChannelCounters& counters) {
  MessageBatch batch;
  for (std::size_t index = 0; index < bursts_.size(); ++index) {
    Burst& burst = bursts_[index];
    msghdr& header = batch.initialize_entry(index, buffer_.data() + burst.offset,
                                            burst.datagram_size * burst.datagram_count);
    header.msg_name = &burst.destination;
    header.msg_namelen = sizeof burst.destination;
    if (burst.datagram_count > 1) {
      set_segment_size(header, burst.datagram_size);
    }
  }
  std::size_t index = 0;
  while (index < bursts_.size()) {
    int sent_count = sendmmsg(descriptor, &batch.messages[index], bursts_.size() - index, 0);
    if (sent_count <= 0) {
      // One unreachable destination must not cost the others their datagrams.
      send_without_offload(descriptor, bursts_[index++], counters);
    }
    std::size_t datagram_count = 0;
    for (; sent_count > 0; --sent_count) {
      datagram_count += bursts_[index++].datagram_count;
    }
    counters.sent.add_events(datagram_count);
  }
}

// The kernel refuses segmentation on some routes, such as those with IPsec or a small MTU.
void SendBatch::send_without_offload(int descriptor, const Burst& burst,
                                     ChannelCounters& counters) {
  for (std::size_t index = 0; index < burst.datagram_count; ++index) {
    const ssize_t size =
        sendto(descriptor, buffer_.data() + burst.offset + index * burst.datagram_size,
               burst.datagram_size, 0, reinterpret_cast<const sockaddr*>(&burst.destination),
               sizeof burst.destination);
    (size < 0 ? counters.send_failed : counters.sent).add_events();
  }
}

}  // namespace zomara

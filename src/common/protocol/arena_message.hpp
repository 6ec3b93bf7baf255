#pragma once

#include <memory>

#include <google/protobuf/arena.h>

namespace zomara {

/// Returns an empty message that owns an arena. For the content of a full datagram, the arena
/// replaces dozens of allocations.
template <typename Message>
std::shared_ptr<Message> make_arena_message() {
  google::protobuf::ArenaOptions options;
  options.start_block_size = 4096;
  const auto arena = std::make_shared<google::protobuf::Arena>(options);
  return {arena, google::protobuf::Arena::CreateMessage<Message>(arena.get())};
}

}  // namespace zomara

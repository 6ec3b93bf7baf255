#pragma once

#include <deque>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "common/protocol/outbox.hpp"

// A bundle that would occupy a slow link for long travels in fragments, so that a round can pass
// between them. So does a message that exceeds a datagram. docs/process-bus.md specifies the
// format.

namespace zomara {

struct FragmentHeader {
  static constexpr std::uint8_t fragment_marker = 0x83;

  std::uint8_t marker = fragment_marker;
  std::uint8_t index = 0;
  std::uint8_t count = 0;
  std::uint8_t reserved = 0;
  std::uint32_t bundle_id = 0;
};

inline constexpr std::size_t max_fragment_count = 8;

inline constexpr std::size_t max_message_fragment_count = 255;
inline constexpr std::size_t max_message_part_size = max_message_size - sizeof(FragmentHeader);
/// This holds a summary that lists each of `max_feeder_count` feeders twice.
inline constexpr std::size_t max_split_message_size =
    max_message_fragment_count * max_message_part_size;

/// The size of the largest of `count` fragments of a bundle, with its header.
constexpr std::size_t get_fragment_size(std::size_t bundle_size, std::size_t count) {
  return sizeof(FragmentHeader) + (bundle_size + count - 1) / count;
}

/// `count` is from 1 to `max_message_fragment_count`.
std::vector<std::string> split_bundle(std::string_view bundle, std::uint32_t bundle_id,
                                      std::size_t count);

/// Whether `datagram` starts as a fragment does. No bundle, envelope or message does.
bool is_fragment(std::string_view datagram);

/// Joins fragments that arrive in any order. A lost fragment loses its bundle.
class FragmentAssembler {
 public:
  /// Beyond this many incomplete bundles, the oldest is dropped.
  static constexpr std::size_t max_bundle_count = 256;

  explicit FragmentAssembler(std::size_t max_count = max_fragment_count,
                             std::size_t max_size = max_datagram_size)
      : max_count_(max_count), max_size_(max_size) {}

  /// Returns the bundle that `datagram` completes, or else an empty string. Returns nothing if
  /// `datagram` is malformed.
  std::optional<std::string> add_fragment(std::string_view datagram);

 private:
  struct PartialBundle {
    std::uint32_t id = 0;
    std::vector<std::optional<std::string>> parts;
  };

  std::size_t max_count_;
  std::size_t max_size_;
  std::deque<PartialBundle> bundles_;  ///< Newest first.
};

}  // namespace zomara

#pragma once

#include <functional>
#include <string>
#include <string_view>

#include "common/core/ids.hpp"

// A bundle carries several envelopes, each with its destination, in one datagram. The envelopes
// keep their own tags, so a bundle needs no key. docs/scaling.md specifies the format.

namespace zomara {

/// Builds one bundle of at most `max_datagram_size` bytes. A payload that equals the previous
/// envelope's is stored once.
class BundleWriter {
 public:
  /// Returns false, and adds nothing, if `envelope` does not fit. An empty bundle fits any envelope
  /// whose payload has at most `max_message_size` bytes.
  bool add_envelope(NodeId destination, std::string_view envelope);

  /// Empty until an envelope is added.
  std::string_view get_bytes() const { return bytes_; }

  void clear() { bytes_.clear(); }

 private:
  std::string bytes_;
  /// The last payload in `bytes_`.
  std::size_t payload_offset_ = 0;
  std::size_t payload_size_ = 0;
};

using EnvelopeHandler = std::function<void(NodeId destination, std::string_view envelope)>;

/// Whether `datagram` starts as a bundle does. No envelope does.
bool is_bundle(std::string_view datagram);

/// Calls `handle_envelope` for each entry, in order. Returns false at the first malformed one, or
/// if `datagram` is not a bundle. Every envelope that it passes on fits an empty `BundleWriter`.
bool unpack_bundle(std::string_view datagram, const EnvelopeHandler& handle_envelope);

}  // namespace zomara

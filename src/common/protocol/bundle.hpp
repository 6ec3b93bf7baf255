#pragma once

#include <array>
#include <functional>
#include <optional>
#include <string>
#include <string_view>

#include "common/core/ids.hpp"

// A bundle carries several envelopes, each with its destination, in one datagram. The envelopes
// keep their own tags, so a bundle needs no key. docs/process-bus.md specifies the format.

namespace zomara {

struct RoutedEnvelope {
  NodeId destination;
  std::string_view bytes;
  /// It may wait for the next sample or poll, so no process is woken for it.
  bool is_deferrable = false;
};

using EnvelopeHandler = std::function<void(const RoutedEnvelope&)>;

/// Precedes an envelope in a bundle or a queue. The two together are a record.
struct RecordHeader {
  std::uint32_t destination_index;
  Role destination_role;
  std::uint8_t is_deferrable;
  std::uint16_t envelope_size;

  static RecordHeader describe_envelope(const RoutedEnvelope& envelope) {
    return {envelope.destination.index, envelope.destination.role,
            static_cast<std::uint8_t>(envelope.is_deferrable),
            static_cast<std::uint16_t>(envelope.bytes.size())};
  }
};

/// Parses the record at the start of `bytes`. Returns nothing if it is truncated, or if no envelope
/// has its size. The result points into `bytes`.
std::optional<RoutedEnvelope> parse_record(std::string_view bytes);

/// Holds the largest record, rounded up to whole words.
using RecordBuffer = std::array<char, 1400>;

/// Builds one bundle of at most `max_datagram_size` bytes. Each record but the first stores only
/// the bytes that differ from the previous one's.
class BundleWriter {
 public:
  /// Limits the work that one forged datagram can cause.
  static constexpr std::size_t max_record_count = 64;

  /// Returns false, and adds nothing, if `envelope` does not fit. An empty bundle fits any envelope
  /// whose payload has at most `max_message_size` bytes.
  bool add_envelope(const RoutedEnvelope& envelope);

  /// Empty until an envelope is added.
  std::string_view get_bytes() const { return bytes_; }

  void clear() { bytes_.clear(); }

 private:
  std::string bytes_;
  std::size_t record_count_ = 0;
  RecordBuffer previous_record_{};
};

/// An upper estimate of a bundle with `copy_count` envelopes of one payload.
std::size_t get_bundle_size(std::size_t payload_size, std::size_t copy_count);

/// Whether `datagram` starts as a bundle does. No envelope does.
bool is_bundle(std::string_view datagram);

/// Calls `handle_envelope` for each record, in order. Returns false at the first malformed one, or
/// if `datagram` is not a bundle. Every envelope that it passes on fits an empty `BundleWriter`.
bool unpack_bundle(std::string_view datagram, const EnvelopeHandler& handle_envelope);

}  // namespace zomara

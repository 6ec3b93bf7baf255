#include "common/protocol/bundle.hpp"

#include <array>

#include "common/protocol/envelope.hpp"
#include "common/protocol/outbox.hpp"
#include "common/protocol/packing.hpp"

namespace zomara {
namespace {

/// The first byte: format version 1, with the high bit set.
constexpr char bundle_marker = '\x81';

/// The envelope's header, `payload_size` bytes of payload and the envelope's tag follow it.
struct EntryHeader {
  std::uint32_t destination_index;
  Role destination_role;
  std::uint8_t repeats_payload;  ///< If not 0, the payload is the previous entry's and is omitted.
  std::uint16_t payload_size;
};

constexpr std::size_t entry_overhead = sizeof(EntryHeader) + envelope_overhead;

static_assert(sizeof(EntryHeader) == 8);
static_assert(sizeof bundle_marker + entry_overhead + max_message_size <= max_datagram_size);

}  // namespace

bool BundleWriter::add_envelope(NodeId destination, std::string_view envelope) {
  const std::string_view payload =
      envelope.substr(envelope_header_size, envelope.size() - envelope_overhead);
  const bool repeats_payload =
      !bytes_.empty() && payload == get_bytes().substr(payload_offset_, payload_size_);
  const std::size_t stored_size = repeats_payload ? 0 : payload.size();
  if (bytes_.empty()) {
    bytes_.push_back(bundle_marker);
  }
  if (bytes_.size() + entry_overhead + stored_size > max_datagram_size) {
    return false;
  }
  const EntryHeader header{.destination_index = destination.index,
                           .destination_role = destination.role,
                           .repeats_payload = static_cast<std::uint8_t>(repeats_payload),
                           .payload_size = static_cast<std::uint16_t>(stored_size)};
  bytes_.append(view_bytes(header));
  bytes_.append(envelope.substr(0, envelope_header_size));
  if (!repeats_payload) {
    payload_offset_ = bytes_.size();
    payload_size_ = payload.size();
    bytes_.append(payload);
  }
  bytes_.append(envelope.substr(envelope_header_size + payload.size()));
  return true;
}

bool is_bundle(std::string_view datagram) { return datagram.starts_with(bundle_marker); }

bool unpack_bundle(std::string_view datagram, const EnvelopeHandler& handle_envelope) {
  if (!is_bundle(datagram) || datagram.size() > max_datagram_size) {
    return false;
  }
  datagram.remove_prefix(sizeof bundle_marker);
  // A repeated payload stays in this buffer, and only the header and the tag are replaced.
  std::array<char, max_datagram_size> envelope;
  std::size_t payload_size = 0;
  while (!datagram.empty()) {
    const auto header = consume_struct<EntryHeader>(datagram);
    if (!header || header->payload_size > (header->repeats_payload != 0 ? 0 : max_message_size) ||
        datagram.size() < envelope_overhead + header->payload_size) {
      return false;
    }
    if (header->repeats_payload == 0) {
      payload_size = header->payload_size;
    }
    datagram.remove_prefix(
        datagram.copy(envelope.data(), envelope_header_size + header->payload_size));
    datagram.remove_prefix(
        datagram.copy(&envelope[envelope_header_size + payload_size], envelope_tag_size));
    handle_envelope({header->destination_role, header->destination_index},
                    {envelope.data(), envelope_overhead + payload_size});
  }
  return true;
}

}  // namespace zomara

#include "common/protocol/bundle.hpp"

#include <algorithm>
#include <cstring>

#include "common/protocol/envelope.hpp"
#include "common/protocol/outbox.hpp"
#include "common/protocol/packing.hpp"

namespace zomara {
namespace {

/// The first byte: format version 2, with the high bit set.
constexpr char bundle_marker = '\x82';

/// One mask byte covers this many bytes of a record.
constexpr std::size_t word_size = 8;
constexpr std::size_t max_envelope_size = envelope_overhead + max_message_size;

static_assert(sizeof(RecordHeader) == word_size && sizeof(RecordBuffer) % word_size == 0);
static_assert(sizeof(RecordBuffer) == max_datagram_size);
static_assert(sizeof bundle_marker + sizeof(RecordHeader) + max_envelope_size <= max_datagram_size);

/// Returns the end of the output, which needs space for 2 bytes for each byte of `record`.
char* encode_difference(std::string_view record, const RecordBuffer& previous, char* output) {
  char* run_length = nullptr;
  for (std::size_t offset = 0; offset < record.size(); offset += word_size) {
    const std::string_view word = record.substr(offset, word_size);
    unsigned mask = 0;
    char* end = output + 1;
    const bool is_equal =
        word.size() == word_size && std::memcmp(word.data(), &previous[offset], word_size) == 0;
    for (std::size_t index = 0; !is_equal && index < word.size(); ++index) {
      const auto differs = static_cast<unsigned>(word[index] != previous[offset + index]);
      *end = word[index];
      end += differs;
      mask |= differs << index;
    }
    if (mask == 0 && run_length != nullptr) {
      *run_length = static_cast<char>(*run_length + 1);
      continue;
    }
    *output = static_cast<char>(mask);
    *end = 0;
    run_length = mask == 0 ? end++ : nullptr;
    output = end;
  }
  return output;
}

/// Applies the difference at the start of `input` to `record`. Returns false if it is truncated.
bool consume_difference(std::string_view& input, RecordBuffer& record) {
  std::size_t record_size = sizeof(RecordHeader);
  for (std::size_t offset = 0; offset < record_size; offset += word_size) {
    if (input.size() < 2) {
      return false;
    }
    unsigned mask = *consume_struct<std::uint8_t>(input);
    if (mask == 0) {
      offset += *consume_struct<std::uint8_t>(input) * word_size;
    }
    for (; mask != 0; mask &= mask - 1) {
      if (input.empty()) {
        return false;
      }
      record[offset + std::countr_zero(mask)] = *consume_struct<char>(input);
    }
    const auto header = *parse_struct<RecordHeader>({record.data(), sizeof(RecordHeader)});
    record_size = std::min(sizeof header + header.envelope_size, record.size());
  }
  return true;
}

}  // namespace

std::optional<RoutedEnvelope> parse_record(std::string_view bytes) {
  const auto header = consume_struct<RecordHeader>(bytes);
  if (!header || header->envelope_size < envelope_overhead ||
      header->envelope_size > std::min(max_envelope_size, bytes.size())) {
    return std::nullopt;
  }
  return RoutedEnvelope{{header->destination_role, header->destination_index},
                        bytes.substr(0, header->envelope_size),
                        header->is_deferrable != 0};
}

bool BundleWriter::add_envelope(const RoutedEnvelope& envelope) {
  RecordBuffer buffer;
  const RecordHeader header = RecordHeader::describe_envelope(envelope);
  // GCC 12 compiles `std::ranges::copy` from constant characters to a loop over single bytes.
  std::memcpy(buffer.data(), &header, sizeof header);
  envelope.bytes.copy(buffer.data() + sizeof header, envelope.bytes.size());
  const std::string_view record(buffer.data(), sizeof header + envelope.bytes.size());
  if (bytes_.empty()) {
    bytes_.append(1, bundle_marker).append(record);
    record_count_ = 0;
    previous_record_ = {};
  } else {
    std::array<char, 2 * sizeof buffer> encoded;
    const std::string_view difference(encoded.data(),
                                      encode_difference(record, previous_record_, encoded.data()));
    if (record_count_ == max_record_count ||
        bytes_.size() + difference.size() > max_datagram_size) {
      return false;
    }
    bytes_.append(difference);
  }
  ++record_count_;
  record.copy(previous_record_.data(), record.size());
  return true;
}

std::size_t get_bundle_size(std::size_t payload_size, std::size_t copy_count) {
  // A copy has its own tag, destination and sequence number, and the masks for them.
  constexpr std::size_t copy_size = 26;
  return sizeof bundle_marker + sizeof(RecordHeader) + envelope_overhead + payload_size +
         (copy_count - 1) * copy_size;
}

bool is_bundle(std::string_view datagram) { return datagram.starts_with(bundle_marker); }

bool unpack_bundle(std::string_view datagram, const EnvelopeHandler& handle_envelope) {
  if (!is_bundle(datagram) || datagram.size() > max_datagram_size) {
    return false;
  }
  datagram.remove_prefix(sizeof bundle_marker);
  std::optional<RoutedEnvelope> envelope = parse_record(datagram);
  if (!envelope) {
    return false;
  }
  RecordBuffer record{};
  datagram.remove_prefix(
      datagram.copy(record.data(), sizeof(RecordHeader) + envelope->bytes.size()));
  for (std::size_t count = 0; envelope && count < BundleWriter::max_record_count; ++count) {
    handle_envelope(*envelope);
    if (datagram.empty()) {
      return true;
    }
    envelope =
        consume_difference(datagram, record) ? parse_record(view_bytes(record)) : std::nullopt;
  }
  return false;
}

}  // namespace zomara

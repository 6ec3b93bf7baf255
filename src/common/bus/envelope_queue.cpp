#include "common/bus/envelope_queue.hpp"

#include "common/protocol/packing.hpp"
#include "common/transport/shared_file.hpp"

namespace zomara {
namespace {

constexpr std::size_t word_size = sizeof(std::uint64_t);

constexpr std::size_t count_record_words(const RoutedEnvelope& envelope) {
  return (sizeof(RecordHeader) + envelope.bytes.size() + word_size - 1) / word_size;
}

}  // namespace

bool EnvelopeQueue::push_envelope(const RoutedEnvelope& envelope) {
  const std::uint64_t start = positions_.write_position;
  const std::size_t word_count = count_record_words(envelope);
  if (start + word_count - positions_.read_position > words_.size()) {
    return false;
  }
  std::array<std::uint64_t, sizeof(RecordBuffer) / word_size> record;
  record.at(word_count - 1) = 0;
  record[0] = std::bit_cast<std::uint64_t>(RecordHeader::describe_envelope(envelope));
  std::memcpy(&record[1], envelope.bytes.data(), envelope.bytes.size());
  for (std::size_t index = 0; index < word_count; ++index) {
    get_word(start + index).store(record[index], std::memory_order_relaxed);
  }
  positions_.write_position.store(start + word_count, std::memory_order_release);
  return true;
}

void EnvelopeQueue::take_envelopes(const EnvelopeHandler& handle_envelope) {
  std::uint64_t start = positions_.read_position;
  const std::uint64_t end = positions_.write_position;
  // The difference exceeds the ring only if `start` is stale, and the exchange then fails.
  const std::size_t word_count = std::min(end - start, words_.size());
  std::array<std::uint64_t, max_word_count> copy;
  for (std::size_t index = 0; index < word_count; ++index) {
    copy[index] = get_word(start + index).load(std::memory_order_relaxed);
  }
  if (word_count == 0 || !positions_.read_position.compare_exchange_strong(start, end)) {
    return;
  }
  std::string_view records = view_bytes(copy).substr(0, word_count * word_size);
  while (const std::optional<RoutedEnvelope> envelope = parse_record(records)) {
    handle_envelope(*envelope);
    records.remove_prefix(count_record_words(*envelope) * word_size);
  }
}

std::shared_ptr<RelayQueues> map_relay_queues(const std::filesystem::path& runtime_directory,
                                              NodeId source) {
  return map_shared_file<RelayQueues>(
      runtime_directory /
      (std::string(to_string(source.role)) + "-queues-" + std::to_string(source.index)));
}

}  // namespace zomara

#pragma once

#include <array>
#include <atomic>
#include <filesystem>
#include <memory>
#include <span>

#include "common/protocol/bundle.hpp"
#include "common/protocol/frame_assembler.hpp"
#include "common/protocol/uplink_schedule.hpp"
#include "common/transport/routes.hpp"

namespace zomara {

/// A view of a ring of records in shared memory, with one producer and any number of consumers. It
/// is lock-free: a consumer copies records and then claims them by compare-and-swap, so a process
/// that is killed or stopped at any instruction blocks nobody.
class EnvelopeQueue {
 public:
  static constexpr std::size_t max_word_count = 2048;

  /// In words since the ring was created.
  struct Positions {
    std::atomic<std::uint64_t> read_position;
    std::atomic<std::uint64_t> write_position;
  };

  /// The size of `words` is a power of 2, and at most `max_word_count`.
  EnvelopeQueue(Positions& positions, std::span<std::atomic<std::uint64_t>> words)
      : positions_(positions), words_(words) {}

  /// Returns false if the ring is full.
  bool push_envelope(const RoutedEnvelope& envelope);

  bool is_empty() const { return positions_.read_position == positions_.write_position; }

  /// Takes every record, unless another consumer takes them first.
  void take_envelopes(const EnvelopeHandler& handle_envelope);

 private:
  std::atomic<std::uint64_t>& get_word(std::uint64_t position) {
    return words_[position & (words_.size() - 1)];
  }

  Positions& positions_;
  std::span<std::atomic<std::uint64_t>> words_;
};

/// The queues between one relay or meter and its host's gateways. Their positions are adjacent,
/// because a relay reads them all at each sample with cold caches.
struct RelayQueues {
  static constexpr std::uint64_t current_version = 1;

  /// `channel` is a wide-area channel.
  EnvelopeQueue get_outbound_queue(Channel channel) {
    return channel == Channel::report ? EnvelopeQueue(report_positions, report_words)
                                      : EnvelopeQueue(control_positions, control_words);
  }

  EnvelopeQueue get_inbound_queue(std::size_t lane) {
    return {inbound_positions.at(lane), inbound_words.at(lane)};
  }

  void set_uplink(UplinkId uplink) { uplink_number = to_index(uplink) + 1; }

  /// Call it after queueing a sample's report.
  void set_progress(const SourceProgress& progress) {
    report_ns = to_nanoseconds(progress.report_time);
    sample_ns = to_nanoseconds(progress.sample_time);
  }

  SourceProgress get_progress() const { return {to_grid_time(sample_ns), to_grid_time(report_ns)}; }

  /// The sample at which the source will next report.
  GridTime get_due_time() const {
    return std::max(to_grid_time(batch_end_ns), to_grid_time(sample_ns) + sample_period);
  }

  std::atomic<std::uint64_t> version;
  alignas(64) EnvelopeQueue::Positions report_positions;
  EnvelopeQueue::Positions control_positions;
  std::array<EnvelopeQueue::Positions, lane_count> inbound_positions;
  std::array<std::atomic<std::uint64_t>, EnvelopeQueue::max_word_count> report_words;
  std::array<std::atomic<std::uint64_t>, 1024> control_words;
  std::array<std::array<std::atomic<std::uint64_t>, 512>, lane_count> inbound_words;

  // Earlier releases map the file up to here.
  std::atomic<bool> has_frame_sender;        ///< The report queue may hold other sampled messages.
  std::atomic<std::uint32_t> uplink_number;  ///< 1 more than the `UplinkId`, once that is set.
  std::atomic<std::int64_t> sample_ns;
  std::atomic<std::int64_t> report_ns;
  UplinkSchedule schedule;                 ///< That of the first source of an uplink counts.
  std::atomic<std::int64_t> batch_end_ns;  ///< The source may report nothing before this sample.
};

std::shared_ptr<RelayQueues> map_relay_queues(const std::filesystem::path& runtime_directory,
                                              NodeId source);

}  // namespace zomara

#pragma once

#include <gtest/gtest.h>

#include "relay/node/relay.hpp"

namespace zomara {

/// One relay with a fake clock, disk and breaker. It is the second of four in its substation.
class RelayFixture : public testing::Test {
 protected:
  static constexpr std::uint32_t first_feeder = 10;
  static constexpr std::uint32_t own_index = 1;
  static constexpr std::uint32_t own_feeder = first_feeder + own_index;

  enum class DiskMode : std::uint8_t { working, full, stalled };

  RelayFixture();

  /// Ends the process, loses any write in flight and what the old process sent, and starts another.
  void restart_relay();

  void run_for(Duration duration);
  void advance_clock(Duration duration);
  void deliver_sample(GridTime time);
  void deliver_message(const wire::Message& message, NodeId sender = {Role::concentrator, 0});
  void complete_write(bool is_durable);

  /// A table that echoes the newest report.
  wire::TableSlice make_slice(std::uint64_t version) const;
  wire::Message sign_slice(const wire::TableSlice& slice) const;
  wire::Message make_order(bool is_close, std::uint32_t operation_count,
                           GridTime named_time = {}) const;

  /// Holds frequency below the fixed stage until the relay commands a trip, or for 2 s.
  void run_until_trip();
  void open_breaker(std::size_t index);
  void acknowledge_record(const wire::LogRecord& record);

  std::vector<wire::LogRecord> list_sent_records(
      BreakerOperation operation = BreakerOperation::open) const;
  /// True if any report, status or record so far reveals an opening of breaker `index`.
  bool has_reported_opening(std::uint32_t index) const;

  const KeyPair coordinator_keys = derive_key_pair({1});
  RelayConfig config;
  Now now{MonotonicTime(500s), GridTime(1'000'000s)};
  double frequency_hz = 50;
  std::vector<BreakerState> breakers{4};
  std::uint64_t unsaved_counters = 0;
  std::uint64_t unknown_breakers = 0;
  std::uint64_t unexplained_openings = 0;
  std::uint64_t untimed_openings = 0;
  std::uint64_t interrupted_breakers = 0;
  std::uint64_t unobserved_breakers = 0;
  std::vector<GridTime> watchdog_times{4};  ///< By breaker.
  DiskContents disk;
  DiskMode disk_mode = DiskMode::working;
  std::optional<DiskWrite> write_in_flight;
  int write_count = 0;
  std::optional<Relay> relay;

  Outbox messages;
  std::vector<BreakerCommand> commands;
  std::vector<BackupCommand> backup_commands;
  std::vector<StationKey> station_keys;
  std::vector<OutgoingReport> reports;

 private:
  void perform_output(RelayOutput& output);

  std::uint64_t boot_count_ = 0;
};

}  // namespace zomara

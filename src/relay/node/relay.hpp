#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <vector>

#include "common/core/process_bus.hpp"
#include "common/core/station_key.hpp"
#include "common/core/trip_voter.hpp"
#include "common/protocol/outbox.hpp"
#include "common/protocol/report.hpp"
#include "relay/log/disk.hpp"
#include "relay/node/config.hpp"

namespace zomara {

struct OutgoingReport {
  NodeId destination;
  Report report;
};

/// The driver performs the members in this order and clears them after every call.
struct RelayOutput {
  Outbox messages;
  std::optional<BreakerCommand> command;
  std::vector<BackupCommand> backup_commands;
  /// With backup trip, for a sample on which the relay could decide alone: see `TripVoter`.
  /// Otherwise for every sample, so that neighbours can report a relay that has stopped.
  bool resets_watchdog = false;
  /// Set by `handle_message` alone, for a message to pass on over the station bus.
  std::optional<StationKey> station_key;
  std::optional<OutgoingReport> report;
  /// Must not block the caller. The driver answers with `handle_write_completion`, and the relay
  /// starts no other write before that.
  std::optional<DiskWrite> write;

  void clear() {
    messages.clear();
    command.reset();
    backup_commands.clear();
    resets_watchdog = false;
    station_key.reset();
    report.reset();
    write.reset();
  }
};

struct RelayCounters {
  std::uint64_t rejected_messages = 0;  ///< Wrong sender, type, signature or value.
  std::uint64_t discarded_samples = 0;  ///< Stale, repeated or malformed.
  std::uint64_t pauses = 0;
  std::uint64_t refused_switch_orders = 0;
  std::uint64_t failed_writes = 0;
};

/// Which inputs the driver must deliver at once.
struct WakeConditions {
  /// The lowest in any order of the newest table, or 0 without one. With backup trip, a lead relay
  /// has that of its substation, so that the first relays to wake open every feeder of a round.
  std::uint32_t rank = 0;
  std::uint32_t rank_count = 0;
  bool is_lead = false;
  bool follows_rounds = false;  ///< A round that reaches `rank` may open a breaker.
  bool has_incident = false;
  bool has_urgent_reports = false;  ///< This lead relay sees a fall that a round may answer.
  /// No trip, log record or bus reading is delayed if the next sample waits for the one
  /// after.
  bool may_defer_sample = false;
};

/// One feeder's relay. It does no I/O and needs no timer: samples drive it.
class Relay {
 public:
  /// Throws `InputError` if `disk` has an unknown format version.
  Relay(RelayConfig config, RelayServices services, BootId boot_id, const DiskContents& disk);
  Relay(Relay&&) noexcept;
  Relay& operator=(Relay&&) noexcept;
  ~Relay();

  /// `now.grid` is the current time, not `sample.time`: their difference reveals a pause.
  void handle_sample(Now now, const Sample& sample, RelayOutput& output);

  /// While `is_waiting`, samples cause no decision from the relay's own estimate. The driver sets
  /// it for a backlog that precedes an unread summary, whose filter would only add to an overload.
  void set_summary_waiting(bool is_waiting);

  void handle_message(Now now, NodeId sender, const wire::Message& message, RelayOutput& output);

  /// For a message that a neighbour has passed on under `topic`.
  void handle_station_message(Now now, std::uint32_t topic, const wire::Message& message,
                              RelayOutput& output);

  /// `is_durable` is false if the write failed; the relay then retries it.
  void handle_write_completion(Now now, bool is_durable, RelayOutput& output);

  /// Takes the block and shadow mode from a `disk` that could not be read at the start. It does
  /// nothing once a table has set them.
  void restore_settings(const DiskContents& disk);

  /// True while the relay holds an unexpired table, and its response model if the scheme needs one.
  bool has_fresh_table(Now now) const;

  /// False while a delay of a few samples cannot delay a trip.
  bool is_urgent(Now now) const;

  WakeConditions get_wake_conditions(Now now) const;

  /// True while the commit of an opening waits for this relay, unless its disk or the store fails.
  bool is_logging(Now now) const;

  const RelayCounters& get_counters() const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace zomara

#pragma once

#include <string_view>
#include <vector>

#include "common/bus/layout.hpp"
#include "devices/breakers/contact_debouncer.hpp"
#include "devices/breakers/pulse_controller.hpp"
#include "devices/exploration/breaker_model.hpp"

namespace zomara {

enum class Supervision : std::uint8_t {
  inputs,     ///< `remote_point` and `lockout_point` are mapped.
  interlock,  ///< They are declared as `interlocked`, so the gateway has no such input.
  none,       ///< The restore names the feeder.
};

/// A fault that is planted around the shipped code, which the exploration must find.
enum class PlantedFault : std::uint8_t {
  none,
  ignores_unobserved_flag,
  ignores_close_block,
  assumes_supervision,
  releases_lockout,
  forgets_coils,
  skips_confirmation,
  ignores_counter,
  renews_queued_command,
};

struct ModelOptions {
  bool has_counter = false;
  bool has_load = false;
  Supervision supervision = Supervision::inputs;
  PlantedFault planted_fault = PlantedFault::none;
};

enum class Disturbance : std::uint8_t {
  crew_opens,
  crew_closes,
  crew_closes_and_opens,
  slow_read,
  lost_read,
  device_outage,
  stream_outage,
  disk_stall,
  failover,
  restart,
  reboot_with_empty_disk,
  late_command,   ///< The first trip arrives again, with its old expiry.
  repeated_trip,  ///< Another relay names the first operation count, with a new expiry.
  // The rest affect the next pulse, so they are offered only before the trip and the restore.
  lost_write,
  lost_write_response,
  slow_write,
  refused_write,
  stuck_breaker,
  line_fault,
};

inline constexpr std::array<std::string_view, 19> disturbance_names = {"crew_opens",
                                                                       "crew_closes",
                                                                       "crew_closes_and_opens",
                                                                       "slow_read",
                                                                       "lost_read",
                                                                       "device_outage",
                                                                       "stream_outage",
                                                                       "disk_stall",
                                                                       "failover",
                                                                       "restart",
                                                                       "reboot_with_empty_disk",
                                                                       "late_command",
                                                                       "repeated_trip",
                                                                       "lost_write",
                                                                       "lost_write_response",
                                                                       "slow_write",
                                                                       "refused_write",
                                                                       "stuck_breaker",
                                                                       "line_fault"};

/// One shed and one restore of a breaker, in steps of `sample_period`. The gateway is the shipped
/// `BreakerTracker`, `PulseController` and `ContactDebouncer`. The relay repeats its close order
/// without looking at the breaker, so the gateway alone must keep the invariants. It is a value, so
/// an exploration branches by copying it.
class SwitchingModel {
 public:
  // Both count from the trip's command.
  static constexpr Duration start_offset = -60ms;
  static constexpr Duration restore_offset = 1600ms;

  explicit SwitchingModel(const ModelOptions& options);

  /// Returns the time of the next step, from the trip's command.
  Duration get_offset() const { return now_ - trip_time; }
  bool is_possible(Disturbance disturbance) const;
  /// It takes effect in the next step.
  void apply_disturbance(Disturbance disturbance);
  void run_step();

  /// Whether only a further disturbance could change anything.
  bool is_settled() const;
  /// Checks the invariants that hold once the model `is_settled`.
  void check_final_state();

  /// Returns the first invariant that was broken, or an empty string.
  std::string_view get_violation() const { return violation_; }
  bool has_restored() const { return close_pulse_count_ > 0 && !breaker_.state.is_open; }

 private:
  static constexpr GridTime trip_time{1000s};

  /// The request that the device is processing. The gateway sends no other until `end_time`.
  struct Request {
    GridTime start_time;
    GridTime end_time;
    std::optional<BreakerReading> reading;
    std::optional<OutputWrite> write;
    std::uint32_t movement_count = 0;  ///< The true one, when `reading` was taken.
  };

  /// What a crash destroys.
  struct Gateway {
    GridTime start_time;
    BreakerTracker tracker;
    PulseController pulses;
    ContactDebouncer debouncer;
    std::optional<Request> request;
    std::optional<CounterRecord> unsaved_record;
    bool has_acknowledged_close = false;
  };

  void stop_gateway(Duration duration);
  void start_gateway();
  void post_command(const BreakerCommand& command);
  void run_relay();
  void run_driver();
  void begin_read();
  bool begin_pulse();
  void execute_write(const OutputWrite& write);
  void finish_request();
  void run_disk();
  void publish_sample();
  void read_sample(GridTime time, std::uint32_t bits);
  void check_closing();
  void require(bool condition, std::string_view violation);
  bool is_planted(PlantedFault fault) const { return options_.planted_fault == fault; }

  ModelOptions options_;
  GridTime now_;
  BreakerModel breaker_;
  std::array<bool, 3> was_open_{};  ///< The newest is first. Samples are 40 ms late.

  std::optional<Gateway> gateway_;
  GridTime gateway_start_time_;
  CounterRecord disk_;
  std::optional<BreakerCommand> command_slot_;
  std::array<std::pair<GridTime, std::uint32_t>, BusLayout::ring_size> ring_{};

  // The relay and the coordinators.
  BreakerState fleet_state_;
  std::optional<CounterBaseline> fleet_baseline_;
  bool is_logged_as_shed_ = false;
  std::optional<GridTime> unobserved_until_;
  GridTime known_sample_time_;
  std::optional<std::uint32_t> restore_count_;

  // Disturbances in progress.
  std::optional<Disturbance> read_disturbance_;
  std::optional<Disturbance> write_disturbance_;
  GridTime device_outage_end_;
  GridTime stream_outage_end_;
  GridTime disk_stall_end_;
  GridTime activity_time_;  ///< The end of the newest disturbance or write.

  // Only the invariants read these.
  GridTime read_request_time_;  ///< Of the newest poll that the gateway received.
  GridTime read_response_time_;
  /// For each trip: the times between which it can have opened the breaker.
  std::vector<std::pair<GridTime, GridTime>> trip_windows_;
  std::uint32_t read_movement_count_ = 0;
  bool was_read_open_ = false;
  bool is_cycle_in_short_gap_ = false;
  bool may_miss_opening_ = false;
  int close_pulse_count_ = 0;
  std::string_view violation_;
};

}  // namespace zomara

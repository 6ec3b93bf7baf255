#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "common/core/grid.hpp"
#include "common/core/process_bus.hpp"
#include "common/core/unit_command.hpp"
#include "common/core/unit_sample.hpp"
#include "common/protocol/telemetry.pb.h"
#include "sim/plant/events.hpp"
#include "sim/plant/record.hpp"
#include "sim/plant/settings.hpp"

namespace zomara {

/// The simulated plant: physics, sensors, breakers and ground truth.
class Plant {
 public:
  /// `start_time` is a multiple of `sample_period`. `grid` must outlive the plant.
  /// `breakers`, by feeder, resumes an earlier state; if it is empty, all are closed and unused.
  /// Throws `InputError` if the dispatch has no steady state.
  Plant(const Grid& grid, const PlantSettings& settings, GridTime start_time,
        const std::vector<BreakerState>& breakers = {});
  ~Plant();

  /// The event takes effect at `time`, or at `get_time()` if that is later.
  void schedule_event(GridTime time, PlantEvent event);

  void command_breaker(GridTime arrival_time, const BreakerCommand& command);
  void command_unit(GridTime arrival_time, const UnitCommand& command);

  /// Integrates to the next sample instant and takes every relay's sample.
  void advance_sample();

  /// The time of the newest sample.
  GridTime get_time() const;

  /// The newest sample of each feeder. Valid until `advance_sample`.
  const std::vector<Sample>& get_samples() const;

  /// The newest sample of each unit's meter. Valid until `advance_sample`.
  const std::vector<UnitSample>& get_unit_samples() const;

  /// Has a value at one sample in each second.
  const std::optional<wire::UnitTelemetry>& get_telemetry() const;

  /// The tripped lines whose positions are wired, ascending.
  std::vector<std::uint32_t> list_reported_lines() const;

  std::vector<bool> get_online_units() const;
  NetworkStatus get_network_status() const;

  /// What the feeder draws when it is connected, at nominal voltage and frequency.
  double get_feeder_mw(FeederId feeder) const;

  const PlantRecord& get_record() const;

  /// Moves the record out, so a long run uses bounded memory.
  PlantRecord take_record();

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace zomara

#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "common/core/grid.hpp"
#include "common/core/time.hpp"

namespace zomara {

enum class FaultType : std::uint8_t { crash, pause, isolate, inbound, outbound, stuck_breaker };

struct ModelFault {
  FaultType type = FaultType::crash;
  Duration start = 1h;
  Duration end = 1h;

  bool is_active(FaultType other, Duration time) const {
    return type == other && time >= start && time < end;
  }
};

/// Relays know `first_share` of `mw` from the third sample, and all of it after `top_up_delay`.
struct ModelLoss {
  Duration onset{};
  double mw = 0;
  double first_share = 1;
  Duration top_up_delay{};
};

struct ModelScenario {
  std::uint64_t seed = 0;
  std::vector<ModelLoss> losses;
  std::vector<std::uint32_t> ranks;      ///< By feeder.
  std::vector<ModelFault> relay_faults;  ///< By feeder.
  std::vector<ModelFault> concentrator_faults{3};
  double loss_probability = 0;
  Duration delay{};
  Duration jitter{};
  Duration max_lag{};
  Duration duration{};
};

/// Runs the real fleet protocol between real concentrators and relays that never overestimate the
/// deficit and open only on a message. Any over-shed is therefore the protocol's. Returns when
/// each feeder opened.
std::vector<std::optional<Duration>> run_model_fleet(const Grid& grid,
                                                     const ModelScenario& scenario);

}  // namespace zomara

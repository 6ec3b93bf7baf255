#pragma once

#include <limits>
#include <memory>

#include "common/core/options.hpp"
#include "common/core/process_bus.hpp"
#include "relay/estimation/deficit_estimate.hpp"
#include "relay/estimation/response_model.hpp"
#include "relay/estimation/sensor_monitor.hpp"

namespace zomara {

namespace wire {
class FleetStep;
class TableHeader;
}  // namespace wire

/// Infers losses from one relay's samples. It does no I/O and is deterministic.
class DeficitEstimator {
 public:
  explicit DeficitEstimator(const SystemOptions& options);
  DeficitEstimator(DeficitEstimator&&) noexcept;
  DeficitEstimator& operator=(DeficitEstimator&&) noexcept;
  ~DeficitEstimator();

  /// Call both with every new value. An incident keeps the ones in force at its onset. Without a
  /// table there is no estimate. With no model, or one for another commitment, bounds are wider.
  void set_table(const wire::TableHeader& header);
  void set_model(std::shared_ptr<const ResponseModel> model);

  /// Optional: breakers carrying at least `shed_mw` have opened in this incident by `as_of`.
  /// At most `unseen_mw` more can have opened by then.
  void set_confirmed_shed(GridTime as_of, double shed_mw,
                          double unseen_mw = std::numeric_limits<double>::infinity());

  /// Optional: trip commands for about `expected_mw` in all, net of relays known to be silent, have
  /// been sent in this incident by now. Call it whenever this relay's cut or a notice's grows. It
  /// tells the estimator when to expect shed load; the trace decides how much there was.
  void set_expected_shed(double expected_mw);

  /// Optional. A step with another onset than this relay's is ignored.
  void set_fleet_step(const wire::FleetStep& step);

  /// Sample times must increase. If anything happened in a gap of more than 3 samples, the history
  /// is discarded: a relay that wakes in an incident has no estimate. In a confirmed incident, shed
  /// load alone may fall in a gap of up to 9.
  void handle_sample(const Sample& sample);

  /// Null while the trace is quiet. It is set from the first anomalous sample. An unconfirmed
  /// disturbance ends by itself, and a confirmed one 10 s after its last loss.
  /// Valid until the next call of a non-const member.
  const DeficitEstimate* get_estimate() const;

  /// The part of `get_estimate` that costs nothing to compute.
  const IncidentOnsets* get_incident() const;

  /// A stuck or wild sensor gives no estimate. `drifting` is only an alarm, because one relay
  /// cannot tell a drift from a slow decline of the grid.
  SensorHealth get_sensor_health() const;

  /// The measured standard deviation of one frequency sample.
  double get_noise_hz() const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace zomara

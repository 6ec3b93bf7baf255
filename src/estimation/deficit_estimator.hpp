#pragma once

#include <cstdint>
#include <memory>
#include <optional>

#include "core/options.hpp"
#include "core/process_bus.hpp"
#include "estimation/mixture.hpp"
#include "estimation/response_model.hpp"

namespace zomara {

namespace wire {
class TableHeader;
}

enum class SensorHealth : std::uint8_t { healthy, stuck, drifting, wild };

/// What one relay's own trace says about the present incident.
struct DeficitEstimate {
  /// The first sample after the first loss. Relays can differ by one sample, and by several for a
  /// loss near the noise. It can be revised until `is_loss_confirmed`.
  GridTime onset;
  GridTime last_onset;  ///< The same for the newest loss.
  int loss_count = 1;

  /// The probability that generation was lost, as against a line fault, switching or noise.
  double loss_probability = 0;
  /// The frequency ramp, not only a phase spike, has shown a loss. Never open without it. It stays
  /// true until the incident ends.
  bool is_loss_confirmed = false;
  /// False while the trace fits no hypothesis. The posteriors are then already widened.
  bool is_fit_consistent = true;

  Mixture total_mw;    ///< The sum of the incident's losses.
  Mixture missing_mw;  ///< `total_mw` less the load whose breakers have opened by this sample.
  double shed_mw = 0;  ///< The posterior mean of the load shed by the whole fleet so far.
  double shed_sigma_mw = 0;

  std::optional<UnitId> unit;  ///< The source of the newest loss, if one unit is probable.
};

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
  void set_confirmed_shed(GridTime as_of, double shed_mw);

  /// Optional: trip commands for about `expected_mw` in all, net of relays known to be silent, have
  /// been sent in this incident by now. Call it whenever this relay's cut or a notice's grows. It
  /// tells the estimator when to expect shed load; the trace decides how much there was.
  void set_expected_shed(double expected_mw);

  /// Sample times must increase. A gap of more than 200 ms ends the incident and discards the
  /// history, so a relay that wakes during an incident has no estimate for it.
  void handle_sample(const Sample& sample);

  /// Null while the trace is quiet. It is set from the first suspicious sample. An unconfirmed
  /// disturbance ends by itself, and a confirmed one 10 s after its last loss.
  /// Valid until the next call of a non-const member.
  const DeficitEstimate* get_estimate() const;

  /// While the sensor is not healthy there is no estimate.
  SensorHealth get_sensor_health() const;

  /// The measured standard deviation of one frequency sample.
  double get_noise_hz() const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace zomara

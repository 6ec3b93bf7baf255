#pragma once

#include "model/contingency/contingency.hpp"

namespace zomara {

/// The time between the values of a `FrequencyEnvelope`.
inline constexpr double envelope_period_s = 0.04;

/// The lowest and highest frequency over the live buses and all draws, from the contingency on.
/// A draw counts until it collapses.
struct FrequencyEnvelope {
  std::vector<float> min_hz;
  std::vector<float> max_hz;
};

/// A contingency and its shed, simulated with several draws of the model error.
struct ContingencyOutcome {
  int draw_count = 0;      ///< Those that start stable. With none, the other values mean nothing.
  int failure_count = 0;   ///< The draws that pass a frequency limit, or collapse.
  int collapse_count = 0;  ///< Machines slip or swing apart, voltage diverges, or units would trip.
  double nadir_hz = 0;
  double peak_hz = 0;
  FrequencyEnvelope envelope;

  /// A lower-case phrase, for a `failure_count` above 0.
  std::string describe_failures() const;
};

struct BatteryRelief {
  UnitId unit{};
  double mw = 0;
};

double sum_relief_mw(const std::vector<BatteryRelief>& batteries);

struct Relief {
  std::vector<double> bus_shed_mw;
  std::vector<BatteryRelief> batteries;
};

/// Simulates 10 s. Feeders open, and batteries begin to respond, at the slowest promised relief
/// time. No later round follows. The result depends on the arguments alone.
ContingencyOutcome simulate_contingency(const Grid& grid, const SystemOptions& options,
                                        const ModelInputs& inputs, const Contingency& contingency,
                                        const Relief& relief);

}  // namespace zomara

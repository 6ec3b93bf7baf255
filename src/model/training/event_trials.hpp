#pragma once

#include <Eigen/Core>

#include "model/signatures/response_model.hpp"
#include "model/training/grid_equivalent.hpp"
#include "model/training/hypotheses.hpp"
#include "model/training/shed_draw.hpp"

namespace zomara {

// The draws of the plant for each loss, and for each other event. With fewer, chance decides
// between two neighbouring units. Both are multiples of the widest vector.
inline constexpr int loss_trial_count = 64;
inline constexpr int other_trial_count = 32;

/// The rows of `IncidentResponse::loss`, and those of `shed`.
inline constexpr int response_row_count = 2 * incident_response_length;

/// The samples before the first opening of the simulated shed, as with a fleet that works. Its
/// response nearly cancels that of the loss, so the sum must be exact at this delay.
inline constexpr int shed_delay_count = 4;

/// The simulations of one event, for each MW. Each matrix and vector has a row for each trial, and
/// the row of a failed trial is 0.
struct EventTrials {
  /// The columns of `traces` that hold the loss at `bus` of the equivalent, and then its shed.
  auto get_traces(Eigen::Index bus) const {
    return traces.middleCols(bus * 2 * response_row_count, 2 * response_row_count);
  }

  Eigen::MatrixXf traces;
  Eigen::MatrixXf reliefs;  ///< `relief_block_count` columns for each bus.
  Eigen::VectorXf surplus_shares;
  Eigen::VectorXf size_scores;  ///< The size in standard deviations from the mean.
  Eigen::VectorXf weights;      ///< 1 for a trial that has a power flow and keeps synchronism.
};

/// Simulates events on an equivalent of the grid. All sources of one kind share their draws of the
/// plant, so that chance does not favour one of two similar ones.
class EventSimulator {
 public:
  /// `equivalent` must outlive the simulator.
  EventSimulator(const Grid& grid, const SystemOptions& options, const ModelInputs& inputs,
                 const GridEquivalent& equivalent);

  /// The buses, unit and line of `source` are those of the equivalent.
  EventTrials simulate_trials(LossSource source) const;

 private:
  struct PlantDraw {
    AcParameters parameters;
    std::optional<ShedDraw> shed;
    double fault_angle_rad = 0;  ///< Of a short circuit's impedance.
  };

  const GridEquivalent* equivalent_;
  SystemOptions options_;
  std::vector<PlantDraw> loss_draws_;
  std::vector<PlantDraw> fault_draws_;
  std::vector<PlantDraw> line_draws_;
};

}  // namespace zomara

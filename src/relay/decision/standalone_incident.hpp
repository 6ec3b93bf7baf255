#pragma once

#include "model/trace/swing_model.hpp"
#include "relay/estimation/loss_posterior.hpp"

namespace zomara {

/// What the rules that measure the remaining imbalance read at one sample.
struct RemainderInputs {
  const Trace& trace;
  const ShedSchedule& schedule;
  SampleIndex last_shed_index = 0;
  double shed_mw = 0;    ///< The table's amount since the incident's onset.
  double credit_mw = 0;  ///< What the operator leaves to the governors.
  double feeder_mw = 0;  ///< The mean load of a feeder.
};

/// A loss that a cut-off relay has acted on. With no network, it completes the shed.
class StandaloneIncident {
 public:
  /// `dropped_mw` is the surplus before the loss.
  StandaloneIncident(const IdentifiedLoss& loss, SwingModel model, double dropped_mw,
                     bool is_network_down);

  /// Returns the MW of the table to add at the newest sample.
  double size_top_up(const RemainderInputs& inputs);
  double size_recovery(const RemainderInputs& inputs);

  SampleIndex get_onset_index() const { return onset_index_; }
  const SwingModel& get_model() const { return model_; }
  bool is_network_down() const { return is_network_down_; }
  void record_fleet_opening() { is_network_down_ = false; }

 private:
  SampleIndex onset_index_;
  SwingModel model_;
  double deficit_mw_;
  double ordered_mw_;  ///< What a connected fleet has certainly shed.
  double tabled_probability_;
  PowerEstimate surplus_;
  bool is_network_down_;

  SampleIndex last_check_index_ = 0;
  double recovery_mw_ = 0;
};

}  // namespace zomara

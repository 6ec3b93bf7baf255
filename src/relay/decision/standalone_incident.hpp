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

/// A loss that a cut-off relay has found. With no network, it completes the shed.
class StandaloneIncident {
 public:
  /// `dropped_mw` is load that dropped just before the loss, and offsets it. `baseline_mw` is the
  /// imbalance before both, which is no part of the deficit.
  StandaloneIncident(const IdentifiedLoss& loss, SwingModel model, double dropped_mw,
                     double baseline_mw, bool is_network_down);

  /// Returns the MW of the table to add at the newest sample.
  double size_top_up(const RemainderInputs& inputs);
  double size_recovery(const RemainderInputs& inputs);

  SampleIndex get_onset_index() const { return onset_index_; }
  double get_baseline_mw() const { return baseline_mw_; }
  const SwingModel& get_model() const { return model_; }
  bool is_network_down() const { return is_network_down_; }
  double get_deficit_mw() const { return deficit_mw_; }
  bool is_late() const { return is_late_; }
  bool is_tabled() const { return tabled_probability_ > 0.5; }
  void record_fleet_opening() { is_network_down_ = false; }

 private:
  /// How far the voltage from `first` to `last` is above that before the loss.
  double measure_rise_pu(const Trace& trace, SampleIndex first, SampleIndex last) const;

  /// The MW that is still unshed from `first` to `last`, with the baseline.
  double measure_remainder_mw(const RemainderInputs& inputs, SampleIndex first,
                              SampleIndex last) const;

  /// The most that a connected fleet would have left unshed at the present check.
  double bound_connected_remainder_mw(const RemainderInputs& inputs) const;

  SampleIndex onset_index_;
  SwingModel model_;
  double deficit_mw_;
  double deficit_sigma_mw_;
  double baseline_mw_;
  bool is_sized_;
  bool is_late_;       ///< A connected fleet would have postponed a part of its shed.
  double ordered_mw_;  ///< What a connected fleet has certainly shed.
  double tabled_probability_;
  PowerEstimate surplus_;
  bool is_network_down_;

  SampleIndex last_check_index_ = 0;
  double measured_mw_ = 0;  ///< The remainder at that check, and the top-up that it caused.
  double top_up_mw_ = 0;
  double recovery_mw_ = 0;
};

}  // namespace zomara

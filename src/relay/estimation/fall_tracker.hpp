#pragma once

#include "relay/estimation/step_fit.hpp"

namespace zomara {

/// Follows a fall of frequency until the deadline of a cut-off relay, and then sizes it.
class FallTracker {
 public:
  explicit FallTracker(const ShedSchedule& schedule) : schedule_(schedule) {}

  /// Call it for each valid sample. It is cheap unless frequency is falling.
  void read_sample(const Trace& trace, SampleIndex last_opening_index);

  /// A signature explains the fall. If `is_trusted`, its onset replaces any earlier one.
  void add_signature(const IdentifiedLoss& loss, bool is_trusted);

  /// Whether `size_fall` has work to do at sample `now`.
  bool is_due(SampleIndex now) const { return fall_ && now >= fall_->fit_index; }

  /// The first call for a fall may only find its onset. The call at its deadline returns the loss.
  std::optional<IdentifiedLoss> size_fall(const LossIdentifier& identifier,
                                          const SwingModel& model);

  /// Sizes the fall from its samples so far. `size_fall` still follows.
  std::optional<IdentifiedLoss> size_fall_early(const LossIdentifier& identifier,
                                                const SwingModel& model) const;

 private:
  struct Fall {
    FallEvidence evidence;
    SampleIndex fit_index = 0;
    bool is_dated = false;
  };

  void set_onset(SampleIndex onset_index);

  ShedSchedule schedule_;
  std::optional<Fall> fall_;
};

}  // namespace zomara

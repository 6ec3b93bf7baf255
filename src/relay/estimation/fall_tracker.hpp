#pragma once

#include "relay/estimation/step_fit.hpp"

namespace zomara {

/// How little time a fall leaves, in ascending order.
enum class FallUrgency : std::uint8_t {
  none,
  past_hold,  ///< Connected relays no longer hold the loss.
  critical    ///< Only the whole amount keeps frequency above its minimum.
};

/// Follows a fall of frequency until the deadline of a cut-off relay, and then sizes it.
class FallTracker {
 public:
  explicit FallTracker(const ShedSchedule& schedule) : schedule_(schedule) {}

  /// Call it for each valid sample. It is cheap unless frequency is falling.
  void read_sample(const Trace& trace, SampleIndex last_opening_index,
                   SampleIndex last_undervoltage_index);

  /// A signature explains the fall. If `is_trusted`, or if it names a unit in a swing, its onset
  /// replaces any earlier one.
  void add_signature(const IdentifiedLoss& loss, bool is_trusted, const Trace& trace);

  bool has_fall() const { return fall_.has_value(); }

  /// Returns whether `urgency` exceeds every earlier one of this fall. There must be a fall.
  bool raise_urgency(FallUrgency urgency, SampleIndex now) {
    return now >= fall_->urgency_index &&
           std::exchange(fall_->urgency, std::max(fall_->urgency, urgency)) < urgency;
  }

  /// The fall has no urgency before sample `index`. There must be a fall.
  void postpone_urgency(SampleIndex index) {
    fall_->urgency = FallUrgency::none;
    fall_->urgency_index = index;
  }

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
    FallUrgency urgency = FallUrgency::none;
    SampleIndex urgency_index = 0;
  };

  void set_onset(SampleIndex onset_index);

  ShedSchedule schedule_;
  std::optional<Fall> fall_;
};

}  // namespace zomara

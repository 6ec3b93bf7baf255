#pragma once

#include "relay/local/bus_monitor.hpp"
#include "relay/local/loss_filter.hpp"

namespace zomara {

/// The newest disturbance that may be a loss.
struct LossCandidate {
  LossBelief belief;  ///< It has at least one explanation.
  SampleIndex jump_index = 0;
  bool is_filtered = true;                 ///< Its filter is still reading samples.
  std::optional<SampleIndex> sized_index;  ///< The onset for which a rule has set the position.

  SampleIndex get_onset_index() const { return belief.explanations.front().onset_index; }
  bool is_sized() const { return sized_index.has_value(); }
};

/// Runs a `LossFilter` on each disturbance of one bus, and keeps the one that may be a loss.
class LossTracker {
 public:
  /// Takes the newest sample of `bus`. `step_index` is the relay's newest step, whose openings are
  /// no new disturbance.
  void add_sample(const BusMonitor& bus, SampleIndex step_index);

  /// Filters the samples since the last call, and returns whether the candidate has a new belief.
  /// `make_prior` takes the first jump of a disturbance, and need not set the noise.
  bool update_candidate(const BusMonitor& bus,
                        const std::function<LossPrior(SampleIndex)>& make_prior);

  const std::optional<LossCandidate>& get_candidate() const { return candidate_; }

  /// Records that a rule has set the position for the candidate, which must exist.
  void mark_sized() { candidate_->sized_index = candidate_->get_onset_index(); }
  void clear_candidate() { candidate_.reset(); }

 private:
  /// The first jump of a disturbance that no filter has finished, and the noise before it.
  struct Jump {
    SampleIndex index = 0;
    double frequency_sigma_hz = 0;
    double voltage_sigma_pu = 0;
  };

  bool adopt_belief(LossBelief belief);
  void stop_filter();

  std::optional<Jump> jump_;
  std::unique_ptr<LossFilter> filter_;  ///< For `jump_`.
  std::optional<LossCandidate> candidate_;
};

}  // namespace zomara

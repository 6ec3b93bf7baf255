#pragma once

#include "relay/estimation/loss.hpp"
#include "relay/estimation/observation.hpp"

namespace zomara {

/// A loss, and the filter that has tracked it up to `observation`.
struct TrackedLoss {
  const OperatingPoint& point;
  const SwingDynamics& dynamics;
  const Observation& observation;
  const SwingFilter& filter;
  const Loss& loss;
};

/// What decides the shape of the trace that a source's loss causes.
struct SourceResponse {
  const wire::SwingResponse* swing = nullptr;
  Gaussian inertia_share;  ///< Of the table's inertia.
  double ramp_mw_per_s = 0;
};

/// Sizes one loss in apparent MW, for any source.
class ApparentSize {
 public:
  explicit ApparentSize(const TrackedLoss& tracked);

  /// The bus's initial RoCoF, in apparent MW.
  double get_slope_mw() const { return slope_mw_.mean; }

  /// A quick test that spares most sources `evaluate_response`.
  bool can_explain_slope(const SourceResponse& response, Gaussian apparent_mw) const;

  SizeLikelihood evaluate_response(const SourceResponse& response) const;

 private:
  /// The shape's errors are proportional to the size, for which `size_mw` stands.
  OnsetShape predict_shape(const SourceResponse& response, double size_mw) const;
  double compute_slope_ratio(const SourceResponse& response) const;

  TrackedLoss tracked_;
  OnsetLikelihood likelihood_;
  Gaussian slope_mw_;
  double commitment_sigma_;
  double noise_margin_mw2_;
};

}  // namespace zomara

#pragma once

#include "relay/estimation/deficit_estimate.hpp"
#include "relay/estimation/shed_knowledge.hpp"
#include "relay/estimation/source_estimate.hpp"

namespace zomara {

/// Accumulates sources into the distributions of one estimate. Shares are of a source's total.
class EstimateWriter {
 public:
  EstimateWriter(DeficitEstimate& estimate, double extra_relative_sigma);

  /// Later sources get half their weight without this share, so that it raises no lower bound.
  void set_unproven_share(double share) { unproven_share_ = share; }

  void add_source(const SourceEstimate& source, Gaussian shed_share);

  /// `confirmed_share` is what the trace showed at the time of `confirmation`.
  void add_confirmed_source(const SourceEstimate& source, Gaussian shed_share,
                            Gaussian confirmed_share, const ShedConfirmation& confirmation);

  void write_shed();

 private:
  struct Component {
    double weight = 0;
    Gaussian total_mw;
    Gaussian shed_mw;
    double covariance_mw2 = 0;
    double factor_error_share = 0;
  };

  static Component make_component(const SourceEstimate& source, Gaussian shed_share);
  void add_component(const Component& component);

  DeficitEstimate& estimate_;
  double extra_relative_sigma_;
  double unproven_share_ = 0;
  double total_weight_ = 0;
  double shed_sum_mw_ = 0;
};

}  // namespace zomara

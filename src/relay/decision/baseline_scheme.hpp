#pragma once

#include "common/core/process_bus.hpp"

namespace zomara {

namespace wire {
class TableHeader;
}  // namespace wire

/// A scheme for comparison, which sizes the shed in place of the adaptive one. See `sim/baselines`.
class BaselineScheme {
 public:
  virtual ~BaselineScheme() = default;

  /// Takes every valid sample. Returns the load to add to the shed amount, or 0.
  virtual double estimate_step_mw(const Sample& sample, const wire::TableHeader& header) = 0;
};

}  // namespace zomara

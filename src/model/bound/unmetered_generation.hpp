#pragma once

#include <deque>

#include "common/core/time.hpp"
#include "common/protocol/table.pb.h"

namespace zomara {

/// The generation that no unit's telemetry gives: load and line losses, less the units' outputs.
/// No source that is no unit can lose more than this, whereas a resistive fault can draw any power.
class UnmeteredGeneration {
 public:
  /// Ignores a header that was planned before the newest.
  void add_header(const wire::TableHeader& header);

  /// An upper bound. It is 0 if the units supply the whole load, although line losses can then hide
  /// a small source. The loss of that source is not urgent.
  double get_max_mw() const;

 private:
  struct Reading {
    GridTime time;
    double max_mw = 0;
  };

  std::deque<Reading> readings_;  ///< Oldest first.
};

}  // namespace zomara

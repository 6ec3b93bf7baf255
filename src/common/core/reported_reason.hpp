#pragma once

#include <cstddef>
#include <string>

namespace zomara {

/// The fields of `wire::TripReason`. Those after `unit` are 0 for a fixed stage.
struct ReportedReason {
  std::string rule;
  std::string unit;  ///< Empty if the relay identified none.
  double bound_mw = 0;
  std::size_t rank = 0;
  double preceding_mw = 0;
  double unavailable_mw = 0;
};

}  // namespace zomara

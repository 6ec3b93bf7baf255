#pragma once

namespace zomara {

/// The closed interval of values that an input accepts. It never contains NaN.
struct NumberRange {
  double minimum = -1e12;
  double maximum = 1e12;

  bool contains(double value) const { return value >= minimum && value <= maximum; }
};

}  // namespace zomara

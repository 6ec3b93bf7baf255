#pragma once

#include "model/ac/simd.hpp"

namespace zomara {

template <typename Real>
std::complex<Real> invert_complex(const std::complex<Real>& value) {
  return std::conj(value) * (1 / simd::norm(value));
}

/// Returns exp(j `angle_rad`) by its Pade approximant. The magnitude is 1, and the angle errs by
/// `angle_rad`^7 / 100,800: 3e-9 rad for a step of 10 ms at 5 Hz from nominal.
template <typename Real>
std::complex<Real> make_rotation(Real angle_rad) {
  Real square = angle_rad * angle_rad;
  std::complex<Real> root(1 - square * 0.1, angle_rad * (0.5 - square * (1.0 / 120)));
  return root * root * (1 / simd::norm(root));
}

/// Returns `std::arg(value)` in single precision, for a `value` off the negative real axis.
template <typename Real>
Real compute_angle_rad(const std::complex<Real>& value) {
  // Adding the magnitude to the real part halves the angle.
  Real real = value.real();
  for (int halving = 0; halving < 4; ++halving) {
    real += simd::sqrt(real * real + value.imag() * value.imag());
  }
  Real tangent = value.imag() / real;
  Real square = tangent * tangent;
  return 16 * tangent * (1 - square * (1.0 / 3 - square * (1.0 / 5 - square * (1.0 / 7))));
}

}  // namespace zomara

#pragma once

#include <complex>

namespace zomara {

/// The derivatives of a complex function by the two parts of its argument: a real 2 by 2 matrix.
template <typename Real>
struct JacobianBlock {
  std::complex<Real> by_real;
  std::complex<Real> by_imaginary;

  std::complex<Real> operator*(const std::complex<Real>& step) const {
    return by_real * step.real() + by_imaginary * step.imag();
  }

  JacobianBlock operator*(const JacobianBlock& other) const {
    return {*this * other.by_real, *this * other.by_imaginary};
  }

  void operator-=(const JacobianBlock& other) {
    by_real -= other.by_real;
    by_imaginary -= other.by_imaginary;
  }

  Real compute_determinant() const {
    return by_real.real() * by_imaginary.imag() - by_imaginary.real() * by_real.imag();
  }

  JacobianBlock compute_inverse() const {
    Real scale = 1 / compute_determinant();
    return {{scale * by_imaginary.imag(), -scale * by_real.imag()},
            {-scale * by_imaginary.real(), scale * by_real.real()}};
  }
};

}  // namespace zomara

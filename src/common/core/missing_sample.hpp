#pragma once

#include <limits>

namespace zomara {

/// The process bus does not deliver a sample whose source gave it this `frequency_hz`.
inline constexpr double missing_sample_hz = -std::numeric_limits<double>::infinity();

}  // namespace zomara

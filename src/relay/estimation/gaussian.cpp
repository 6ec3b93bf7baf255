#include "relay/estimation/gaussian.hpp"

namespace zomara {

const NormalTable::Values NormalTable::probabilities = [] {
  Values values{};
  for (std::size_t index = 0; index < values.size(); ++index) {
    const double score = static_cast<double>(index) / steps_per_sigma - max_score;
    values[index] = 0.5 * std::erfc(-score / std::numbers::sqrt2);
  }
  return values;
}();

}  // namespace zomara

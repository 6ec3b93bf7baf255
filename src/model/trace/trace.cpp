#include "model/trace/trace.hpp"

#include <algorithm>

#include <boost/container/small_vector.hpp>

#include "common/core/median.hpp"

namespace zomara {
namespace {

constexpr int long_baseline_count = count_samples(500ms);

using SmallValues = boost::container::small_vector<double, 64>;

}  // namespace

void Trace::add_point(SampleIndex index, const TracePoint& point) {
  first_index_ = std::min(first_index_, index);
  for (SampleIndex gap = std::max(newest_index_ + 1, index - capacity); gap < index; ++gap) {
    points_[gap & (capacity - 1)] = {};
  }
  points_[index & (capacity - 1)] = point;
  newest_index_ = index;
}

double select_middle(std::span<double> values) {
  const auto middle = values.begin() + std::ssize(values) / 2;
  select_nth(values, values.size() / 2);
  return values.size() % 2 == 1 ? *middle
                                : (*middle + *std::max_element(values.begin(), middle)) / 2;
}

std::optional<double> Trace::find_median(float TracePoint::*member, SampleIndex first,
                                         SampleIndex last) const {
  SmallValues values;
  for (SampleIndex index = first; index <= last; ++index) {
    if (get_point(index).is_valid()) {
      values.push_back(get_point(index).*member);
    }
  }
  return values.empty() ? std::nullopt
                        : std::optional(select_middle({values.data(), values.size()}));
}

std::optional<double> Trace::find_fall_hz_per_s(SampleIndex first, SampleIndex last) const {
  const SampleIndex lag = std::max<SampleIndex>(1, (last - first) / 4);
  SmallValues falls_hz;
  for (SampleIndex index = first; index + lag <= last; ++index) {
    const double fall_hz = get_point(index).deviation_hz - get_point(index + lag).deviation_hz;
    if (!std::isnan(fall_hz)) {
      falls_hz.push_back(fall_hz);
    }
  }
  if (falls_hz.empty() || 2 * std::ssize(falls_hz) <= last - first - lag) {
    return std::nullopt;
  }
  return select_middle({falls_hz.data(), falls_hz.size()}) / to_seconds(lag * sample_period);
}

int count_baseline_samples(const Trace& trace, SampleIndex onset, int jump_count) {
  int count = 0;
  while (count < long_baseline_count && trace.get_point(onset - count - 1).is_valid()) {
    if (trace.get_point(onset - ++count).is_jump) {
      return std::max(0, count - jump_count);
    }
  }
  return count;
}

}  // namespace zomara

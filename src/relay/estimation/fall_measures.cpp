#include "relay/estimation/fall_measures.hpp"

#include <numbers>

namespace zomara {

double measure_level_hz(const Trace& trace, SampleIndex last, int jump_count) {
  const int count = 2 * jump_count + 1;
  std::vector<double> values;
  values.reserve(count);
  for (int age = 0; age < ShedSchedule::max_fault_count + count; ++age) {
    if (const TracePoint& point = trace.get_point(last - age); point.is_valid()) {
      values.push_back(point.deviation_hz);
    }
    if (std::ssize(values) == count) {
      return select_middle(values);
    }
  }
  return std::nan("");
}

double measure_fall_hz(const Trace& trace, SampleIndex last, int jump_count) {
  return measure_level_hz(trace, last - signature_length, jump_count) -
         measure_level_hz(trace, last, jump_count);
}

double measure_swing_hz(const Trace& trace, SampleIndex last, int jump_count) {
  double swing_hz = 0;
  for (int age = 0; age <= swing_period_count - signature_length; age += jump_count) {
    swing_hz = std::fmax(swing_hz, std::abs(measure_fall_hz(trace, last - age, jump_count)));
  }
  return swing_hz;
}

double measure_floor_hz(const Trace& trace, SampleIndex last, int jump_count) {
  double floor_hz = std::nan("");
  for (int age = 0; age <= swing_period_count; age += jump_count) {
    floor_hz = std::fmin(floor_hz, measure_level_hz(trace, last - age, jump_count));
  }
  return floor_hz;
}

double measure_trough_hz(const Trace& trace, SampleIndex first, int jump_count) {
  constexpr int count = swing_period_count / 2;
  double trough_hz = std::nan("");
  for (; first + count <= trace.get_newest_index(); first += jump_count) {
    std::vector<double> values;
    for (SampleIndex index = first; index <= first + count; ++index) {
      const TracePoint& point = trace.get_point(index);
      values.push_back(point.is_valid() ? point.deviation_hz : std::numeric_limits<float>::max());
    }
    trough_hz = std::fmin(trough_hz, select_middle(values));
  }
  return trough_hz;
}

double measure_imbalance_mw(const Trace& trace, const SwingModel& model, SampleIndex first,
                            SampleIndex last, int jump_count) {
  const std::vector<float> responses_mw = model.replay_governors(trace);
  // A level is `jump_count` samples old.
  const SampleIndex oldest = trace.get_oldest_index() + jump_count;
  double sum_mw = 0;
  double total_weight = 0;
  double previous_hz = std::nan("");
  for (SampleIndex index = std::max(first, oldest); index <= last; ++index) {
    const double level_hz = measure_level_hz(trace, index, jump_count);
    const double fall_hz = std::exchange(previous_hz, level_hz) - level_hz;
    if (!std::isnan(fall_hz)) {
      const double weight =
          std::pow(std::sin(std::numbers::pi * static_cast<double>(index - first) /
                            static_cast<double>(last - first + 1)),
                   2);
      sum_mw += weight * (model.get_inertia(index) * fall_hz / to_seconds(sample_period) +
                          responses_mw[index - oldest] -
                          model.get_load_mw() * level_hz / model.get_nominal_hz());
      total_weight += weight;
    }
  }
  return total_weight > 0 ? sum_mw / total_weight : 0;
}

double measure_pulse_hz(const Trace& trace, SampleIndex index, int jump_count) {
  const auto get_change_hz = [&](int offset) {
    return trace.get_point(index).deviation_hz - trace.get_point(index + offset).deviation_hz;
  };
  const double before_hz = get_change_hz(1 - jump_count);
  const double after_hz = get_change_hz(jump_count - 1);
  return before_hz * after_hz > 0
             ? std::copysign(std::min(std::abs(before_hz), std::abs(after_hz)), before_hz)
             : 0;
}

VoltageDip find_voltage_dip(const Trace& trace, SampleIndex first, int jump_count,
                            std::optional<SampleIndex> last) {
  std::vector<SampleIndex> indexes;
  for (SampleIndex index = first; index <= last.value_or(trace.get_newest_index()); ++index) {
    if (trace.get_point(index).is_valid()) {
      indexes.push_back(index);
    }
  }
  const auto get_step_pu = [&](std::size_t position) {
    return trace.get_point(indexes[position]).voltage_pu -
           trace.get_point(indexes[position - jump_count]).voltage_pu;
  };
  VoltageDip dip;
  double best_product = 0;
  for (std::size_t down = jump_count; down < indexes.size(); ++down) {
    const double fall_pu = -get_step_pu(down);
    for (std::size_t up = down + 1; fall_pu > 0 && up < indexes.size() &&
                                    indexes[up] - indexes[down] <= ShedSchedule::max_fault_count;
         ++up) {
      const double rise_pu = get_step_pu(up);
      if (fall_pu * rise_pu > best_product) {
        best_product = fall_pu * rise_pu;
        // A fault that blocked the samples began before them.
        dip = {std::min(indexes[down], indexes[down - jump_count] + 2 * jump_count - 1),
               indexes[up], std::min(fall_pu, rise_pu)};
      }
    }
  }
  return dip;
}

}  // namespace zomara

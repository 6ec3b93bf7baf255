// Reduces a DYR file's governor to the plant's droop and two lags, by fitting its step response.

#include <cmath>
#include <span>

#include <Eigen/Core>

#include "ops/import/psse_model.hpp"

namespace zomara {
namespace {

/// The promises end 10 s after a loss.
constexpr double step_s = 0.02;
constexpr Eigen::Index step_count = 500;

// The fit tries lags from 0.02 to 100 s, in steps of 13%.
constexpr double min_lag_s = 0.02;
constexpr double lag_ratio = 1.13;
constexpr int lag_count = 70;

/// The weight of an error decays with this time constant, about the time of a nadir.
constexpr double weight_time_s = 2;

using Response = Eigen::ArrayXd;

/// Applies (1 + s `lead_s`) / (1 + s `lag_s`). PSS/E bypasses a block whose lag is 0.
Response apply_lag(const Response& input, double lag_s, double lead_s = 0) {
  if (lag_s <= 0) {
    return input;
  }
  Response lagged(step_count);
  const double share = -std::expm1(-step_s / lag_s);
  double state = 0;
  for (Eigen::Index index = 0; index < step_count; ++index) {
    lagged[index] = state + share / 2 * (input[index] - state);
    state += share * (input[index] - state);
  }
  return lagged + lead_s / lag_s * (input - lagged);
}

struct GovernorResponse {
  Response response;  ///< To a step of speed, as a share of its final value.
  double gain_pu = 0;
  double max_pu = 0;
};

/// The shaft sums a share of each stage of the turbine.
Response sum_turbine_stages(Response flow, std::span<const std::pair<double, double>> stages) {
  Response power = Response::Zero(step_count);
  double total_share = 0;
  for (const auto& [lag_s, share] : stages) {
    flow = apply_lag(flow, lag_s);
    power += share * flow;
    total_share += share;
  }
  return power / total_share;
}

GovernorResponse simulate_governor(const DynamicModel& model, const CaseGenerator& generator) {
  const auto get = [&model](std::string_view name) { return model.get_parameter(name); };
  const Response step = Response::Ones(step_count);
  const double droop_pu = get("R");
  if (model.name == "TGOV1") {
    return {apply_lag(apply_lag(step, get("T1")), get("T3"), get("T2")), 1 / droop_pu, get("VMAX")};
  }
  if (model.name == "GAST") {
    return {apply_lag(apply_lag(step, get("T1")), get("T2")), 1 / droop_pu,
            std::min(get("VMAX"), get("AT"))};
  }
  if (model.name == "IEEEG1" || model.name == "IEESGO") {
    const Response valve = apply_lag(apply_lag(step, get("T1"), get("T2")), get("T3"));
    const std::vector<std::pair<double, double>> stages =
        model.name == "IEEEG1" ? std::vector{std::pair(get("T4"), get("K1") + get("K2")),
                                             std::pair(get("T5"), get("K3") + get("K4")),
                                             std::pair(get("T6"), get("K5") + get("K6")),
                                             std::pair(get("T7"), get("K7") + get("K8"))}
                               : std::vector{std::pair(get("T4"), 1 - get("K2")),
                                             std::pair(get("T5"), get("K2") * (1 - get("K3"))),
                                             std::pair(get("T6"), get("K2") * get("K3"))};
    return {sum_turbine_stages(valve, stages), get("K"), get("VMAX")};
  }
  if (model.name == "HYGOV") {
    // Closing the loop of the permanent droop turns the temporary droop into a lead and a lag.
    const Response gate = apply_lag(
        apply_lag(step, get("TR") * (1 + get("RT") / droop_pu), get("TR")), get("TG") + get("TF"));
    const double flow_pu = generator.output_mw / generator.base_mva / get("AT") + get("QNL");
    return {apply_lag(gate, get("TW") * flow_pu / 2, -get("TW") * (flow_pu - get("QNL"))),
            get("AT") / droop_pu, get("AT") * (get("VMAX") - get("QNL"))};
  }
  if (model.name == "GGOV1") {
    const double base_ratio = get("TRATE") > 0 ? get("TRATE") / generator.base_mva : 1;
    // RSELECT 1 feeds back the electrical power, and the others the valve's position.
    const double feedback_gain = get("RSELECT") == 1 ? get("KTURB") : 1;
    const double integral_gain = std::max(get("KI"), 1e-3);
    const double lead_s = get("KP") / integral_gain;
    const Response valve =
        apply_lag(step, lead_s + 1 / (integral_gain * droop_pu * feedback_gain), lead_s);
    return {apply_lag(apply_lag(valve, get("TACT") + get("TENG")), get("TB"), get("TC")),
            base_ratio * get("KTURB") / (feedback_gain * droop_pu),
            base_ratio * std::min(get("KTURB") * (get("VMAX") - get("WFNL")), get("LDREF"))};
  }
  // DEGOV1 has an integrating actuator inside the loop of its droop.
  const Response rack = apply_lag(step, get("T4") + 1 / (get("KA") * droop_pu), get("T4"));
  return {apply_lag(rack, get("TD") + get("T5") + get("T6")), 1 / droop_pu, get("VMAX")};
}

/// Fits the gain too, because two lags cannot give both a turbine's fast and slow parts. Returns
/// the weighted root mean square of the error, as a share of that of `response`.
double fit_lags(const Response& response, CaseGovernor& governor) {
  const Response weights =
      Response::LinSpaced(step_count, 0, -step_count * step_s / weight_time_s).exp();
  double min_error = std::numeric_limits<double>::infinity();
  const double max_gain_pu = governor.gain_pu;
  for (int servo_index = 0; servo_index < lag_count; ++servo_index) {
    const double servo_time_s = min_lag_s * std::pow(lag_ratio, servo_index);
    const Response servo = apply_lag(Response::Ones(step_count), servo_time_s);
    for (int index = servo_index; index < lag_count; ++index) {
      const double turbine_time_s = min_lag_s * std::pow(lag_ratio, index);
      const Response shape = apply_lag(servo, turbine_time_s);
      const double gain_pu = std::clamp(
          (weights * shape * response).sum() / (weights * shape.square()).sum(), 0.0, max_gain_pu);
      const double error = (weights * (gain_pu * shape - response).square()).sum();
      if (error < min_error) {
        min_error = error;
        governor = {gain_pu, governor.max_pu, servo_time_s, turbine_time_s};
      }
    }
  }
  return std::sqrt(min_error / (weights * response.square()).sum());
}

}  // namespace

CaseGovernor make_damping_governor(double damping_pu) {
  return {.gain_pu = damping_pu, .servo_time_s = min_lag_s, .turbine_time_s = min_lag_s};
}

CaseGovernor convert_governor(const DynamicModel& model, const CaseGenerator& generator,
                              ImportNotes& notes) {
  if (!model.is_converted()) {
    notes.add_note(fmt::format("{} is not converted, so the governor is typical", model.name),
                   generator.name);
    return {.has_unknown_model = true};
  }
  if (model.get_parameter("R", 1) <= 0) {
    notes.add_note("An isochronous governor, with no droop, is replaced by a typical one",
                   generator.name);
    return {.has_unknown_model = true};
  }
  const GovernorResponse result = simulate_governor(model, generator);
  if (!std::isfinite(result.response.sum() + result.gain_pu) || result.gain_pu < 0) {
    model.record.throw_error(fmt::format("a gain of {} is 0 or negative", model.name));
  }
  const double damping_pu = std::max(generator.dynamics->damping_pu, 0.0);
  CaseGovernor governor{result.gain_pu + damping_pu, result.max_pu};
  if (governor.gain_pu > 0) {
    const double error = fit_lags(result.gain_pu * result.response + damping_pu, governor);
    notes.add_note(
        fmt::format("{} is fitted by a droop and two lags with no rate limit, with this error of "
                    "its step response",
                    model.name),
        fmt::format("{} {:.0f}%", generator.name, 100 * error));
  }
  return governor;
}

}  // namespace zomara

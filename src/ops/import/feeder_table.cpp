#include <array>
#include <cmath>
#include <numbers>
#include <numeric>

#include "common/core/grid.hpp"
#include "common/input/grid_files.hpp"
#include "ops/import/grid_tables.hpp"

namespace zomara {
namespace {

struct Tariff {
  std::string_view name;
  double percent = 0;
  double continuity_price = 0;
  double customers_per_mw = 0;
  bool is_sheddable = true;
};

/// The mix of the built-in grid.
constexpr std::array<Tariff, 6> tariffs = {{{"interruptible", 11, 0, 4},
                                            {"residential_basic", 29, 2, 215},
                                            {"residential_plus", 21, 6, 195},
                                            {"commercial", 21, 18, 70},
                                            {"industrial", 13, 45, 5},
                                            {"critical", 5, 200, 25, false}}};

/// An additive recurrence with an irrational `step` covers 0 to 1 evenly over any run of indexes.
double get_sequence_value(std::size_t index, double step) { return std::fmod(index * step, 1); }

const Tariff& select_tariff(std::size_t feeder_index) {
  double percent = 100 * get_sequence_value(feeder_index, std::numbers::phi);
  for (const Tariff& tariff : tariffs) {
    percent -= tariff.percent;
    if (percent < 0) {
      return tariff;
    }
  }
  return tariffs.back();
}

}  // namespace

std::string format_feeders(const PowerFlowCase& source, double feeder_mw, ImportNotes& notes) {
  notes.add_note(fmt::format("Each bus's load is split into feeders of about {} MW", feeder_mw));
  for (const Tariff& tariff : tariffs) {
    notes.add_note("Tariffs, prices and customer counts are synthetic",
                   fmt::format("{}% {}", tariff.percent, tariff.name));
  }
  std::string text = "feeder,substation,peak_mw,customers,tariff,continuity_price,sheddable\n";
  std::size_t first_index = 0;
  for (const CaseBus& bus : source.buses) {
    const std::string name = bus.get_name();
    if (bus.load_mw < 0) {
      notes.add_note("Negative loads are exporting feeders that are not sheddable", name);
    }
    const double count = std::ceil(std::abs(bus.load_mw) / feeder_mw);
    if (count > max_feeders_per_substation) {
      notes.add_note(fmt::format("Feeders are larger where a substation reaches its limit of {}",
                                 max_feeders_per_substation),
                     name);
    }
    std::vector<double> weights;
    while (weights.size() < std::min<double>(count, max_feeders_per_substation)) {
      weights.push_back(1 + get_sequence_value(first_index + weights.size(), std::numbers::sqrt2));
    }
    const double weight_sum = std::reduce(weights.begin(), weights.end());
    if (!weights.empty() &&
        std::abs(bus.load_mw) * std::ranges::max(weights) / weight_sum > max_feeder_mw) {
      std::ranges::fill(weights, weight_sum / weights.size());
    }
    for (std::size_t index = 0; index < weights.size(); ++index) {
      const Tariff& tariff = select_tariff(first_index + index);
      const double peak_mw = bus.load_mw * weights[index] / weight_sum;
      text += fmt::format("{0}-{1},{0},{2:.4f},{3:.0f},{4},{5},{6}\n", name, index + 1, peak_mw,
                          std::ceil(std::abs(peak_mw) * tariff.customers_per_mw), tariff.name,
                          tariff.continuity_price, tariff.is_sheddable && peak_mw > 0);
    }
    first_index += weights.size();
  }
  return text;
}

}  // namespace zomara

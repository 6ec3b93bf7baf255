#include "relay/local/loss_prior.hpp"

namespace zomara {
namespace {

// Of all jumps, this share is a loss. The others multiply the probabilities of the model's sources,
// which makes short circuits and line switching about as common as losses, or more.
constexpr double loss_share = 0.02;
constexpr double fault_ratio = 8;
constexpr double line_opening_ratio = 1;
constexpr double line_closing_ratio = 0.5;

/// Within sizes of this ratio a response is nearly linear. A track's prior spans one such range.
constexpr double range_ratio = 1.7;

// The ranges of a loss cover these shares of the load.
constexpr double min_loss_share = 0.025;
constexpr double max_loss_share = 0.25;

/// The share of losses with no unit that take all unmetered generation, as of one solar plant.
constexpr double single_plant_share = 0.5;

/// The weight of a loss beyond the unmetered generation, as behind the feeders' meters.
constexpr double hidden_loss_weight = 0.02;

// Line losses hide this share of the load, and this share of a source that is far from it.
constexpr double line_loss_sigma_share = 0.01;
constexpr double remote_loss_sigma_share = 0.05;

/// A loss and shed of a tenth of the load change a response about as much as the plant's ranges do.
constexpr double spread_per_shed_share = 10;

/// A change of inertia predicts that of one bus's response to this share of the change.
constexpr double gain_error_share = 0.5;

// A region's response lacks a unit's Mvar and inertia, so it has these errors for a unit's trip.
constexpr double substitute_gain_sigma = 0.15;
constexpr double substitute_spread = 2;

PowerEstimate make_size_range(double mw) { return {mw, (range_ratio - 1) * std::abs(mw) / 3}; }

/// The middles of the ranges of a loss of at most `max_mw`.
std::vector<double> list_loss_sizes_mw(const LossPrior& prior, double max_mw) {
  std::vector<double> sizes_mw;
  for (double mw = max_mw; mw > min_loss_share * prior.load_mw && mw > 0; mw /= range_ratio) {
    sizes_mw.push_back(mw);
  }
  return sizes_mw;
}

/// The simulated inertia over the present one, both without `tripped_unit`.
double compute_inertia_ratio(const LossPrior& prior, std::optional<std::uint32_t> tripped_unit) {
  double simulated_mw_s = 0;
  double remaining_mw_s = 0;
  for (std::uint32_t index = 0; const wire::ModelUnit& unit : prior.model->grid.units()) {
    if (tripped_unit != index) {
      simulated_mw_s += unit.is_online() ? unit.kinetic_energy_mw_s() : 0;
      remaining_mw_s += prior.units.get_states()[index].is_online ? unit.kinetic_energy_mw_s() : 0;
    }
    ++index;
  }
  return remaining_mw_s > 0 ? simulated_mw_s / remaining_mw_s : 1;
}

/// The source of the model's response `index`, with no size. `weight` multiplies its probability.
EventSource make_source(const LossPrior& prior, int index, std::optional<std::uint32_t> unit,
                        double weight) {
  const wire::Hypothesis& hypothesis = prior.model->grid.incident_sources(index);
  const double gain = compute_inertia_ratio(prior, unit);
  const bool is_substitute = unit && !hypothesis.has_unit();
  return {&hypothesis,
          &prior.model->get_response(index),
          unit,
          {},
          static_cast<float>(gain),
          static_cast<float>(
              std::hypot(gain_error_share * (gain - 1), is_substitute ? substitute_gain_sigma : 0)),
          static_cast<float>((is_substitute ? substitute_spread : 1) +
                             spread_per_shed_share * prior.shed_mw / prior.load_mw),
          std::log(loss_share * weight * hypothesis.probability())};
}

void add_size(EventSource source, const PowerEstimate& size, double weight,
              std::vector<EventSource>& sources) {
  source.size = size;
  source.log_prior += std::log(weight);
  sources.push_back(source);
}

/// Adds the trip of `source.unit` at its telemetry, or at any size if it has just started.
void add_unit_sizes(const LossPrior& prior, const EventSource& source, std::uint32_t unit,
                    GridTime time, std::vector<EventSource>& sources) {
  if (const std::optional<PowerEstimate> output = prior.units.predict_output(unit, time)) {
    if (output->mean_mw > (source.hypothesis->has_unit() ? 0 : min_loss_share * prior.load_mw)) {
      add_size(source, *output, 1, sources);
    }
  } else if (prior.units.get_states()[unit].is_online) {
    const double max_mw = prior.model->grid.units(unit).max_mw();
    for (const double mw : list_loss_sizes_mw(prior, max_mw / std::sqrt(range_ratio))) {
      add_size(source, make_size_range(mw), std::log(range_ratio) * mw / max_mw, sources);
    }
  }
}

/// The online units that have no response: they have started since the training, or are small.
std::vector<std::uint32_t> list_unmodelled_units(const LossPrior& prior) {
  const wire::GridModel& grid = prior.model->grid;
  std::vector<std::uint32_t> units(grid.tabled_units().begin(), grid.tabled_units().end());
  std::erase_if(units, [&](std::uint32_t unit) {
    return !prior.units.get_states()[unit].is_online ||
           std::ranges::any_of(grid.incident_sources(), [unit](const wire::Hypothesis& source) {
             return source.has_unit() && source.unit() == unit;
           });
  });
  return units;
}

/// How far `size` exceeds the unmetered generation.
PowerEstimate compute_excess(const LossPrior& prior, const PowerEstimate& size) {
  return {size.mean_mw - prior.unmetered_mw,
          std::hypot(size.sigma_mw, line_loss_sigma_share * prior.load_mw,
                     remote_loss_sigma_share * size.mean_mw)};
}

/// The weights of the loss of a part of the unmetered generation, and of all of it.
std::array<double, 2> compute_size_weights(const LossPrior& prior, const PowerEstimate& excess) {
  return {(1 - single_plant_share) * compute_probability_below(excess, 0),
          single_plant_share * get_size_range_mw(prior) * compute_density_per_mw(excess, 0)};
}

}  // namespace

std::vector<EventSource> list_event_sources(const LossPrior& prior, GridTime time) {
  const wire::GridModel& grid = prior.model->grid;
  const std::vector<std::uint32_t> unmodelled_units = list_unmodelled_units(prior);
  std::vector<EventSource> sources;
  for (int index = 0; index < grid.incident_sources_size(); ++index) {
    const wire::Hypothesis& hypothesis = grid.incident_sources(index);
    if (hypothesis.has_unit()) {
      add_unit_sizes(prior, make_source(prior, index, hypothesis.unit(), 1), hypothesis.unit(),
                     time, sources);
      continue;
    }
    const EventSource source = make_source(prior, index, std::nullopt, 1);
    if (hypothesis.has_opened_line()) {
      add_size(source, make_size_range(hypothesis.mean_mw()), line_opening_ratio, sources);
      add_size(source, make_size_range(-hypothesis.mean_mw()), line_closing_ratio, sources);
    } else if (hypothesis.is_short_circuit()) {
      for (int power = -2; power <= 2; ++power) {
        add_size(source, make_size_range(hypothesis.mean_mw() * std::pow(range_ratio, power)),
                 fault_ratio / 5, sources);
      }
    } else {
      for (const double mw : list_loss_sizes_mw(prior, max_loss_share * prior.load_mw)) {
        add_size(source, make_size_range(mw), std::log(range_ratio) * mw / get_size_range_mw(prior),
                 sources);
      }
      // The unit may be in any region, and trips are about twice as common as the other losses.
      for (const std::uint32_t unit : unmodelled_units) {
        add_unit_sizes(prior, make_source(prior, index, unit, 2.0 / grid.tabled_units_size()), unit,
                       time, sources);
      }
    }
  }
  return sources;
}

double get_size_range_mw(const LossPrior& prior) {
  return std::max(prior.unmetered_mw, 6 * line_loss_sigma_share * prior.load_mw);
}

std::vector<LossExplanation> weigh_sizes(const LossPrior& prior, LossExplanation loss) {
  if (!(loss.size.mean_mw > ShedSchedule::min_loss_mw)) {
    return {};
  }
  loss.probability = 1;
  if (loss.unit) {
    return {loss};
  }
  const PowerEstimate excess = compute_excess(prior, loss.size);
  const auto [part_weight, plant_weight] = compute_size_weights(prior, excess);
  LossExplanation hidden = loss;
  hidden.probability = hidden_loss_weight;
  hidden.is_hidden = true;
  LossExplanation plant = loss;
  plant.probability = plant_weight;
  const double gain = std::pow(loss.size.sigma_mw / excess.sigma_mw, 2);
  plant.size = {loss.size.mean_mw - gain * excess.mean_mw,
                loss.size.sigma_mw * std::sqrt(1 - gain)};
  loss.probability = part_weight;
  return {loss, plant, hidden};
}

double compute_log_size_weight(const LossPrior& prior, const EventSource& source,
                               const PowerEstimate& size) {
  if (source.unit || !is_loss(*source.hypothesis)) {
    return 0;
  }
  const auto [part_weight, plant_weight] = compute_size_weights(prior, compute_excess(prior, size));
  return std::log(part_weight + plant_weight + hidden_loss_weight);
}

}  // namespace zomara

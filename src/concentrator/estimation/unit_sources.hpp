#pragma once

#include <array>
#include <deque>
#include <limits>

#include "concentrator/estimation/balance_sample.hpp"

namespace zomara {

using BalanceHistory = std::deque<BalanceSample>;

/// A unit's electrical output, from the better of its two sources.
struct UnitOutput {
  enum class Source : std::uint8_t { none, meter, model, bus_frequency };

  Source source = Source::none;
  std::complex<double> mva;
};

/// How far the meter of `unit` reads above a model that keeps its setpoint of `before`, as a mean
/// from sample `first_index` on. It is NaN if one of those has no reading.
double measure_meter_offset_mw(const BalanceHistory& history, std::size_t unit,
                               const BalanceSample& before, SampleIndex first_index);

/// How much of such an offset a swing, a fault or a sag can explain.
double estimate_model_error_mw(const BalanceSample& sample, const Grid& grid, std::size_t unit);

/// Knows which units run, and which meters can be believed. A later finding applies to the earlier
/// samples too.
class UnitSources {
 public:
  explicit UnitSources(std::size_t unit_count) : units_(unit_count) {}

  /// Completes the units of the newest sample of `history`, and checks their meters.
  void add_sample(BalanceHistory& history, const Grid& grid, bool is_upset);

  /// The models after sample `index` have been replaced. The errors of unmetered units are now
  /// these shares of their swings and ratings.
  void revise_errors(BalanceHistory& history, SampleIndex index, const Grid& grid,
                     double swing_share, double rating_share);

  /// Starts the units that `states` shows online, and checks each meter against its output.
  void apply_telemetry(const UnitStates& states, BalanceHistory& history, const Grid& grid);

  void copy_unit(const UnitSources& other, std::size_t unit) {
    units_[unit] = other.units_[unit];
    ++revision_;
  }

  /// No value undoes a trip.
  void set_trip(std::size_t unit, std::optional<SampleIndex> index);

  /// The model of a tripped unit lacked `error` of its output. `set_trip` resets it.
  void set_output_error(std::size_t unit, PowerEstimate error) {
    units_[unit].output_error = error;
  }
  /// Of the units that tripped at `trip_index`.
  double sum_output_sigmas_mw(SampleIndex trip_index) const;
  double get_output_sigma_mw(std::size_t unit) const { return units_[unit].output_error.sigma_mw; }

  /// The meter's readings from `index` on are ignored, until telemetry agrees with them.
  void reject_meter(std::size_t unit, SampleIndex index, BalanceHistory& history);

  bool is_online(std::size_t unit, SampleIndex index) const {
    return index >= units_[unit].start_index && index < units_[unit].trip_index;
  }
  SampleIndex get_trip_index(std::size_t unit) const { return units_[unit].trip_index; }
  bool is_metered(const BalanceSample& sample, std::size_t unit) const;

  /// Whether its meter, unless rejected, shows the unit online. That needs no voltage, as MW do.
  std::optional<bool> get_status(const BalanceSample& sample, std::size_t unit) const;

  bool may_infer_trip(const BalanceSample& sample, std::size_t unit) const {
    return !is_metered(sample, unit) && get_status(sample, unit) != true;
  }
  /// Whether a unit that is online has no believable meter.
  bool has_models(const BalanceSample& sample) const;
  UnitOutput get_output(const BalanceSample& sample, std::size_t unit) const;

  /// It changes with every finding about earlier samples.
  std::uint64_t get_revision() const { return revision_; }

  /// What `get_output` and `is_online` use, beside the history.
  struct Assumptions {
    struct Entry {
      std::size_t unit = 0;
      std::array<SampleIndex, 4> indexes{};
      double error_mw = 0;

      bool operator==(const Entry&) const = default;
    };

    std::uint64_t history_revision = 0;  ///< As `get_revision`, but no trip changes it.
    std::vector<Entry> entries;          ///< Omits each unit that has simply always run.

    bool operator==(const Assumptions&) const = default;
  };

  Assumptions get_assumptions() const;

 private:
  static constexpr SampleIndex never = std::numeric_limits<SampleIndex>::max();

  struct Record {
    SampleIndex start_index = never;
    SampleIndex trip_index = never;
    SampleIndex first_rejected_index = never;
    SampleIndex last_rejected_index = never;
    /// Until then, a commanded offset may be moving the output.
    SampleIndex last_commanded_index = 0;
    /// The newest reported offset, and that after each of the unit's two lags.
    std::array<float, 3> commanded_mw{};
    std::complex<float> offset_mva;
    PowerEstimate output_error;
  };

  void follow_command(BalanceSample& sample, const Unit& data, std::size_t unit, bool is_upset);
  bool is_rejected(std::size_t unit, SampleIndex index) const;
  void check_meter(BalanceHistory& history, const Grid& grid, std::size_t unit);
  void check_start(BalanceHistory& history, const Grid& grid, std::size_t unit);
  void align_model(BalanceHistory& history, const Grid& grid, std::size_t unit);

  std::vector<Record> units_;
  std::uint64_t revision_ = 0;
  std::uint64_t trip_revision_ = 0;  ///< The part of `revision_` that is from `set_trip`.
};

}  // namespace zomara

#pragma once

#include "concentrator/estimation/bus_residuals.hpp"
#include "concentrator/estimation/power_step.hpp"

namespace zomara {

/// Three times the step of a tap changer.
inline constexpr double min_dip_pu = 0.03;

/// By bus: the change of the voltage, and j times that of the angle. A missing sample is replaced
/// by the next.
Eigen::VectorXcd compute_phasor_changes(const BalanceHistory& history, SampleIndex from,
                                        SampleIndex to);

/// How far the phasors' change from sample `before` to the samples from `first` to `last` is from
/// Kirchhoff's law: the standard errors that more buses exceed than any real event affects. It
/// omits the buses of units. Returns nothing if that leaves too few, or a sample is
/// missing.
std::optional<double> measure_network_misfit(const BalanceContext& context, SampleIndex before,
                                             SampleIndex first, SampleIndex last);

/// `residuals.drawn_mva` in MW, without the flows of lines that were already open at sample
/// `before` and that the model has in service. `residuals` are of the samples from `first` on.
/// Their ends draw opposite amounts, each at least that flow.
Eigen::VectorXd remove_open_line_flows(const BalanceContext& context, const BusResiduals& residuals,
                                       SampleIndex before, SampleIndex first);

/// Missing samples lose the angles, but the lines' resistance shows a step of `mw` in the voltages
/// too. Returns the bus whose lost source best explains their change from sample `before` to the
/// newest, if it explains much of it.
std::optional<std::size_t> locate_by_voltages(const BalanceContext& context, SampleIndex before,
                                              double mw);

/// `step` is the loss of `mw` at `bus`, and other sources give `other_mw`. Returns how much of
/// that loads the lines as if it were at `bus`, which the change of their Mvar losses shows.
double estimate_site_mw(const BalanceContext& context, const PowerStep& step, Eigen::Index bus,
                        double mw, double other_mw);

/// A source drives flows away from its bus, so its loss lowers the lines' Mvar losses where a fault
/// or a load would raise them. Returns what those show of `step` at `bus`.
SourceEvidence test_source_flows(const BalanceContext& context, const PowerStep& step,
                                 Eigen::Index bus);

/// How much the speed of the modelled rotors has risen over the frequency of their buses since
/// sample `before`, as a mean that is weighted by inertia.
double measure_slip_hz(const BalanceContext& context, SampleIndex before);

}  // namespace zomara

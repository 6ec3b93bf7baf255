#pragma once

#include "concentrator/estimation/bus_residuals.hpp"

// These divide the buses of a grid into two sides. They return each bus's side, 0 or 1, or nothing.
namespace zomara {

using Sides = std::vector<std::uint8_t>;

/// Whether each side has a synchronous machine that runs.
std::array<bool, 2> find_machines(const BalanceContext& context, const Sides& sides);

/// Joins the buses along `lines`, in their order, until two groups with machines remain.
Sides group_by_machines(const BalanceContext& context, std::span<const Line* const> lines);

/// Side 0 is the connected part of `closed_lines` that has the first machine.
Sides group_by_connection(const BalanceContext& context, std::span<const Line* const> closed_lines);

/// A bus with no reading may be on either side of an open line, and only its power shows which.
/// `reference` is a sample from before the disturbance.
void assign_unmeasured_buses(const BalanceContext& context, const BalanceSample& reference,
                             const std::vector<bool>& is_measured, Sides& sides);

}  // namespace zomara

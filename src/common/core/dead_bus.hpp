#pragma once

namespace zomara {

/// A bus below this voltage is dead. It is the usual setting of a synchronism check's dead-bus
/// element: above induced voltages, and below any voltage at which a grid still supplies load.
inline constexpr double dead_bus_voltage_pu = 0.2;

}  // namespace zomara

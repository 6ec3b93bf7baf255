"""Finds the load scale and the Mvar schedule, which the power flow of ANDES takes as given."""

import numpy as np
from scipy.optimize import least_squares

from parameters import BASE_MVA, Parameters, Row


def compute_scheduled_mvar_pu(voltage_pu: np.ndarray) -> np.ndarray:
    """Returns a unit's Mvar in per unit of its rating."""
    return np.clip((1.05 - voltage_pu) / 0.15, -0.3, 0.4)


def compute_motor_admittance(motor: Row, slip: np.ndarray) -> np.ndarray:
    rotor = motor["rr1"] / slip + 1j * motor["xr1"]
    return 1 / (motor["rs"] + 1j * motor["xs"] + 1 / (1 / rotor + 1 / (1j * motor["xm"])))


def build_admittance_matrix(parameters: Parameters) -> np.ndarray:
    matrix = np.zeros((parameters.bus_count, parameters.bus_count), complex)
    for line in parameters.lines:
        ends = [line["bus1"], line["bus2"]]
        series = 1 / complex(line["r"], line["x"])
        matrix[ends, ends] += series + 0.5j * line["b"]
        matrix[ends, ends[::-1]] -= series
    return matrix


class SteadyState:
    """Powers are in per unit of BASE_MVA."""

    def __init__(self, parameters: Parameters, start: Row) -> None:
        loads = parameters.loads
        count = parameters.bus_count
        unit_buses = [unit["bus"] for unit in start["units"]]
        output = np.array([unit["output_mw"] for unit in start["units"]], float) / BASE_MVA
        rating = np.isfinite(output) * [unit["rating_mva"] / BASE_MVA for unit in start["units"]]
        output = np.nan_to_num(output)
        demand = np.array(start["load_mw"]) / BASE_MVA
        demand_mvar = np.maximum(demand, 0) * loads.mvar_per_mw
        supply = np.bincount(unit_buses, output, count) + np.array(start["injection_mw"]) / BASE_MVA
        bus_rating = np.bincount(unit_buses, rating, count)
        admittance = build_admittance_matrix(parameters)

        def compute_mismatch(unknowns: np.ndarray) -> np.ndarray:
            # Bus 0 is the reference, so the load scale replaces its angle.
            magnitude = unknowns[:count]
            self.load_scale = float(unknowns[count])
            self.angle = np.append(0, unknowns[count + 1:])
            self.voltage = magnitude * np.exp(1j * self.angle)
            self.capacitor_mvar = self.load_scale * demand_mvar * loads.capacitor_share
            self.capacitor_mvar += 20 * np.maximum(0.98 - magnitude, 0)
            mvar = bus_rating * compute_scheduled_mvar_pu(magnitude) + self.capacitor_mvar
            mismatch = supply + 1j * mvar - self.load_scale * (demand + 1j * demand_mvar)
            return (mismatch - self.voltage * np.conj(admittance @ self.voltage)).view(float)

        guess = np.concatenate([np.ones(count), [supply.sum() / demand.sum()], np.zeros(count - 1)])
        solution = least_squares(compute_mismatch, guess, method="lm", xtol=1e-13)
        if np.abs(compute_mismatch(solution.x)).max() > 1e-7:
            raise RuntimeError("the power flow does not converge")
        self.unit_power = output + 1j * rating * compute_scheduled_mvar_pu(
            np.abs(self.voltage[unit_buses])
        )

        # Power is nearly proportional to slip below the breakdown torque.
        self.motor_slip = np.full(count, 0.01)
        for _ in range(30):
            self.motor_admittance = compute_motor_admittance(loads.motor, self.motor_slip)
            self.motor_slip *= loads.motor_load_factor / self.motor_admittance.real

"""Chooses the true parameters of a grid from the nameplate values of a `start` request."""

from dataclasses import dataclass
from typing import Any

import numpy as np

Row = dict[str, Any]

BASE_MVA = 100.0
INVERTER_TYPES = ("solar", "wind", "battery")

# For the optional columns of units.csv, which a request may omit.
UNIT_DEFAULTS = {
    "droop_pu": 0.05, "servo_time_s": 0.05, "turbine_time_s": 0.1, "primary_response_mw": 0,
    "xd_pu": 1.8, "xq_pu": 1.7, "xd_transient_pu": 0.3, "xq_transient_pu": 0.55,
    "x_subtransient_pu": 0.25, "x_leakage_pu": 0.2, "x_transformer_pu": 0.15,
    "td0_transient_s": 8, "tq0_transient_s": 0.4,
    "td0_subtransient_s": 0.03, "tq0_subtransient_s": 0.05,
    "exciter_lead_s": 1, "exciter_lag_s": 10, "exciter_time_s": 0.05,
    "field_min_pu": 0, "field_max_pu": 5,
}
SALIENT_POLE_DEFAULTS = {
    "xd_pu": 1.05, "xq_pu": 0.7, "xd_transient_pu": 0.35, "xq_transient_pu": 0.7,
    "x_leakage_pu": 0.15, "td0_transient_s": 5,
}


def add_defaults(unit: Row) -> Row:
    has_salient_poles = unit["type"] in ("hydro", "diesel")
    return UNIT_DEFAULTS | (SALIENT_POLE_DEFAULTS if has_salient_poles else {}) | unit


@dataclass
class Machine:
    """The arguments of ANDES models, in per unit of the machine's rating."""

    unit_index: int
    transformer_pu: float
    generator: Row  # GENROU
    exciter_model: str
    exciter: Row
    governor: Row  # IEESGO, whose K1 is on BASE_MVA.


@dataclass
class Loads:
    """Arrays by bus."""

    mvar_per_mw: np.ndarray
    capacitor_share: np.ndarray
    motor_share: np.ndarray
    motor: Row  # Motor3
    motor_load_factor: np.ndarray
    impedance_share: np.ndarray  # Of the static MW, as is the next. The rest is constant current.
    power_share: np.ndarray
    frequency_factor: np.ndarray


class Parameters:
    """With `matches_plant`, the models and typical values of the built-in plant, and no draws."""

    def __init__(self, start: Row, matches_plant: bool) -> None:
        self.matches_plant = matches_plant
        self.random = np.random.default_rng(start["seed"])
        self.nominal_hz: float = start["nominal_hz"]
        self.units = [add_defaults(unit) for unit in start["units"]]
        self.bus_count = len(start["load_mw"])
        self.lines = self.draw_lines(start["lines"])
        self.loads = self.draw_loads(start.get("buses", [{}] * self.bus_count))
        self.deadband_hz = self.draw_values(0.015, 0.01, 0.036, len(self.units))
        self.machines = [
            Machine(
                index,
                unit["x_transformer_pu"] * self.draw_factor(0.15),
                self.draw_generator(unit),
                *self.draw_exciter(unit),
                self.draw_governor(unit),
            )
            for index, unit in enumerate(self.units)
            if unit["type"] not in INVERTER_TYPES
        ]

    def draw_values(self, typical: float, low: float, high: float, count: int) -> np.ndarray:
        if self.matches_plant:
            return np.full(count, float(typical))
        return self.random.uniform(low, high, count)

    def draw_value(self, typical: float, low: float, high: float) -> float:
        return float(self.draw_values(typical, low, high, 1)[0])

    def draw_factor(self, error: float) -> float:
        return self.draw_value(1, 1 - error, 1 + error)

    def draw_lines(self, lines: list[Row]) -> list[Row]:
        common_factor = self.draw_factor(0.2)
        resistance_ratio = self.draw_value(0.1, 0.05, 0.25)
        rows = []
        for line in lines:
            reactance_pu = line["reactance_pu"] * common_factor * self.draw_factor(0.15)
            rows.append(
                {
                    "bus1": line["from_bus"],
                    "bus2": line["to_bus"],
                    "x": reactance_pu,
                    "r": line.get("resistance_pu", resistance_ratio * reactance_pu),
                    "b": line.get("charging_pu", 0.0125 * line["reactance_pu"]),
                }
            )
        return rows

    def draw_loads(self, buses: list[Row]) -> Loads:
        def draw_by_bus(typical: float, low: float, high: float) -> np.ndarray:
            return self.draw_values(typical, low, high, self.bus_count)

        def get_column(name: str, default: float) -> np.ndarray:
            return np.array([bus.get(name, default) for bus in buses])

        power_factor = get_column("power_factor", self.draw_value(0.95, 0.92, 0.97))
        motor_share = get_column("motor_share", self.draw_value(0.25, 0.05, 0.45))
        return Loads(
            mvar_per_mw=np.tan(np.arccos(power_factor)) * draw_by_bus(1, 0.8, 1.2),
            capacitor_share=get_column("capacitor_share", self.draw_value(0.3, 0, 0.6)),
            motor_share=np.minimum(motor_share * draw_by_bus(1, 0.7, 1.3), 1),
            motor={
                "rs": draw_by_bus(0.035, 0.02, 0.04),
                "xs": draw_by_bus(0.094, 0.08, 0.11),
                "xm": draw_by_bus(2.8, 2.5, 3.5),
                "rr1": draw_by_bus(0.048, 0.02, 0.055),
                "xr1": draw_by_bus(0.163, 0.12, 0.18),
                "Hm": draw_by_bus(0.93, 0.5, 1.3),
            },
            motor_load_factor=draw_by_bus(0.6, 0.5, 0.75),
            impedance_share=draw_by_bus(0, 0.15, 0.5),
            power_share=draw_by_bus(0, 0.15, 0.4),
            frequency_factor=draw_by_bus(1, 0.5, 1.5),
        )

    def draw_generator(self, unit: Row) -> Row:
        reactance_columns = {
            "xd": "xd_pu",
            "xq": "xq_pu",
            "xd1": "xd_transient_pu",
            "xq1": "xq_transient_pu",
            "xd2": "x_subtransient_pu",
            "xq2": "x_subtransient_pu",
            "xl": "x_leakage_pu",
        }
        time_columns = {
            "Td10": "td0_transient_s",
            "Tq10": "tq0_transient_s",
            "Td20": "td0_subtransient_s",
            "Tq20": "tq0_subtransient_s",
        }
        factor = self.draw_factor(0.15)
        saturation = self.draw_value(0, 0.05, 0.15)
        return {
            **{name: unit[key] * factor for name, key in reactance_columns.items()},
            **{name: unit[key] * self.draw_factor(0.25) for name, key in time_columns.items()},
            "M": 2 * unit["inertia_h_s"] * self.draw_factor(0.1),
            "D": unit["damping_pu"] * self.draw_factor(0.3),
            "S10": saturation,
            "S12": saturation * self.draw_value(0, 3, 4.5) or 1.0,
        }

    def draw_exciter(self, unit: Row) -> tuple[str, Row]:
        gain = unit.get("exciter_gain", 200) * self.draw_value(1, 0.5, 2)
        if self.matches_plant:
            return "SEXS", {
                "K": gain,
                "TATB": unit["exciter_lead_s"] / unit["exciter_lag_s"],
                "TB": unit["exciter_lag_s"],
                "TE": unit["exciter_time_s"],
                "EMIN": unit["field_min_pu"],
                "EMAX": unit["field_max_pu"],
            }
        draw = self.random.uniform
        if draw() < 0.5:
            # An alternator with a controlled rectifier and transient gain reduction.
            limits = {"VIMIN": -1, "VIMAX": 1, "VRMIN": -4.5, "VRMAX": draw(5, 6.5)}
            return "EXAC4", {"KA": gain, "TA": draw(0.015, 0.05), "TB": draw(8, 14), **limits}
        # A saturating DC machine with rate feedback.
        saturation = {"E1": 3.0, "SE1": 0.08, "E2": 4.0, "SE2": 0.3}
        return "IEEET1", {"KA": gain, "TE": draw(0.3, 0.8), "KF": draw(0.03, 0.06), **saturation}

    def draw_governor(self, unit: Row) -> Row:
        servo_s = unit["servo_time_s"] * self.draw_factor(0.25)
        turbine_s = unit["turbine_time_s"] * self.draw_factor(0.25)
        row = {
            "K1": unit["max_mw"] / unit["droop_pu"] / BASE_MVA,
            "T1": self.draw_value(0.001, 0.02, 0.2),
            "T4": servo_s,
            "T5": turbine_s,
            "K2": 1,
            "K3": 0,
            "PMIN": -1,
        }
        if self.matches_plant:
            return row
        draw = self.random.uniform
        if unit["type"] == "hydro":
            # The water column, (1 - s Tw) / (1 + s Tw / 2): power first moves the wrong way.
            return row | {"T1": servo_s, "T4": turbine_s, "K2": 3, "T5": draw(0.8, 1.6) / 2}
        if unit["type"] in ("gas_turbine", "diesel"):
            return row | {"T2": draw(0.2, 0.6), "T3": draw(0.2, 0.6)}
        # A high-pressure stage, a reheater and a crossover.
        return row | {"K2": draw(0.7, 0.85), "K3": draw(0.4, 0.6), "T6": draw(0.3, 0.6)}

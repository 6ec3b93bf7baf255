"""Adds each kind of device to an ANDES system, and passes the inputs of each step to it.

Powers are in per unit of BASE_MVA, and speeds are deviations from nominal in per unit.
"""

import andes
import numpy as np

from parameters import BASE_MVA, INVERTER_TYPES, Parameters
from steady_state import SteadyState, compute_scheduled_mvar_pu

MIN_CONSTANT_POWER_VOLTAGE_PU = 0.7
MIN_MOTOR_POWER = 1e-5  # A motor of no size has singular equations.


def get_column(parameters: Parameters, name: str, indexes: list[int]) -> np.ndarray:
    return np.array([parameters.units[index][name] for index in indexes])


class UnitGroup:
    """What machines and inverters share: the deadband and the limits of primary response."""

    def __init__(self, parameters: Parameters, indexes: list[int]) -> None:
        self.indexes = np.array(indexes, int)
        self.buses = get_column(parameters, "bus", indexes)
        self.maximum = get_column(parameters, "max_mw", indexes) / BASE_MVA
        self.minimum = -self.maximum * (get_column(parameters, "type", indexes) == "battery")
        self.reserve = get_column(parameters, "primary_response_mw", indexes) / BASE_MVA
        self.deadband = parameters.deadband_hz[indexes] / parameters.nominal_hz

    def compute_response_limits(self, setpoint: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
        return (
            -np.minimum(np.maximum(setpoint - self.minimum, 0), self.reserve),
            np.minimum(np.maximum(self.maximum - setpoint, 0), self.reserve),
        )

    def clip_to_deadband(self, speed: np.ndarray) -> np.ndarray:
        return np.minimum(np.maximum(speed, -self.deadband), self.deadband)


class Machines(UnitGroup):
    """Each has a terminal bus and a transformer. An offline one is excited on open circuit."""

    def __init__(self, system: andes.System, parameters: Parameters, state: SteadyState) -> None:
        super().__init__(parameters, [machine.unit_index for machine in parameters.machines])
        self.system = system
        self.first_terminal = parameters.bus_count
        self.first_transformer = len(parameters.lines)
        self.initial_output = state.unit_power[self.indexes].real
        for index, machine in enumerate(parameters.machines):
            unit = parameters.units[machine.unit_index]
            terminal = self.first_terminal + index
            reactance = max(machine.transformer_pu, 1e-3) * BASE_MVA / unit["rating_mva"]
            voltage = state.voltage[unit["bus"]]
            voltage += 1j * reactance * np.conj(state.unit_power[machine.unit_index] / voltage)
            phasor = {"v0": abs(voltage), "a0": state.angle[unit["bus"]]}
            phasor["a0"] += np.angle(voltage / state.voltage[unit["bus"]])
            system.add("Bus", {"idx": terminal, **phasor})
            system.add("Line", {"bus1": terminal, "bus2": unit["bus"], "r": 0, "x": reactance})
            flow = {"bus": terminal, "p0": self.initial_output[index], "v0": abs(voltage)}
            source = system.add("PV", flow) if index else system.add("Slack", flow | phasor)
            rating = {"Sn": unit["rating_mva"], "fn": parameters.nominal_hz}
            generator = system.add(
                "GENROU", {"bus": terminal, "gen": source, **rating, **machine.generator}
            )
            system.add(machine.exciter_model, {"syn": generator, **machine.exciter})
            system.add("IEESGO", {"syn": generator, **machine.governor})

    def get_speeds(self) -> np.ndarray:
        return self.system.GENROU.omega.v - 1

    def get_responses(self) -> np.ndarray:
        return self.system.IEESGO.pout.v - self.initial_output

    def compute_powers(self) -> np.ndarray:
        """Returns the complex power that each transformer delivers to its bus."""
        voltages = self.system.Bus.v.v * np.exp(1j * self.system.Bus.a.v)
        drops = voltages[self.first_terminal:] - voltages[self.buses]
        reactances = self.system.Line.x.v[self.first_transformer:]
        return voltages[self.buses] * np.conj(drops / (1j * reactances))

    def update_stator_variables(self) -> None:
        """Makes the algebraic variables agree with a new guess of the terminal voltages."""
        generator, buses = self.system.GENROU, self.system.Bus
        angle = generator.delta.v - buses.a.v[self.first_terminal:]
        magnitude = buses.v.v[self.first_terminal:]
        generator.vd.v[:], generator.vq.v[:] = magnitude * np.sin(angle), magnitude * np.cos(angle)
        generator.Id.v[:] = (generator.psi2d.v - generator.vq.v) / generator.xd2.v
        generator.Iq.v[:] = (generator.vd.v - generator.psi2q.v) / generator.xd2.v

    def switch_unit(self, index: int, is_online: bool, bus_speed: float) -> None:
        generator, governor, buses = self.system.GENROU, self.system.IEESGO, self.system.Bus
        self.system.Line.u.v[self.first_transformer + index] = is_online
        generator.omega.v[index] = 1 + is_online * bus_speed
        # An offline rotor is held at nominal speed.
        self.system.dae.Tf[generator.omega.a[index]] = generator.M.v[index] if is_online else 1e9
        generator.Id.v[index] = generator.Iq.v[index] = 0
        flux = complex(generator.psi2d.v[index], generator.psi2q.v[index])
        generator.vq.v[index], generator.vd.v[index] = flux.real, flux.imag
        buses.v.v[self.first_terminal + index] = abs(flux)
        buses.a.v[self.first_terminal + index] = buses.a.v[self.buses[index]]
        generator.delta.v[index] = buses.a.v[self.buses[index]] + np.angle(flux)
        stage_output = self.initial_output[index]
        governor.F3_y.v[index] = stage_output
        governor.F4_y.v[index] = stage_output * governor.K2.v[index]
        governor.F5_y.v[index] = stage_output * governor.K2.v[index] * governor.K3.v[index]

    def set_inputs(
        self, setpoint: np.ndarray, is_online: np.ndarray, bus_islands: np.ndarray, step_s: float
    ) -> None:
        generator, governor = self.system.GENROU, self.system.IEESGO
        # At the end of the step. Damping against an older mean would act as extra inertia.
        speed = self.get_speeds() + step_s * is_online * generator.omega.e / generator.M.v
        # ANDES damps against nominal speed, which would act as a governor with no delay or limit.
        damping = generator.D.v * is_online
        islands = bus_islands[self.buses]
        total_damping = np.maximum(np.bincount(islands, damping), 1e-12)
        mean_speeds = np.bincount(islands, damping * speed) / total_damping
        generator.tm0.v[:] = setpoint + damping * mean_speeds[islands]
        lower, upper = self.compute_response_limits(setpoint)
        # A limiter of ANDES adds both limits if they are equal.
        governor.PMIN.v[:] = self.initial_output + lower - 1e-9
        governor.PMAX.v[:] = self.initial_output + upper
        governor.wref0.v[:] = 1 + self.clip_to_deadband(speed)


class Inverters(UnitGroup):
    """Current sources with a limit (ESD1), under a plant controller with MW and Mvar droop."""

    MEASUREMENT_TIME_S = 0.1
    MVAR_TIME_S = 0.5

    def __init__(self, system: andes.System, parameters: Parameters, state: SteadyState) -> None:
        types = [unit["type"] for unit in parameters.units]
        indexes = [index for index, name in enumerate(types) if name in INVERTER_TYPES]
        super().__init__(parameters, indexes)
        self.model = system.ESD1
        self.rating = get_column(parameters, "rating_mva", indexes) / BASE_MVA
        self.gain = self.maximum / get_column(parameters, "droop_pu", indexes)
        self.response_time_s = get_column(parameters, "turbine_time_s", indexes)
        self.response_time_s = self.response_time_s + self.MEASUREMENT_TIME_S
        for index in indexes:
            unit = parameters.units[index]
            power = state.unit_power[index]
            magnitude = abs(state.voltage[unit["bus"]])
            # The power flow counts an inverter as a negative load, so this source is not in it.
            source = system.add("PV", {"bus": unit["bus"], "u": 0, "v0": magnitude})
            system.add("PQ", {"bus": unit["bus"], "p0": -power.real, "q0": -power.imag})
            unlimited = {"recflag": 0, "v0": 0.01, "v1": 10, "En": 1e9}
            rating = {"Sn": unit["rating_mva"], "fn": parameters.nominal_hz, "ialim": 1.1}
            system.add(
                "ESD1", {"bus": unit["bus"], "gen": source, "pqflag": 1, **rating, **unlimited}
            )
        self.initial_power = state.unit_power[indexes]

    def initialize_currents(self) -> None:
        self.model.qref0.v[:] = self.initial_power.imag
        self.model.Ipout_y.v[:] = self.initial_power.real / self.model.v.v
        self.model.Iqout_y.v[:] = self.initial_power.imag / self.model.v.v

    def get_responses(self) -> np.ndarray:
        return self.model.Pext0.v

    def compute_powers(self) -> np.ndarray:
        return self.model.v.v * (self.model.Ipout_y.v + 1j * self.model.Iqout_y.v)

    def switch_unit(self, index: int, is_online: bool, bus_speed: float) -> None:
        for name in ("Ipout_y", "Iqout_y", "qref0", "Pext0"):
            getattr(self.model, name).v[index] = 0

    def set_inputs(
        self, setpoint: np.ndarray, is_online: np.ndarray, bus_speeds: np.ndarray, step_s: float
    ) -> None:
        speed = bus_speeds[self.buses]
        demand = self.gain * (self.clip_to_deadband(speed) - speed)
        demand = is_online * np.clip(demand, *self.compute_response_limits(setpoint))
        response, mvar = self.model.Pext0.v, self.model.qref0.v
        self.model.pref0.v[:] = setpoint
        response += (demand - response) * step_s / self.response_time_s
        scheduled_mvar = is_online * self.rating * compute_scheduled_mvar_pu(self.model.v.v)
        mvar += (scheduled_mvar - mvar) * step_s / self.MVAR_TIME_S


class BusLoads:
    """At each bus, a motor, and one ZIP load for the static part, capacitors and injection."""

    def __init__(
        self,
        system: andes.System,
        parameters: Parameters,
        state: SteadyState,
        demand: np.ndarray,
        injection: np.ndarray,
    ) -> None:
        self.system = system
        self.state = state
        self.loads = loads = parameters.loads
        # A fixed tap makes each feeder's voltage 1 pu at the start.
        self.tap = np.abs(state.voltage)
        self.motor_power = self.compute_motor_power(demand)
        admittance = state.motor_admittance
        self.motor_mvar_per_mw = -admittance.imag / admittance.real
        rating = self.motor_power / loads.motor_load_factor
        air_gap_power = rating * (admittance.real - loads.motor["rs"] * np.abs(admittance) ** 2)
        torque = air_gap_power / (1 - state.motor_slip) ** 2
        static_mw = demand - self.motor_power - injection
        static_mvar = self.compute_static_mvar(demand) - state.capacitor_mvar
        for bus in range(parameters.bus_count):
            system.add("PQ", {"bus": bus, "p0": static_mw[bus], "q0": static_mvar[bus]})
            motor = {name: values[bus] for name, values in loads.motor.items()}
            # These make the load torque of Motor3 proportional to the square of the speed.
            motor |= {"c1": -torque[bus] / 2, "c2": torque[bus], "c3": torque[bus] / 2}
            motor |= {"Sn": rating[bus] * BASE_MVA, "Vn": system.Bus.Vn.default * self.tap[bus]}
            system.add("Motor3", {"bus": bus, "fn": parameters.nominal_hz, **motor})

    def compute_motor_power(self, demand: np.ndarray) -> np.ndarray:
        return np.maximum(demand * self.loads.motor_share, MIN_MOTOR_POWER)

    def compute_static_mvar(self, demand: np.ndarray) -> np.ndarray:
        total = np.maximum(demand, 0) * self.loads.mvar_per_mw
        return total - self.motor_power * self.motor_mvar_per_mw

    def initialize_motors(self) -> None:
        """Replaces the power flow's first guess, which is a stalled motor."""
        motor, voltage = self.system.Motor3, self.state.voltage
        current = np.conj(self.motor_power * (1 + 1j * self.motor_mvar_per_mw) / voltage)
        emf = voltage - (motor.rs.v + 1j * motor.x1.v) * current
        motor.slip.v[:] = self.state.motor_slip
        for prefix, phasor in (("v", voltage), ("I", current), ("e1", emf)):
            getattr(motor, prefix + "d").v[:] = -phasor.imag
            getattr(motor, prefix + "q").v[:] = phasor.real

    def update_stator_variables(self) -> None:
        """Makes the algebraic variables agree with a new guess of the bus voltages."""
        motor = self.system.Motor3
        voltage = (self.system.Bus.v.v * np.exp(1j * self.system.Bus.a.v))[: len(self.tap)]
        current = (voltage - motor.e1q.v + 1j * motor.e1d.v) / (motor.rs.v + 1j * motor.x1.v)
        for prefix, phasor in (("v", voltage), ("I", current)):
            getattr(motor, prefix + "d").v[:] = -phasor.imag
            getattr(motor, prefix + "q").v[:] = phasor.real

    def resize_motors(self, power: np.ndarray) -> None:
        motor = self.system.Motor3
        factor = power / self.motor_power
        self.motor_power = power
        for name in ("rs", "x0", "x1"):
            getattr(motor, name).v[:] /= factor
        for name in ("aa", "bb", "c2", "M", "Id", "Iq", "p", "q", "te", "tm"):
            getattr(motor, name).v[:] *= factor
        self.system.dae.Tf[motor.slip.a] = motor.M.v

    def get_feeder_voltages(self) -> np.ndarray:
        return self.system.Bus.v.v[: len(self.tap)] / self.tap

    def compute_load_ratios(self, speed: np.ndarray) -> np.ndarray:
        """Returns the MW that each bus's feeders draw, divided by their demand."""
        loads, voltage = self.loads, self.get_feeder_voltages()
        limited = np.maximum(voltage, MIN_CONSTANT_POWER_VOLTAGE_PU)
        static = limited + (loads.impedance_share * limited - loads.power_share) * (limited - 1)
        static *= (voltage / limited) ** 2 * (1 + loads.frequency_factor * speed)
        return static + loads.motor_share * (self.system.Motor3.p.v / self.motor_power - static)

    def set_inputs(
        self, demand: np.ndarray, injection: np.ndarray, speed: np.ndarray, faults: np.ndarray
    ) -> None:
        """`faults` is the admittance of the short circuits at each bus."""
        self.resize_motors(self.compute_motor_power(demand))
        loads, model, count = self.loads, self.system.PQ, len(demand)
        frequency_effect = loads.frequency_factor * speed
        static = (demand - self.motor_power) * (1 + frequency_effect)
        power = static * loads.power_share - injection
        current = static * (1 - loads.power_share - loads.impedance_share)
        limit = MIN_CONSTANT_POWER_VOLTAGE_PU
        is_low = self.get_feeder_voltages() < limit
        impedance = static * loads.impedance_share + is_low * (power / limit + current) / limit
        mvar = self.compute_static_mvar(demand) * (1 - frequency_effect) - self.state.capacitor_mvar
        model.Ppf.v[:count] = power * ~is_low
        model.Ipeq.v[:count] = current * ~is_low / self.tap
        model.Req.v[:count] = impedance / self.tap**2 + faults.real
        model.Xeq.v[:count] = mvar / self.tap**2 - faults.imag

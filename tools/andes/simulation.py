"""One scenario in ANDES, advanced by the requests of the simulator protocol."""

import logging
import warnings

import andes
import numpy as np

from devices import BusLoads, Inverters, Machines
from integrator import ConvergenceError, Integrator
from network import Network
from parameters import BASE_MVA, Parameters, Row
from steady_state import SteadyState

# The trapezoidal rule spreads a change of input over its step. A larger share of the load than
# this is solved as a discontinuity first.
MAX_SMOOTH_CHANGE = 0.005


def create_system(nominal_hz: float) -> andes.System:
    logging.getLogger("andes").setLevel(logging.ERROR)
    # ESD1 stores a magnitude that it computes in complex arithmetic.
    warnings.filterwarnings("ignore", "Casting complex values to real")
    system = andes.System(default_config=True, no_output=True, config={"freq": nominal_hz})
    # `BusLoads` sets the amount of each ZIP term, so the weights are 1.
    system.PQ.config.update(p2p=1.0, p2i=1.0, p2z=1.0, pq2z=0)
    system.TDS.config.test_init = 0
    return system


class Simulation:
    def __init__(self, start: Row, matches_plant: bool) -> None:
        self.parameters = parameters = Parameters(start, matches_plant)
        state = SteadyState(parameters, start)
        self.load_scale = state.load_scale
        self.demand = np.array(start["load_mw"]) * state.load_scale / BASE_MVA
        self.injection = np.array(start["injection_mw"]) / BASE_MVA
        self.time_s = 0.0
        self.bus_speeds = np.zeros(parameters.bus_count)
        self.initial_angle = state.angle
        self.is_energized = True
        self.had_fault = False

        self.system = system = create_system(parameters.nominal_hz)
        for bus, voltage in enumerate(state.voltage):
            system.add("Bus", {"idx": bus, "v0": abs(voltage), "a0": state.angle[bus]})
        for line in parameters.lines:
            system.add("Line", dict(line))
        self.loads = BusLoads(system, parameters, state, self.demand, self.injection)
        self.machines = Machines(system, parameters, state)
        self.inverters = Inverters(system, parameters, state)
        self.groups: list[Machines | Inverters] = [self.machines]
        self.solve_power_flow()
        system.TDS.init()
        if self.inverters.indexes.size:
            system.PQ.u.v[parameters.bus_count:] = 0
            self.inverters.initialize_currents()
            self.groups.append(self.inverters)

        # Every unit is connected in the power flow, an offline one at 0 MW and 0 Mvar.
        self.is_online = np.full(len(parameters.units), True)
        self.network = Network(system, parameters)
        self.integrator = Integrator(system)
        self.update_speed_weights()
        self.set_setpoints([unit["output_mw"] for unit in parameters.units])
        self.integrate_step(0)
        self.reply = self.measure_outputs()
        if np.abs(self.integrator.derivative).max() > 0.01:
            name = system.dae.x_name[np.abs(self.integrator.derivative).argmax()]
            raise RuntimeError(f"the state {name} does not start in equilibrium")

    def solve_power_flow(self) -> None:
        self.system.setup()
        flow = self.system.PFlow
        flow.init()
        self.loads.initialize_motors()
        flow.nr_solve()
        if not flow.converged:
            raise RuntimeError("the power flow of ANDES does not converge")
        flow.x_sol, flow.y_sol = self.system.dae.x.copy(), self.system.dae.y.copy()

    def update_speed_weights(self) -> None:
        """Computes the frequency divider and the weights of the centre of inertia."""
        generator, count = self.system.GENROU, self.parameters.bus_count
        is_online = self.is_online[self.machines.indexes]
        self.is_energized = self.is_energized and bool(is_online.any())
        if not self.is_energized:
            return
        reactance = generator.xd2.v + self.system.Line.x.v[self.machines.first_transformer:]
        sources = np.zeros((count, generator.n))
        sources[self.machines.buses, range(generator.n)] = is_online / reactance
        islands = self.network.islands
        self.is_bus_dead = ~np.isin(islands, islands[self.machines.buses[is_online]])
        # The power equations are singular at 0 pu, so a dead bus keeps a voltage that is not shown.
        self.integrator.hold_buses(np.flatnonzero(self.is_bus_dead))
        network = np.diag(sources.sum(axis=1) + self.is_bus_dead)
        for line in self.network.closed_lines:
            ends = [line["bus1"], line["bus2"]]
            network[ends, ends] += 1 / line["x"]
            network[ends, ends[::-1]] -= 1 / line["x"]
        self.divider = np.linalg.solve(network, sources)
        self.inertia_weights = is_online * generator.M.v / (is_online @ generator.M.v)

    def set_setpoints(self, setpoint_mw: list[float | None]) -> bool:
        """Returns true if a unit trips or synchronizes."""
        setpoint = np.array(setpoint_mw, float) / BASE_MVA
        has_switched = np.isfinite(setpoint) != self.is_online
        self.is_online = np.isfinite(setpoint)
        self.setpoint = np.where(self.is_online, setpoint, 0)
        if not has_switched.any():
            return False
        for group in self.groups:
            for index in np.flatnonzero(has_switched[group.indexes]):
                is_online = self.is_online[group.indexes[index]]
                group.switch_unit(index, is_online, self.bus_speeds[group.buses[index]])
        self.update_speed_weights()
        return True

    def set_network_events(self, open_lines: list[int], short_circuits: list[Row]) -> bool:
        """Returns true if they differ from those of the last step."""
        if (open_lines, short_circuits) == self.network.events:
            return False
        self.network.apply_events(open_lines, short_circuits)
        self.machines.update_stator_variables()
        self.loads.update_stator_variables()
        self.update_speed_weights()
        return True

    def integrate_step(self, step_s: float) -> None:
        network = self.network
        self.loads.set_inputs(
            self.demand, self.injection, self.bus_speeds, network.fault_admittance
        )
        indexes = self.machines.indexes
        self.machines.set_inputs(
            self.setpoint[indexes], self.is_online[indexes], network.islands, step_s
        )
        if (indexes := self.inverters.indexes).size:
            self.inverters.set_inputs(
                self.setpoint[indexes], self.is_online[indexes], self.bus_speeds, step_s
            )
        self.integrator.advance_time(step_s)
        # In a pole slip, a magnitude can pass through 0.
        is_negative = self.system.Bus.v.v < 0
        self.system.Bus.a.v[is_negative] += np.pi
        self.system.Bus.v.v[is_negative] *= -1
        self.bus_speeds = self.divider @ self.machines.get_speeds()

    def measure_outputs(self) -> Row:
        nominal_hz = self.parameters.nominal_hz
        output, unit_speeds = self.setpoint.copy(), np.zeros(len(self.setpoint))
        terminal_mva = np.zeros(len(self.setpoint), complex)
        for group in self.groups:
            output[group.indexes] += group.get_responses()
            terminal_mva[group.indexes] = BASE_MVA * group.compute_powers()
            unit_speeds[group.indexes] = self.bus_speeds[group.buses]
        unit_speeds[self.machines.indexes] = rotor_speeds = self.machines.get_speeds()
        is_live = ~self.is_bus_dead
        return {
            "voltage_pu": self.loads.get_feeder_voltages() * is_live,
            "feeder_load_ratio": self.loads.compute_load_ratios(self.bus_speeds) * is_live,
            "angle_rad": self.system.Bus.a.v[: self.parameters.bus_count] - self.initial_angle,
            "frequency_hz": nominal_hz * (1 + self.bus_speeds) * is_live,
            "unit_mw": BASE_MVA * output * self.is_online,
            "unit_terminal_mw": terminal_mva.real * self.is_online,
            "unit_terminal_mvar": terminal_mva.imag * self.is_online,
            "unit_hz": nominal_hz * (1 + unit_speeds * self.is_online),
            "coi_hz": nominal_hz * (1 + self.inertia_weights @ rotor_speeds),
        }

    def is_collapsing(self) -> bool:
        deviation = np.abs(self.reply["unit_hz"] / self.parameters.nominal_hz - 1).max()
        voltage_pu = self.reply["voltage_pu"][self.reply["frequency_hz"] > 0].min()
        return bool(deviation > 0.04 or (voltage_pu < 0.5 and not self.had_fault))

    def advance_time(self, step: Row) -> Row:
        """Returns the reply to a `step` request, with NumPy values."""
        demand = np.array(step["load_mw"]) / BASE_MVA
        injection = np.array(step["injection_mw"]) / BASE_MVA
        change = np.abs(demand - self.demand).sum() + np.abs(injection - self.injection).sum()
        self.demand, self.injection = demand, injection
        self.had_fault = bool(self.network.events[1])
        has_switched = self.is_energized and self.set_network_events(
            step.get("open_lines", []), step.get("short_circuits", [])
        )
        has_switched |= self.set_setpoints(step["setpoint_mw"])
        step_s, self.time_s = step["until_s"] - self.time_s, step["until_s"]
        if self.is_energized:
            try:
                if has_switched or change > MAX_SMOOTH_CHANGE * demand.sum():
                    self.integrate_step(0)
                self.integrate_step(step_s)
                self.reply = self.measure_outputs()
                return self.reply
            except ConvergenceError:
                # A numerical failure on a healthy grid must not pass for a blackout.
                if not self.is_collapsing():
                    raise
                self.is_energized = False
        blackout = {name: 0 * value for name, value in self.reply.items() if name != "angle_rad"}
        blackout["unit_hz"] = self.parameters.nominal_hz * ~self.is_online
        return self.reply | blackout

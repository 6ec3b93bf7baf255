"""Open lines, short circuits and the islands that result. Values are in per unit of BASE_MVA."""

import andes
import numpy as np
from scipy.sparse.csgraph import connected_components

from parameters import Parameters, Row

# The power equations of a bus are singular at 0 pu, so a bolted fault has this reactance.
MIN_FAULT_IMPEDANCE_PU = 1e-4


def compute_fault_admittance(fault: Row, sequence_impedance: complex) -> complex:
    """The negative-sequence and zero-sequence networks each have `sequence_impedance`."""
    impedance = complex(fault["resistance_pu"], fault["reactance_pu"])
    if abs(impedance) < MIN_FAULT_IMPEDANCE_PU:
        impedance = 1j * MIN_FAULT_IMPEDANCE_PU
    ground_path = sequence_impedance + 3 * impedance
    return {
        "three_phase": 1 / impedance,
        "line_to_ground": 1 / (sequence_impedance + ground_path),
        "line_to_line": 1 / (sequence_impedance + impedance),
        "double_line_to_ground": 1 / sequence_impedance + 1 / ground_path,
    }[fault["phases"]]


class Network:
    def __init__(self, system: andes.System, parameters: Parameters) -> None:
        self.system = system
        self.parameters = parameters
        self.events: tuple[list[int], list[Row]] = ([], [])
        self.closed_lines = parameters.lines
        self.islands = np.zeros(parameters.bus_count, int)
        self.fault_admittance = np.zeros(parameters.bus_count, complex)

    def build_admittance_matrix(self) -> np.ndarray:
        """Includes the terminal buses, each machine's reactance, and each load's admittance."""
        system = self.system
        line, generator, motor, load = system.Line, system.GENROU, system.Motor3, system.PQ
        count = self.parameters.bus_count
        voltage = system.Bus.v.v[:count]
        static = (load.Ppf.v[:count] / voltage + load.Ipeq.v[:count]) / voltage
        static = static + load.Req.v[:count] - 1j * load.Xeq.v[:count]
        shunts = static + 1 / (motor.rs.v + 1j * motor.x1.v)
        matrix = np.diag(np.append(shunts, 1 / (1j * generator.xd2.v)))
        for index in np.flatnonzero(line.u.v):
            ends = [line.bus1.v[index], line.bus2.v[index]]
            series = 1 / complex(line.r.v[index], line.x.v[index])
            matrix[ends, ends] += series + 0.5j * line.b.v[index]
            matrix[ends, ends[::-1]] -= series
        return matrix

    def apply_events(self, open_lines: list[int], short_circuits: list[Row]) -> None:
        """Also moves the voltages to the linear solution, from which Newton's method converges."""
        count, buses = self.parameters.bus_count, self.system.Bus
        voltages = buses.v.v * np.exp(1j * buses.a.v)
        currents = self.build_admittance_matrix() @ voltages

        lines = self.parameters.lines
        is_closed = ~np.isin(range(len(lines)), open_lines)
        self.system.Line.u.v[: len(lines)] = is_closed
        self.closed_lines = [lines[index] for index in np.flatnonzero(is_closed)]
        matrix = self.build_admittance_matrix()
        self.islands = connected_components(matrix[:count, :count] != 0, directed=False)[1]

        diagonal = (range(count), range(count))
        matrix[diagonal] -= self.fault_admittance
        if short_circuits != self.events[1]:
            impedances = np.linalg.inv(matrix).diagonal()
            self.fault_admittance = np.zeros(count, complex)
            for fault in short_circuits:
                bus = fault["bus"]
                impedance = complex(impedances[bus])
                self.fault_admittance[bus] += compute_fault_admittance(fault, impedance)
        matrix[diagonal] += self.fault_admittance
        self.events = (open_lines, short_circuits)

        solution = np.linalg.solve(matrix, currents)
        buses.v.v[:] = np.abs(solution)
        buses.a.v[:] += np.angle(solution / voltages)

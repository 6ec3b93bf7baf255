"""The implicit trapezoidal rule on the residuals and Jacobians of ANDES.

The integrator of ANDES assembles and factorizes a matrix in each iteration. This one predicts the
solution and keeps its factors, so most steps evaluate the equations once.
"""

import andes
import numpy as np
from kvxopt import klu, matrix, sparse, spdiag

MAX_ITERATION_COUNT = 30
# Bounds the last correction, not the error after it. 1e-7 changes measured frequency by 0.02 mHz.
TOLERANCE = 1e-3
# The motors' Jacobian rotates with the bus angle.
MAX_ROTATION_RAD = 0.1
# On the diagonal of the Jacobian, it leaves a variable no correction.
HOLDING_GAIN = 1e12


class ConvergenceError(RuntimeError):
    pass


class Integrator:
    def __init__(self, system: andes.System) -> None:
        self.system = system
        self.models = {name: model for name, model in system.exist.pflow_tds.items() if model.n}
        self.slope = np.zeros(system.dae.n + system.dae.m)
        self.derivative = np.zeros(system.dae.n)
        self.factorized_angle_rad = np.full(system.Bus.n, np.inf)
        # The addresses of the algebraic variables that keep their values.
        self.held_addresses = np.zeros(0, int)

    def factorize_jacobian(self, step_s: float) -> None:
        dae = self.system.dae
        self.system.j_update(self.models)
        by_state = [spdiag(dae.Tf.tolist()) - step_s / 2 * dae.fx, dae.gx]
        jacobian = sparse([by_state, [-step_s / 2 * dae.fy, dae.gy]])
        for address in self.held_addresses.tolist():
            jacobian[address, address] += HOLDING_GAIN
        pattern = klu.symbolic(jacobian)
        try:
            self.factors = (jacobian, pattern, klu.numeric(jacobian, pattern))
        except ArithmeticError as error:
            raise ConvergenceError("the Jacobian is singular") from error
        self.factorized_angle_rad = self.system.Bus.a.v.copy()

    def hold_buses(self, buses: np.ndarray) -> None:
        """Fixes the voltages of `buses` from the next discontinuity on, and frees all others."""
        model = self.system.Bus
        self.held_addresses = self.system.dae.n + np.append(model.v.a[buses], model.a.a[buses])

    def add_change(self, change: np.ndarray) -> None:
        dae = self.system.dae
        dae.x += change[: dae.n]
        dae.y += change[dae.n:]
        self.system.vars_to_models()

    def advance_time(self, step_s: float) -> None:
        """A `step_s` of 0 solves the network again after a discontinuity."""
        dae, routine = self.system.dae, self.system.TDS
        previous = dae.xy
        explicit_part = previous[: dae.n] + step_s / 2 * self.derivative
        self.add_change(step_s * self.slope)
        for iteration in range(MAX_ITERATION_COUNT):
            routine.niter = iteration
            routine.fg_update(self.models)
            rotation_rad = np.abs(self.system.Bus.a.v - self.factorized_angle_rad).max()
            if rotation_rad > MAX_ROTATION_RAD or iteration > 3 or (step_s == 0 and iteration == 0):
                self.factorize_jacobian(step_s)
            residual = np.append(dae.Tf * (dae.x - explicit_part) - step_s / 2 * dae.f, dae.g)
            limited = [item[0] for limiter in self.system.antiwindups for item in limiter.x_set]
            for addresses in [*limited, self.held_addresses]:
                residual[addresses] = 0
            solution = matrix(residual)
            klu.solve(*self.factors, solution)
            correction = -np.asarray(solution).ravel()
            self.add_change(correction)
            if np.abs(correction).max() < TOLERANCE:
                break
        else:
            raise ConvergenceError("the network equations do not converge")
        if step_s == 0:
            self.derivative = dae.f / dae.Tf
            self.slope = np.append(self.derivative, np.zeros(dae.m))
            return
        self.slope = (dae.xy - previous) / step_s
        # `dae.f` precedes the last correction.
        change = dae.fx * solution[: dae.n] + dae.fy * solution[dae.n:]
        self.derivative = (dae.f - np.asarray(change).ravel()) / dae.Tf
        for addresses in limited:
            self.derivative[addresses] = 0

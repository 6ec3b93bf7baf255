"""Trips each generator of an IEEE test case in ANDES and writes what relays would measure.

Each trip gets a directory with units.csv, loss.json and one recording for each load bus.
"""

import argparse
import csv
import json
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass
from itertools import product
from pathlib import Path

import andes
import numpy as np

NOMINAL_HZ = 60.0
SAMPLE_PERIOD_S = 0.02
FREQUENCY_WINDOW_S = 0.04
FREQUENCY_NOISE_HZ = 0.001
TRIP_TIME_S = 3.007  # Between two samples.
END_TIME_S = 5.0
LOAD_MODELS = ("constant_impedance", "constant_power")


@dataclass(frozen=True)
class Case:
    file: str
    generator_count: int
    inertia_factors: tuple[float, ...] = ()  # By generator; empty keeps the file's values.
    voltage_noise_pu: float = 0.0


CASES = {
    "ieee39": Case("ieee39/ieee39_full.xlsx", 10),
    # The next two are held out: the estimator must not be adjusted to their traces.
    # Generator 10 stands for the rest of a large system. Here it is an ordinary unit.
    "ieee39-island": Case("ieee39/ieee39_full.xlsx", 10, (1.2,) * 9 + (0.1,), 1e-4),
    "ieee14": Case("ieee14/ieee14_full.xlsx", 5, voltage_noise_pu=1e-4),
}


def simulate_trip(case: Case, generator_index: int, load_model: str) -> andes.System | None:
    """Returns the simulated system, or None if the integration does not converge."""
    system = andes.load(andes.get_case(case.file), setup=False, no_output=True, default_config=True)
    for index, factor in enumerate(case.inertia_factors):
        system.GENROU.M.v[index] *= factor
    generator = system.GENROU.idx.v[generator_index]
    system.add("Toggle", {"model": "SynGen", "dev": generator, "t": TRIP_TIME_S})
    system.setup()
    if load_model == "constant_power":
        system.PQ.config.p2p = 1.0
        system.PQ.config.p2z = 0.0
    system.PFlow.run()
    system.TDS.config.tf = END_TIME_S
    system.TDS.config.tstep = 0.005
    system.TDS.config.no_tqdm = 1
    # The tripped rotor leaves synchronism, which would end the simulation.
    system.TDS.config.criteria = 0
    return system if system.TDS.run() else None


def write_units(system: andes.System, generator_index: int, directory: Path) -> None:
    """Writes each generator's output and kinetic energy, and the true loss."""
    generators = system.GENROU
    output_mw = generators.p0.v * system.config.mva
    # After set-up M = 2 H is on the system base.
    energy_mw_s = generators.M.v / 2 * system.config.mva
    with (directory / "units.csv").open("w", newline="") as file:
        writer = csv.writer(file)
        writer.writerow(["unit", "output_mw", "kinetic_energy_mw_s"])
        writer.writerows(zip(generators.idx.v, output_mw, energy_mw_s, strict=True))
    loss = {"time_s": TRIP_TIME_S, "mw": output_mw[generator_index], "nominal_hz": NOMINAL_HZ}
    (directory / "loss.json").write_text(json.dumps(loss))


def write_recordings(case: Case, system: andes.System, seed: int, directory: Path) -> None:
    """Measures frequency as a relay does: the change of bus angle over the window, with noise."""
    random = np.random.default_rng(seed)
    series = system.dae.ts
    times_s = np.arange(0, END_TIME_S, SAMPLE_PERIOD_S)
    for bus in sorted(set(system.PQ.bus.v)):
        index = system.Bus.idx2uid(bus)
        cycles = series.y[:, system.Bus.a.a[index]] / (2 * np.pi)
        change_cycles = np.interp(times_s, series.t, cycles) - np.interp(
            times_s - FREQUENCY_WINDOW_S, series.t, cycles
        )
        noise_hz = random.normal(0, FREQUENCY_NOISE_HZ, len(times_s))
        frequency_hz = NOMINAL_HZ + change_cycles / FREQUENCY_WINDOW_S + noise_hz
        voltage_pu = np.interp(times_s, series.t, series.y[:, system.Bus.v.a[index]])
        if case.voltage_noise_pu > 0:
            voltage_pu += random.normal(0, case.voltage_noise_pu, len(times_s))
        np.savetxt(
            directory / f"bus-{bus}.csv",
            np.column_stack([times_s, frequency_hz, voltage_pu]),
            fmt="%.5f",
            delimiter=",",
            header="time_s,frequency_hz,voltage_pu",
            comments="",
        )


def record_trip(case: Case, generator_index: int, load_model: str, output_directory: Path) -> str:
    """Returns a line of progress."""
    directory = output_directory / load_model / f"generator-{generator_index + 1}"
    system = simulate_trip(case, generator_index, load_model)
    if system is None:
        return f"{directory}: skipped, ANDES did not converge"
    directory.mkdir(parents=True, exist_ok=True)
    write_units(system, generator_index, directory)
    write_recordings(case, system, generator_index, directory)
    return f"{directory}: written"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--case", choices=CASES, default="ieee39")
    parser.add_argument("--jobs", type=int, default=2)
    arguments = parser.parse_args()
    case = CASES[arguments.case]
    andes.config_logger(stream_level=40)
    andes.System(default_config=True)  # Generates the model code once, before the workers start.
    with ProcessPoolExecutor(arguments.jobs) as executor:
        futures = [
            executor.submit(record_trip, case, index, load_model, arguments.output_directory)
            for load_model, index in product(LOAD_MODELS, range(case.generator_count))
        ]
        for future in futures:
            print(future.result(), flush=True)


if __name__ == "__main__":
    main()

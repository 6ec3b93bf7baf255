"""Compares `zomara estimate` with the textbook method on the output of simulate_trips.py.

Exits 1 if a first cut exceeds 110% of its loss.
"""

import argparse
import csv
import json
import subprocess
import sys
from dataclasses import dataclass
from pathlib import Path

import numpy as np

MAX_CUT_RATIO = 1.1
# The built-in grid's step_reference_mw over its load. Nothing is fitted to the simulated grid.
STEP_REFERENCE_SHARE = 170 / 780
# The textbook RoCoF is a least-squares slope over 100 ms. The early window follows the phase
# spike, and the late one ends when the estimator typically gives its first cut.
EARLY_WINDOW_S = (0.05, 0.16)
LATE_WINDOW_S = (0.15, 0.26)
LATER_AGE_S = 1.0


@dataclass(frozen=True)
class Trip:
    directory: Path
    time_s: float
    mw: float
    nominal_hz: float
    load_mw: float
    kinetic_energy_mw_s: float


@dataclass(frozen=True)
class BusResult:
    """Ratios are to the true loss. They are NaN where the estimator confirmed no loss."""

    early_textbook_ratio: float
    late_textbook_ratio: float
    first_cut_ratio: float = np.nan
    first_median_ratio: float = np.nan
    later_median_ratio: float = np.nan
    largest_cut_ratio: float = np.nan
    first_cut_delay_s: float = np.nan


def load_trip(directory: Path) -> Trip:
    units = np.loadtxt(directory / "units.csv", delimiter=",", skiprows=1, usecols=(1, 2))
    load_mw, energy_mw_s = units.sum(axis=0)
    loss = json.loads((directory / "loss.json").read_text())
    return Trip(directory, **loss, load_mw=load_mw, kinetic_energy_mw_s=energy_mw_s)


def compute_textbook_mw(trip: Trip, recording: Path, window_s: tuple[float, float]) -> float:
    """Returns -2 E / f0 times the local RoCoF, with the kinetic energy E from before the trip."""
    time_s, frequency_hz, _ = np.loadtxt(recording, delimiter=",", skiprows=1, unpack=True)
    age_s = time_s - trip.time_s
    in_window = (age_s > window_s[0]) & (age_s < window_s[1])
    rocof_hz_per_s = np.polyfit(age_s[in_window], frequency_hz[in_window], 1)[0]
    return float(-2 * trip.kinetic_energy_mw_s / trip.nominal_hz * rocof_hz_per_s)


def run_estimator(program: Path, trip: Trip, recording: Path) -> list[dict[str, float]]:
    command = [
        str(program),
        "estimate",
        str(recording),
        f"--units={trip.directory / 'units.csv'}",
        f"--nominal-hz={trip.nominal_hz}",
        f"--step-reference-mw={STEP_REFERENCE_SHARE * trip.load_mw}",
    ]
    lines = subprocess.check_output(command, text=True).splitlines()
    return [{key: float(value) for key, value in row.items()} for row in csv.DictReader(lines)]


def evaluate_bus(program: Path, trip: Trip, recording: Path) -> BusResult:
    early_ratio = compute_textbook_mw(trip, recording, EARLY_WINDOW_S) / trip.mw
    late_ratio = compute_textbook_mw(trip, recording, LATE_WINDOW_S) / trip.mw
    rows = [
        row
        for row in run_estimator(program, trip, recording)
        if row["cut_mw"] > 0 and row["time_s"] < trip.time_s + LATER_AGE_S
    ]
    if not rows:
        return BusResult(early_ratio, late_ratio)
    return BusResult(
        early_ratio,
        late_ratio,
        first_cut_ratio=rows[0]["cut_mw"] / trip.mw,
        first_median_ratio=rows[0]["median_mw"] / trip.mw,
        later_median_ratio=rows[-1]["median_mw"] / trip.mw,
        largest_cut_ratio=max(row["cut_mw"] for row in rows) / trip.mw,
        first_cut_delay_s=rows[0]["time_s"] - trip.time_s,
    )


def print_summary(title: str, results: list[BusResult]) -> None:
    missed_count = sum(np.isnan(result.first_cut_ratio) for result in results)
    print(f"\n{title}, {len(results)} traces, {missed_count} with no cut in {LATER_AGE_S} s\n")
    print(f"| Quantity | Minimum | 10% | Median | 90% | Maximum | Above {MAX_CUT_RATIO} |")
    print("|---|---|---|---|---|---|---|")
    for name in vars(results[0]):
        values = np.array([getattr(result, name) for result in results])
        percentiles = np.nanpercentile(values, [0, 10, 50, 90, 100])
        cells = " | ".join(f"{value:.2f}" for value in percentiles)
        print(f"| {name} | {cells} | {np.sum(values > MAX_CUT_RATIO)} |")


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("trips_directory", type=Path)
    parser.add_argument("--program", type=Path, default=Path("build/zomara"))
    arguments = parser.parse_args()
    model_directories = sorted(
        {path.parents[1] for path in arguments.trips_directory.glob("*/*/loss.json")}
    )
    if not model_directories:
        parser.error(f"{arguments.trips_directory} has no output of simulate_trips.py")
    has_excess_cut = False
    for model_directory in model_directories:
        trips = [load_trip(path.parent) for path in sorted(model_directory.glob("*/loss.json"))]
        results = [
            evaluate_bus(arguments.program, trip, recording)
            for trip in trips
            for recording in sorted(trip.directory.glob("bus-*.csv"))
        ]
        print_summary(f"{model_directory.name}: {len(trips)} trips", results)
        has_excess_cut |= any(result.first_cut_ratio > MAX_CUT_RATIO for result in results)
    return int(has_excess_cut)


if __name__ == "__main__":
    sys.exit(main())

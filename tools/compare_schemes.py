#!/usr/bin/env python3
"""Sweep each shedding scheme over the same scenarios, print a Markdown table and write a plot."""

import argparse
import csv
import json
import subprocess
import tempfile
from collections.abc import Sequence
from dataclasses import dataclass
from operator import itemgetter
from pathlib import Path
from typing import Any

REPOSITORY = Path(__file__).resolve().parent.parent
SCHEME_COLORS = {"fixed_stages": "#d55e00", "local_rocof": "#999933", "adaptive": "#0072b2"}
VARIANTS: dict[str, list[str]] = {
    "adaptive": [],
    "local_rocof": ["--scheme", "local_rocof"],
    "fixed_stages": ["--scheme", "fixed_stages"],
}
TABLE_COLUMNS = [
    "Scheme",
    "Shed within 10%",
    "Shed error, p1 to p99",
    "Incidents that skipped a feeder",
    "Nadir, p50 / worst",
    "Relief, p50 / p99",
]
MAX_PLOTTED_INCIDENT_COUNT = 200
PANEL_WIDTH, PANEL_HEIGHT, PANEL_TOP = 360, 260, 60

Point = tuple[float, float]


def run_zomara(program: Path, arguments: Sequence[str | Path]) -> str:
    """Return standard output. Exit code 1, a broken promise, is expected of a baseline."""
    process = subprocess.run([program, *arguments], stdout=subprocess.PIPE, text=True, check=False)
    if process.returncode not in (0, 1):
        raise SystemExit(f"{program} exited with code {process.returncode}")
    return process.stdout


def format_table_row(name: str, summary: dict[str, Any]) -> str:
    totals, distributions = summary["totals"], summary["distributions"]
    error, nadir = distributions["shed_error_percent"], distributions["nadir_hz"]
    relief_ms = [distributions["relief_ms"].get(quantile) for quantile in ("p50", "p99")]
    cells = [
        name,
        f"{totals['shed_within_10_percent']:.1f}%",
        f"{error['p1']:+.0f}% to {error['p99']:+.0f}%",
        f"{distributions['skipped_relay_count']['count']} of {totals['incident_count']}",
        f"{nadir['p50']:.2f} / {nadir['min']:.2f} Hz",
        " / ".join("never" if value is None else f"{value:.0f} ms" for value in relief_ms),
    ]
    if nadir["min"] == 0:
        cells[4] = f"{nadir['p50']:.2f} Hz / collapse"
    if name == "fixed_stages":
        cells[3] = "no ranking"
    return f"| {' | '.join(cells)} |"


def read_shed_points(result_path: Path) -> list[Point]:
    results = sorted(map(json.loads, result_path.read_text().splitlines()), key=itemgetter("seed"))
    incidents = [incident for result in results for incident in result["incidents"]]
    return [(row["deficit_mw"], row["shed_mw"]) for row in incidents[:MAX_PLOTTED_INCIDENT_COUNT]]


def study_largest_trip(program: Path, scheme: str, directory: Path) -> list[Point]:
    """Return the lowest substation frequency against the time since the trip."""
    scenario_path, record_directory = directory / "trip.toml", directory / "record"
    text = (REPOSITORY / "scenarios/largest-unit-trip.toml").read_text()
    scenario_path.write_text(f'scheme = "{scheme}"\n{text}')
    run_zomara(program, ["study", scenario_path, "--output", record_directory])
    with (record_directory / "losses.csv").open() as file:
        trip_s = float(next(csv.DictReader(file))["time_s"])
    with (record_directory / "frequency.csv").open() as file:
        rows = list(csv.DictReader(file))
    return [(float(row["time_s"]) - trip_s, float(row["min_hz"])) for row in rows[::2]]


def format_text(x: float, y: float, text: str, attributes: str = "") -> str:
    return f'<text x="{x:.0f}" y="{y:.0f}" {attributes}>{text}</text>'


@dataclass(frozen=True)
class Panel:
    """One pair of axes. The first and last tick are each axis's limits."""

    left: int
    title: str
    x_label: str
    x_ticks: Sequence[float]
    y_ticks: Sequence[float]

    def convert_to_pixels(self, points: Sequence[Point]) -> list[Point]:
        x_low, *_, x_high = self.x_ticks
        y_low, *_, y_high = self.y_ticks
        return [
            (
                self.left + PANEL_WIDTH * (x - x_low) / (x_high - x_low),
                PANEL_TOP + PANEL_HEIGHT * (y_high - y) / (y_high - y_low),
            )
            for x, y in points
            if x_low <= x <= x_high and y_low <= y <= y_high
        ]

    def draw_line(self, points: Sequence[Point], color: str, attributes: str = "") -> str:
        coordinates = " ".join(f"{x:.1f},{y:.1f}" for x, y in self.convert_to_pixels(points))
        return f'<polyline fill="none" stroke="{color}" {attributes} points="{coordinates}"/>'

    def draw_points(self, points: Sequence[Point], color: str) -> str:
        path = "".join(f"M{x:.1f} {y:.1f}h0" for x, y in self.convert_to_pixels(points))
        return f'<path stroke="{color}" stroke-width="4" stroke-linecap="round" d="{path}"/>'

    def draw_axes(self) -> list[str]:
        center = self.left + PANEL_WIDTH / 2
        elements = [
            format_text(center, PANEL_TOP - 12, self.title, 'font-weight="bold"'),
            format_text(center, PANEL_TOP + PANEL_HEIGHT + 38, self.x_label),
        ]
        for tick in self.x_ticks:
            line = [(tick, self.y_ticks[0]), (tick, self.y_ticks[-1])]
            x, y = self.convert_to_pixels(line)[0]
            elements += [self.draw_line(line, "#ddd"), format_text(x, y + 18, f"{tick:g}")]
        for tick in self.y_ticks:
            line = [(self.x_ticks[0], tick), (self.x_ticks[-1], tick)]
            x, y = self.convert_to_pixels(line)[0]
            elements += [self.draw_line(line, "#ddd"), format_text(x - 20, y + 4, f"{tick:g}")]
        return elements


def format_plot(traces: dict[str, list[Point]], shed_points: dict[str, list[Point]]) -> str:
    frequency = Panel(
        50,
        "Frequency after the largest unit trips (Hz)",
        "Time since the trip (s); dashed: 48.8 Hz",
        range(-1, 11),
        [48.5, 49, 49.5, 50, 50.5, 51],
    )
    mw_ticks = range(0, 301, 50)
    shed = Panel(480, "Load shed (MW)", "Deficit (MW); dashed: within 10%", mw_ticks, mw_ticks)
    dashed = 'stroke-dasharray="4"'
    elements = [
        '<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 870 375"',
        '     font-family="sans-serif" font-size="13" text-anchor="middle">',
        '<rect width="870" height="375" fill="white"/>',
        *frequency.draw_axes(),
        *shed.draw_axes(),
        frequency.draw_line([(-1, 48.8), (10, 48.8)], "black", dashed),
        shed.draw_line([(272, 1.1 * 272), (0, 0), (300, 0.9 * 300)], "black", dashed),
    ]
    for index, (scheme, color) in enumerate(SCHEME_COLORS.items()):
        elements += [
            format_text(315 + 120 * index, 20, scheme, f'fill="{color}" font-weight="bold"'),
            frequency.draw_line(traces[scheme], color, 'stroke-width="2"'),
            shed.draw_points(shed_points[scheme], color),
        ]
    return "\n".join([*elements, "</svg>\n"])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--program", type=Path, default=REPOSITORY / "build/zomara")
    parser.add_argument("--count", type=int, default=500)
    parser.add_argument("--seed", type=int, default=900_000)
    parser.add_argument("--plot", type=Path, default=REPOSITORY / "docs/images/schemes.svg")
    arguments = parser.parse_args()
    print(f"| {' | '.join(TABLE_COLUMNS)} |\n{'|---' * len(TABLE_COLUMNS)}|")
    traces, shed_points = {}, {}
    with tempfile.TemporaryDirectory() as directory:
        result_path = Path(directory) / "results.jsonl"
        sweep = ["sweep", "--json", f"--count={arguments.count}", f"--seed={arguments.seed}"]
        sweep += [f"--output={directory}", f"--results={result_path}"]
        for name, options in VARIANTS.items():
            summary = json.loads(run_zomara(arguments.program, sweep + options))
            print(format_table_row(name, summary), flush=True)
            if name in SCHEME_COLORS:
                shed_points[name] = read_shed_points(result_path)
                traces[name] = study_largest_trip(arguments.program, name, Path(directory))
    arguments.plot.parent.mkdir(parents=True, exist_ok=True)
    arguments.plot.write_text(format_plot(traces, shed_points))


if __name__ == "__main__":
    main()

#!/usr/bin/env python3
"""Compares `zomara outages --json` with totals computed from the plant's breakers.csv.

Read the report during `zomara run`, after the last closing. It shares no code with the product.
"""

import argparse
import csv
import json
import sys
from collections import defaultdict
from pathlib import Path

# Relays date an operation by the next sample, and measure load with 1% of noise.
TOLERANCES = {
    "outage_count": 0.0,
    "saifi": 0.001,
    "customer_minutes": 0.001,
    "saidi_minutes": 0.002,
    "unserved_mwh": 0.01,
    "compensation": 0.01,
}
ROUNDING_ERROR = 0.0001
CAUSE_GROUPS = {"adaptive": "automatic", "fallback": "automatic"}
OPERATOR_CAUSES = ("manual", "rotating")

Totals = dict[str, defaultdict[str, float]]


def read_rows(path: Path) -> list[dict[str, str]]:
    with path.open(newline="", encoding="utf-8-sig") as file:
        return list(csv.DictReader(file))


def compute_totals(breakers_path: Path, feeders_path: Path) -> Totals:
    """Returns the figures of all outages, and of each tariff and cause."""
    feeders = {row["feeder"]: row for row in read_rows(feeders_path)}
    totals: Totals = defaultdict(lambda: defaultdict(float))
    openings: dict[str, dict[str, str]] = {}
    for row in read_rows(breakers_path):
        if row["operation"] == "open":
            openings[row["feeder"]] = row
            continue
        opening, feeder = openings.pop(row["feeder"]), feeders[row["feeder"]]
        minutes = (float(row["time_s"]) - float(opening["time_s"])) / 60
        energy_mwh = max(float(opening["mw"]), 0) * minutes / 60
        for key in ("total", feeder["tariff"], CAUSE_GROUPS.get(opening["mode"], "operator")):
            served_count = sum(
                int(other["customers"])
                for other in feeders.values()
                if key != feeder["tariff"] or other["tariff"] == key
            )
            customer_count = int(feeder["customers"])
            totals[key]["outage_count"] += 1
            totals[key]["saifi"] += customer_count / served_count
            totals[key]["customer_minutes"] += customer_count * minutes
            totals[key]["saidi_minutes"] += customer_count * minutes / served_count
            totals[key]["unserved_mwh"] += energy_mwh
            totals[key]["compensation"] += energy_mwh * float(feeder["continuity_price"])
    if openings:
        sys.exit(f"{breakers_path} ends with open feeders: {', '.join(openings)}")
    return totals


def read_report(path: Path) -> Totals:
    """The plant cannot tell a manual shed from a rotating outage, so they are summed."""
    report = json.loads(path.read_text())
    totals: Totals = defaultdict(lambda: defaultdict(float))
    for row in [report["total"], *report["tariffs"], *report["causes"]]:
        key = row.get("tariff", row.get("cause", "total"))
        for name in TOLERANCES:
            totals["operator" if key in OPERATOR_CAUSES else key][name] += row[name]
    return totals


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    for name in ("report_json", "breakers_csv", "feeders_csv"):
        parser.add_argument(name, type=Path)
    arguments = parser.parse_args()
    reported = read_report(arguments.report_json)
    expected = compute_totals(arguments.breakers_csv, arguments.feeders_csv)
    mismatch_count = 0
    for key in sorted(expected.keys() | reported.keys()):
        for name, tolerance in TOLERANCES.items():
            value, expected_value = reported[key][name], expected[key][name]
            is_mismatch = abs(value - expected_value) > tolerance * expected_value + ROUNDING_ERROR
            mismatch_count += is_mismatch
            print(f"{key:20}{name:18}{value:14.4f}{expected_value:14.4f}{' WRONG' * is_mismatch}")
    return 1 if mismatch_count else 0


if __name__ == "__main__":
    sys.exit(main())

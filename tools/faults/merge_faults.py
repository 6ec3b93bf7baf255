#!/usr/bin/env python3
"""Copy a run record, and add the faults that monitor_hosts.py saw to the copy's faults.csv."""

import argparse
import csv
import json
import shutil
from pathlib import Path

from fault_inference import Gap, HostFault, Topology, infer_faults
from host_files import read_csv, read_log, read_node_hosts
from monitor_hosts import HEARTBEAT_PERIOD_S

# Injected faults must last longer. The product's own load can cause a shorter gap, and that must
# not excuse a broken promise.
MIN_FAULT_S = 2.0


def read_gaps(gap_path: Path, record_directory: Path) -> list[Gap]:
    """Return the gaps that overlap the run, in scenario seconds.

    Each is narrowed to its first and last missing heartbeat, between which the fault is certain.
    """
    run = json.loads((record_directory / "run.json").read_text())
    zero_s = run["monotonic_time_zero_ns"] / 1e9
    end_s = float(read_csv(record_directory / "frequency.csv")[-1]["time_s"])
    return [
        Gap(
            row["start_s"] + HEARTBEAT_PERIOD_S - zero_s,
            row["end_s"] - HEARTBEAT_PERIOD_S - zero_s,
            row["sender"],
            row["receiver"],
            row["type"],
        )
        for row in read_log(gap_path)
        if row["end_s"] > zero_s and row["start_s"] < zero_s + end_s
        if row["end_s"] - row["start_s"] >= MIN_FAULT_S
    ]


def append_faults(path: Path, faults: list[HostFault], node_hosts: dict[str, int]) -> None:
    with path.open("a", newline="") as file:
        csv.writer(file, lineterminator="\n").writerows(
            (f"{fault.start_s:.3f}", f"{fault.end_s:.3f}", node, fault.type, fault.direction)
            for fault in faults
            for node, host in node_hosts.items()
            if host == fault.host and not node.startswith("bus:")
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("plant_directory", type=Path, help="the directory of the plant's host")
    parser.add_argument("gap_path", type=Path, help="the output of monitor_hosts.py on that host")
    parser.add_argument("record_directory", type=Path)
    parser.add_argument("output_directory", type=Path, help="must not exist")
    arguments = parser.parse_args()
    node_hosts = read_node_hosts(arguments.plant_directory)
    gaps = read_gaps(arguments.gap_path, arguments.record_directory)
    faults = infer_faults(gaps, Topology(node_hosts))
    shutil.copytree(arguments.record_directory, arguments.output_directory)
    append_faults(arguments.output_directory / "faults.csv", faults, node_hosts)
    for fault in faults:
        name = f"{fault.type} ({fault.direction})" if fault.direction else fault.type
        print(f"host {fault.host}: {name} from {fault.start_s:.2f} to {fault.end_s:.2f} s")


if __name__ == "__main__":
    main()

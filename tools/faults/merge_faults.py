#!/usr/bin/env python3
"""Copy a run record, and add the faults that monitor_hosts.py saw to the copy's faults.csv."""

import argparse
import csv
import json
import shutil
from collections import Counter
from dataclasses import dataclass, replace
from pathlib import Path

from host_files import read_csv, read_log, read_node_hosts
from monitor_hosts import MIN_GAP_S

# Injected faults must last longer. The product's own load can cause a shorter gap, and that must
# not excuse a broken promise.
MIN_FAULT_S = 2.0


@dataclass(frozen=True, order=True)
class Gap:
    """An interval in which `receiver` got no heartbeat from `sender`."""

    start_s: float
    end_s: float
    sender: int
    receiver: int
    type: str


@dataclass(frozen=True, order=True)
class HostFault:
    start_s: float
    end_s: float
    host: int
    type: str


def subtract_fault(gaps: list[Gap], fault: HostFault) -> list[Gap]:
    """Return the parts of `gaps` that `fault` does not explain."""
    parts = []
    for gap in gaps:
        if fault.host in (gap.sender, gap.receiver):
            parts.append(replace(gap, end_s=min(gap.end_s, fault.start_s)))
            parts.append(replace(gap, start_s=max(gap.start_s, fault.end_s)))
        else:
            parts.append(gap)
    return [part for part in parts if part.end_s - part.start_s > MIN_GAP_S]


def find_faulty_host(gap: Gap, gaps: list[Gap], plant_host: int) -> int:
    """Return the end of the link that has more gaps at that time. The plant's host never fails."""
    midpoint_s = (gap.start_s + gap.end_s) / 2
    gap_counts = Counter(
        host
        for other in gaps
        if other.start_s < midpoint_s < other.end_s
        for host in (other.sender, other.receiver)
        if host != plant_host
    )
    return max(gap.sender, gap.receiver, key=lambda host: gap_counts[host])


def infer_faults(gaps: list[Gap], plant_host: int) -> list[HostFault]:
    faults = []
    while gaps:
        # Only the gaps that the plant's host saw itself distinguish a crash, a pause and isolation.
        gap = min(gaps, key=lambda gap: (gap.receiver != plant_host, gap.sender != plant_host, gap))
        host = find_faulty_host(gap, gaps, plant_host)
        # An `isolate` leaves the process bus intact, which the link to the plant's host carries.
        is_disconnected = gap.type == "isolate" and plant_host in (gap.sender, gap.receiver)
        fault_type = "disconnect" if is_disconnected else gap.type
        faults.append(HostFault(gap.start_s, gap.end_s, host, fault_type))
        gaps = subtract_fault(gaps, faults[-1])
    return sorted(faults)


def read_gaps(gap_path: Path, record_directory: Path) -> list[Gap]:
    """Return the gaps that overlap the run, in scenario seconds."""
    run = json.loads((record_directory / "run.json").read_text())
    zero_s = run["monotonic_time_zero_ns"] / 1e9
    end_s = float(read_csv(record_directory / "frequency.csv")[-1]["time_s"])
    return [
        Gap(
            row["start_s"] - zero_s,
            row["end_s"] - zero_s,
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
            (f"{fault.start_s:.3f}", f"{fault.end_s:.3f}", node, fault.type, "")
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
    faults = infer_faults(gaps, node_hosts["plant:0"])
    shutil.copytree(arguments.record_directory, arguments.output_directory)
    append_faults(arguments.output_directory / "faults.csv", faults, node_hosts)
    for fault in faults:
        print(f"host {fault.host}: {fault.type} from {fault.start_s:.2f} to {fault.end_s:.2f} s")


if __name__ == "__main__":
    main()

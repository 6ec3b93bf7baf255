#!/usr/bin/env python3
"""Upgrades a cluster from an earlier build, and checks that it loses no record and still sheds.

`online` follows CHANGELOG.md with `zomara apply`, while a restore runs. `offline` stops every host
during a restore, starts the new programs on the old data, and then restores the old backup.
Exit status: 0 if every check passes.
"""

import argparse
import os
import shutil
import sys
import time
import tomllib
from contextlib import ExitStack
from pathlib import Path
from typing import Any

from cluster import FIELD_HOST, SERVER_COUNT, Cluster
from history import Document, HistoryWriter

LISTS = ("/log", "/audit", "/incidents", "/settings")
STORE_NODE = ("--node", "hosts/centre-0/nodes/store-0.toml")
TAGGED_FEEDER, PROTECTED_FEEDER, REPRICED_FEEDER = "F003", "F012", "F017"
# Values that follow the present state, and are not stored.
DERIVED_KEYS = ("block_state", "active_price", "is_log_complete")


def find_lost_values(old: Any, new: Any, path: str) -> list[str]:
    """`new` may have further keys, and further items at the end of a list."""
    if isinstance(old, dict) and isinstance(new, dict):
        pairs = [(old[key], new.get(key), key) for key in old if key not in DERIVED_KEYS]
    elif isinstance(old, list) and isinstance(new, list) and len(old) <= len(new):
        pairs = list(zip(old, new, range(len(old))))
    else:
        return [] if old == new else [f"{path}: {old} became {new}"]
    return [
        message
        for old_value, new_value, key in pairs
        for message in find_lost_values(old_value, new_value, f"{path}/{key}")
    ]


class Upgrade:
    def __init__(self, directory: Path, old_directory: Path, new_directory: Path) -> None:
        self.directory, self.new_directory = directory, new_directory
        self.failure_count = 0
        self.install_programs(old_directory)
        history = HistoryWriter(directory / "history.jsonl")
        self.cluster = Cluster(directory / "bin/zomara", directory, history)
        self.cluster.write_deployment("", ("operator", "viewer"))

    def install_programs(self, source_directory: Path) -> None:
        """Replace the programs as a package manager does."""
        (self.directory / "bin").mkdir(exist_ok=True)
        for source in source_directory.glob("zomara*"):
            if source.is_file() and os.access(source, os.X_OK):
                shutil.copy(source, self.directory / "bin/new")
                (self.directory / "bin/new").rename(self.directory / "bin" / source.name)

    def check_true(self, name: str, is_passed: bool, detail: object) -> None:
        self.failure_count += not is_passed
        result = "held  " if is_passed else "BROKEN"
        print(f"{time.strftime('%X')} {result} {name}: {str(detail):.600}", flush=True)

    def read_lists(self) -> Document:
        lists = {path: self.cluster.list_items(path) for path in LISTS}
        return {**lists, "/tags": self.cluster.get_resource("/tags")["items"]}

    def check_lists(self, name: str, old_lists: Document) -> None:
        lost = find_lost_values(old_lists, self.read_lists(), "")
        counts = {path: len(items) for path, items in old_lists.items()}
        self.check_true(f"{name} keeps every record", not lost, lost or counts)

    def check_log(self) -> None:
        """Compare the log and the closings with the breakers' own counters."""
        self.cluster.wait_for_fleet()
        time.sleep(3)
        state_path = self.directory / "hosts" / FIELD_HOST / "data/plant-0/state.toml"
        breakers = tomllib.loads(state_path.read_text())["breakers"]
        for path in ("/log", "/closings"):
            expected = sorted(
                (feeder, index + 1)
                for feeder, row in breakers.items()
                for index in range(row["operation_count"] - (path == "/closings" and row["open"]))
            )
            entries = self.cluster.list_items(path)
            keys = sorted((row["feeder"], row["operation_count"]) for row in entries)
            detail = f"{len(keys)} entries; {set(keys) ^ set(expected)} differ"
            self.check_true(f"{path} lists each operation once", keys == expected, detail)
        self.check_true("the tagged feeder is open", breakers[TAGGED_FEEDER]["open"], TAGGED_FEEDER)

    def check_trip(self, unit: str) -> None:
        self.cluster.send_plant_request("/rows", {})
        self.cluster.disturb_plant("trip", unit)
        time.sleep(12)
        record = self.cluster.send_plant_request("/rows", {})["record"]
        loss_mw = sum(row["mw"] for row in record["losses"])
        shed_mw = sum(row["mw"] for row in record["breakers"] if row["operation"] == 0)
        nadir_hz = min(row["min_hz"] for row in record["frequency"])
        is_passed = abs(shed_mw - loss_mw) <= 0.1 * loss_mw and nadir_hz > 48.8
        detail = f"{shed_mw:.1f} MW for {loss_mw:.1f} MW, nadir {nadir_hz:.2f} Hz"
        self.check_true(f"the trip of {unit} is shed", is_passed, detail)

    def start_old_restore(self) -> tuple[Document, Document]:
        """Return the records in the backup, and those during the restore."""
        cluster = self.cluster
        cluster.wait_for_fleet()
        cluster.repeat_until_accepted("/settings", feeders=[PROTECTED_FEEDER], is_protected=True)
        cluster.repeat_until_accepted("/settings", feeders=[REPRICED_FEEDER], continuity_price=9)
        cluster.switch_locally(TAGGED_FEEDER, True)
        cluster.repeat_until_accepted("/tags", feeders=[TAGGED_FEEDER], is_tagged=True, note="crew")
        time.sleep(5)
        self.check_trip("G01")
        cluster.disturb_plant("start", "G01", "170", "--duration", "20")
        cluster.repeat_until_accepted("/restore")
        backup_lists = self.read_lists()
        cluster.run_program("store", "backup", "backup.db", *STORE_NODE)
        cluster.repeat_until_accepted("/tags", feeders=[PROTECTED_FEEDER], is_tagged=True, note="x")
        time.sleep(0.5)
        return backup_lists, self.read_lists()

    def apply_programs(self, hosts: list[str]) -> None:
        for host in hosts:
            self.cluster.run_program("apply", "--config", f"hosts/{host}")
            state = self.cluster.get_resource("/restore?limit=0")["restore"]
            print(f"{time.strftime('%X')} updated {host}; the restore is {state['status']}")

    def upgrade_online(self, stack: ExitStack) -> None:
        cluster = self.cluster
        cluster.start_hosts(stack)
        _, lists = self.start_old_restore()
        self.install_programs(self.new_directory)
        self.apply_programs(cluster.hosts[:SERVER_COUNT])
        state = cluster.wait_for_program("restore")
        self.check_true("the restore continues", state["status"] == "completed", state)
        self.check_lists("the servers' update", lists)
        time.sleep(10)
        self.check_trip("G03")
        self.apply_programs([FIELD_HOST])
        for supervisor in list(cluster.supervisors.values()):
            supervisor.kill()
            supervisor.wait()
        cluster.start_hosts(stack)
        self.check_log()
        cluster.repeat_until_accepted("/restore")
        cluster.wait_for_program("restore")
        time.sleep(10)
        self.check_trip("G02")
        self.check_log()
        self.check_lists("the relays' update", lists)

    def upgrade_offline(self, stack: ExitStack) -> None:
        cluster = self.cluster
        cluster.start_hosts(stack)
        backup_lists, lists = self.start_old_restore()
        stack.close()
        self.install_programs(self.new_directory)
        cluster.start_hosts(stack)
        self.check_log()
        self.check_lists("the data directory", lists)
        state = cluster.get_resource("/restore?limit=0")["restore"]
        self.check_true("the restore is kept", bool(state and state["switched_count"]), state)
        self.check_trip("G03")
        stack.close()
        cluster.run_program("store", "restore", "backup.db", "--accept-data-loss", *STORE_NODE)
        cluster.start_hosts(stack)
        time.sleep(20)  # The leader logs a lost operation again within this time.
        self.check_log()
        self.check_lists("the backup", backup_lists)
        alarms = [row["id"] for row in cluster.get_resource("/alarms")["items"]]
        self.check_true("the rollback has an alarm", "store_rolled_back" in alarms, alarms)
        state = cluster.get_resource("/restore?limit=0")["restore"]
        self.check_true("the backup's restore stops", state["status"] == "stopped", state)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("method", choices=("online", "offline"))
    parser.add_argument("old_directory", type=Path, help="of the earlier build's programs")
    parser.add_argument("new_directory", type=Path, help="such as build")
    parser.add_argument("output_directory", type=Path, help="must not exist")
    arguments = parser.parse_args()
    arguments.output_directory.mkdir(parents=True)
    upgrade = Upgrade(
        arguments.output_directory.resolve(), arguments.old_directory, arguments.new_directory
    )
    with ExitStack() as stack:
        (upgrade.upgrade_online if arguments.method == "online" else upgrade.upgrade_offline)(stack)
    return int(upgrade.failure_count > 0)


if __name__ == "__main__":
    sys.exit(main())

#!/usr/bin/env python3
"""Operates a real cluster while its nodes fail under a report storm, and checks each promise.

It shares no code with the product or its verdict. A run takes about 7 minutes on 4 cores.
Exit status: 0 if every promise held, 1 if one broke.
"""

import argparse
import os
import sys
import threading
import time
import traceback
from collections.abc import Callable, Iterator
from contextlib import ExitStack, suppress
from pathlib import Path

import operator_checks
import protection_checks
import record_checks
from cluster import GRID_DIRECTORY, SERVER_COUNT, Cluster, wait_until
from faults import FaultInjector
from history import HistoryWriter, read_history
from observers import Observers, make_webhook_server
from run_index import RunIndex
from workload import Workload

HISTORY_FILE_NAME = "history.jsonl"
CLIENT_PRIORITY = 15  # That of the servers.
SETTLING_S = 12  # Exceeds the 10 s for which a restarted node has an alarm.
LISTS = ("/log", "/closings", "/audit", "/alarms/history", "/settings")


def check_completion(run: RunIndex) -> Iterator[str]:
    for error in run.entries["error"]:
        yield f"at {run.format_time(error['time_s'])}, {error['message']}"


CHECKS = {
    "every step completed": check_completion,
    "1 shed and frequency": protection_checks.check_shed,
    "2 fresh table": protection_checks.check_tables,
    "3 order, with backup trip": protection_checks.check_order,
    "4 log": record_checks.check_log,
    "5 views": record_checks.check_views,
    "5 restore, in each island": operator_checks.check_restore,
    "closings": record_checks.check_closings,
    "manual shed": operator_checks.check_manual_shed,
    "rotating outage": operator_checks.check_rotation,
    "change control": protection_checks.check_change_control,
    "audit trail": record_checks.check_audit,
    "tags": record_checks.check_tags,
    "restart of every server": record_checks.check_restart,
    "outage accounting": record_checks.check_outages,
    "webhook": record_checks.check_webhook,
    "IEC 104 events": record_checks.check_iec104,
}


def call_recorded(history: HistoryWriter, function: Callable[[], None]) -> None:
    """A timeout is a finding, and the rest of the run is still checked."""
    try:
        function()
    except Exception as error:
        traceback.print_exc()
        history.add_entry("error", message=f"{function.__name__}: {error!r}")
        time.sleep(1)


def start_loops(
    history: HistoryWriter, stop: threading.Event, stack: ExitStack, *functions: Callable[[], None]
) -> None:
    """Repeat each function in its own thread until `stack` is closed."""

    def repeat_function(function: Callable[[], None]) -> None:
        while not stop.is_set():
            call_recorded(history, function)

    for function in functions:
        thread = threading.Thread(target=repeat_function, args=(function,))
        thread.start()
        stack.callback(thread.join)
    stack.callback(stop.set)


def record_lists(cluster: Cluster, label: str) -> None:
    lists = {path: cluster.list_items(path) for path in LISTS}
    tags, outages = cluster.get_resource("/tags")["items"], cluster.get_resource("/outages")
    cluster.history.add_entry(label, **lists, tags=tags, outages=outages)


def run_workload(cluster: Cluster, seed: int) -> None:
    history, stop = cluster.history, threading.Event()
    injector = FaultInjector(cluster, seed, stop)
    workload = Workload(cluster, seed, injector.relays_failed)
    with ExitStack() as stack:
        start_loops(
            history,
            stop,
            stack,
            injector.fail_relays,
            injector.fail_concentrator,
            injector.fail_coordinator,
            injector.fail_store_member,
            injector.impair_network,
            workload.write_tag,
        )
        for phase in workload.list_phases():
            print(time.strftime("%X"), phase.__name__, flush=True)
            history.add_entry("phase", name=phase.__name__)
            call_recorded(history, phase)


def record_run(program: Path, directory: Path, seed: int) -> None:
    history = HistoryWriter(directory / HISTORY_FILE_NAME)
    cluster = Cluster(program, directory, history)
    observers = Observers(cluster)
    with make_webhook_server(history, seed) as server, ExitStack() as hosts:
        cluster.write_deployment(
            f'grid = "{GRID_DIRECTORY}"\n'
            f'[webhook]\nurl = "http://127.0.0.1:{server.server_port}/"\n'
            '[[iec104.master]]\nname = "scada"\naddresses = ["127.0.0.1"]\n',
            ("operator", "viewer", "engineer", "approver"),
        )
        cluster.start_hosts(hosts)
        with suppress(PermissionError):  # Real clients do not wait for a core behind the relays.
            os.nice(-CLIENT_PRIORITY)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        cluster.wait_for_fleet()
        FaultInjector(cluster, seed, threading.Event()).start_storm()
        cluster.wait_for_fleet()
        time.sleep(3)
        history.add_entry("start", feeders=cluster.feeders, seed=seed)
        with ExitStack() as stack:
            start_loops(
                history,
                threading.Event(),
                stack,
                observers.poll_view,
                observers.poll_records,
                observers.poll_tables,
                observers.poll_plant,
                observers.poll_master,
                observers.poll_disk,
            )
            run_workload(cluster, seed)
            history.add_entry("end")
            time.sleep(SETTLING_S)
            cluster.wait_for_fleet()
            for version in sorted(observers.used_versions - {0}):
                cluster.send_request(0, f"/tables/{version}/ranking", timeout_s=3)
            record_lists(cluster, "final_lists")
        roles = ("store", "coordinator")
        servers = [f"{role}:{index}" for role in roles for index in range(SERVER_COUNT)]
        cluster.control_nodes(servers, "kill")
        cluster.control_nodes(servers, "start")
        time.sleep(3)
        wait_until(lambda: cluster.get_resource("/status")["is_synchronized"], "the store", 60)
        record_lists(cluster, "restarted_lists")


def check_history(path: Path) -> int:
    run = RunIndex(read_history(path))
    print(run.summarize_run())
    broken_count = 0
    for name, check in CHECKS.items():
        violations = list(check(run))
        broken_count += bool(violations)
        print(f"{name}: " + (f"BROKEN {len(violations)} times" if violations else "held"))
        for violation in violations[:8]:
            print(f"    {violation:.300}")
    return int(broken_count > 0)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path, help="for the history, logs and data")
    parser.add_argument("--program", type=Path, help="zomara; omit it to check an earlier run")
    parser.add_argument("--seed", type=int, default=1, help="of the faults and the feeders")
    arguments = parser.parse_args()
    if arguments.program:
        arguments.output_directory.mkdir(parents=True)
        record_run(arguments.program.resolve(), arguments.output_directory, arguments.seed)
    return check_history(arguments.output_directory / HISTORY_FILE_NAME)


if __name__ == "__main__":
    sys.exit(main())

#!/usr/bin/env python3
"""Trip units while a running deployment is changed, then judge every promise.

It runs the built-in grid on six hosts, each a loopback address of this machine. The restarts that
`zomara apply` logs are added to the record as faults. Exit status: 0 if every check passes.
"""

import argparse
import csv
import json
import os
import random
import shutil
import subprocess
import sys
import time
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from datetime import datetime
from itertools import groupby
from operator import itemgetter
from pathlib import Path
from typing import NamedTuple

from api_client import make_clients, send_http_request
from host_files import Document, read_csv, read_toml

CENTRES = ["centre-a", "centre-b", "centre-c"]
FIELDS = ["field-a", "field-b"]
ADDED_FEEDER = "F461"
ADDED_ROW = f"{ADDED_FEEDER},S03,1.0,100,industrial,1000,true"
RESTART_S = 0.1  # A restart is excused for this long, plus the 2 s that the promises allow.


class Outage(NamedTuple):
    start_s: float  # Unix time.
    end_s: float
    node: str
    type: str = "crash"
    direction: str = ""


def rank_added_feeder(record_directory: Path) -> None:
    """Rank it last and disarmed before it was added, as a record ranks every feeder."""
    feeders = read_csv(record_directory / "feeders.csv")
    feeders[-1]["initial_rank"] = str(len(feeders))
    rankings = []
    for _, group in groupby(read_csv(record_directory / "rankings.csv"), itemgetter("version")):
        rows = list(group)
        if len(rows) == len(feeders) - 1:
            added = {"rank": str(len(feeders)), "feeder": ADDED_FEEDER, "state": "disarmed"}
            rows.append(rows[-1] | added)
        rankings += rows
    for name, rows in (("feeders.csv", feeders), ("rankings.csv", rankings)):
        with (record_directory / name).open("w", newline="") as file:
            csv.writer(file).writerows([rows[0].keys(), *(row.values() for row in rows)])


class Cluster:
    def __init__(self, directory: Path, program_directory: Path, stack: ExitStack) -> None:
        self.directory = directory
        self.program_directory = program_directory
        self.stack = stack
        self.revision = 0
        self.processes: dict[str, subprocess.Popen] = {}  # By the name of their log.
        self.outages: list[Outage] = []
        self.install_programs()
        subnet = f"127.{random.randint(1, 254)}.{random.randint(0, 255)}"
        text = "testbed = true\n"
        for index, host in enumerate(["plant", *CENTRES, *FIELDS]):
            roles = ["store", "coordinator", "concentrator"] if host in CENTRES else ["relay"]
            text += f'[[host]]\nname = "{host}"\naddress = "{subnet}.{index + 1}"\n'
            text += f"roles = {json.dumps(roles if index else ['plant'])}\n"
        self.deployment = text + 'substations = ["S01", "S02"]\n'

    def install_programs(self) -> None:
        """Replace the programs as a package manager does."""
        (self.directory / "bin").mkdir(exist_ok=True)
        for source in self.program_directory.glob("zomara*"):
            if source.is_file() and os.access(source, os.X_OK):
                shutil.copy(source, self.directory / "bin/new")
                (self.directory / "bin/new").rename(self.directory / "bin" / source.name)

    def start_command(self, log_name: str, *arguments: str) -> subprocess.Popen:
        with (self.directory / f"{log_name}.log").open("w") as log:
            process = subprocess.Popen(
                ["bin/zomara", *arguments], cwd=self.directory, stdout=log, stderr=log
            )
        self.processes[log_name] = process
        self.stack.enter_context(process)
        self.stack.callback(process.terminate)
        return process

    def run_command(self, log_name: str, *arguments: str) -> str:
        status = self.start_command(log_name, *arguments).wait()
        output = (self.directory / f"{log_name}.log").read_text()
        if status != 0:
            sys.exit(f"zomara {' '.join(arguments)} exited with status {status}:\n{output}")
        return output

    def write_revision(self, *options: str) -> None:
        (self.directory / "deployment.toml").write_text(self.deployment)
        if self.revision > 0:
            options += ("--from", f"revision-{self.revision}")
        self.revision += 1
        name = f"revision-{self.revision}"
        self.run_command(name, "init", "deployment.toml", "--output", name, *options)
        plant_grid = self.directory / name / "plant/grid"
        if self.revision == 1:
            shutil.copytree(plant_grid, self.directory / "true-grid")
            header, *rows = (plant_grid / "feeders.csv").read_text().splitlines()
            rows = [f"{header},retired", *(f"{row},false" for row in rows), f"{ADDED_ROW},true\n"]
            (self.directory / "true-grid/feeders.csv").write_text("\n".join(rows))
        # The physical grid has every feeder throughout, whether or not it has a relay.
        shutil.copytree(self.directory / "true-grid", plant_grid, dirs_exist_ok=True)

    def start_host(self, host: str) -> None:
        shutil.copytree(self.directory / f"revision-{self.revision}" / host, self.directory / host)
        if self.revision > 1:  # This marker makes a testbed host join the run in progress.
            (self.directory / host / "data").mkdir()
            (self.directory / host / "data/running").touch()
        self.start_command(host, "up", "--config", host)

    def apply_revision(self, hosts: Iterable[str], *options: str) -> None:
        for host in hosts:
            start_time = time.monotonic()
            arguments = ["apply", f"revision-{self.revision}/{host}", "--config", host, *options]
            restart_count = 0
            for line in self.run_command(f"apply-{self.revision}-{host}", *arguments).splitlines():
                for node in line.partition(" restarting ")[2].split():
                    start_s = datetime.fromisoformat(line.split()[0]).timestamp()
                    self.outages.append(Outage(start_s, start_s + RESTART_S, node))
                    restart_count += 1
            elapsed_s = time.monotonic() - start_time
            print(f"revision {self.revision}, {host}: {restart_count} restarts, {elapsed_s:.1f} s")

    def read_api(self, path: str) -> Document:
        clients = make_clients(self.directory / "revision-1/client/operator.toml", 1)
        return next(filter(None, (client.send_request(path) for client in clients)), {})

    def wait_until(self, condition: Callable[[], object], description: str) -> None:
        while not condition():
            if self.processes["run"].poll() is not None:
                sys.exit(f"expected {description} before the run ended; see run.log")
            time.sleep(0.2)

    def record_outages(self, record_directory: Path) -> None:
        zero_s = json.loads((record_directory / "run.json").read_text())["time_zero_ns"] / 1e9
        feeders = read_csv(record_directory / "feeders.csv")
        with (record_directory / "faults.csv").open("a", newline="") as file:
            for start_s, end_s, node, *fault in sorted(self.outages):
                role, index = node.split(":")
                name = feeders[int(index)]["feeder"] if role == "relay" else node
                if role != "bus":
                    row = [f"{start_s - zero_s:.3f}", f"{end_s - zero_s:.3f}", name, *fault]
                    csv.writer(file, lineterminator="\n").writerow(row)


def rotate_keys(cluster: Cluster) -> None:
    old_key = read_toml(cluster.directory / "centre-a/nodes/coordinator-0.toml")["public_key"]
    for _ in range(3):
        cluster.write_revision("--rotate-keys")
        cluster.apply_revision([*CENTRES, "plant", *FIELDS])
    if any(old_key in path.read_text() for path in cluster.directory.glob("*/nodes/*.toml")):
        sys.exit("a node still accepts the old key of coordinator:0")


def upgrade_programs(cluster: Cluster) -> None:
    """Servers and relays restart at the same time, and use the whole fault budget."""
    cluster.install_programs()
    with ThreadPoolExecutor() as pool:
        servers = pool.submit(cluster.apply_revision, CENTRES)
        cluster.apply_revision(FIELDS, "--restart-percent", "10")
        servers.result()


def change_fleet(cluster: Cluster) -> None:
    """Add a feeder, retire one that has opened, replace a host and revoke an account."""
    cluster.wait_until(lambda: cluster.read_api("/log").get("items"), "an opening")
    entry = cluster.read_api("/log")["items"][0]
    shutil.copytree(cluster.directory / "true-grid", cluster.directory / "grid")
    rows = (cluster.directory / "grid/feeders.csv").read_text().splitlines()
    retired_index = int(entry["feeder"][1:]) - 1
    retired_row = rows[retired_index + 1].removesuffix("true,false")
    rows[retired_index + 1] = f"{retired_row}false,false"  # It must be unsheddable first.
    (cluster.directory / "grid/feeders.csv").write_text("\n".join(rows[:-1]))
    cluster.deployment = 'grid = "grid"\n' + cluster.deployment
    cluster.write_revision()
    cluster.apply_revision([*CENTRES, "plant", *FIELDS])

    rows[retired_index + 1] = f"{retired_row}false,true"
    rows[-1] = f"{ADDED_ROW},false\n"
    (cluster.directory / "grid/feeders.csv").write_text("\n".join(rows))
    cluster.deployment = (
        cluster.deployment.replace("field-b", "field-c").replace('.6"', '.7"')
        + '[[account]]\nname = "ana"\nrole = "operator"\n'
    )
    cluster.write_revision()
    start_s = time.time()
    cluster.apply_revision([*CENTRES, "plant"])
    cluster.processes["field-b"].terminate()
    cluster.start_host("field-c")
    # Each concentrator in turn stops serving the moved relays, which others may still hear.
    for node in read_toml(cluster.directory / "field-b/host.toml")["nodes"]:
        cluster.outages.append(Outage(start_s, time.time() + RESTART_S, node, "isolate", "inbound"))
    cluster.outages.append(Outage(start_s, start_s + 1000, f"relay:{retired_index}"))
    cluster.outages.append(Outage(start_s, time.time() + 1, f"relay:{len(rows) - 2}"))
    cluster.apply_revision(["field-a"])

    for path, expected_status in [("1/client/viewer.toml", 401), ("3/client/ana.toml", 200)]:
        for client in make_clients(cluster.directory / f"revision-{path}", 1):
            status, _ = send_http_request(client.connection, "/api/v1/status", client.token)
            if status != expected_status:
                sys.exit(f"revision-{path}: HTTP status {status}, expected {expected_status}")
    if not any(
        all(item[key] == entry[key] for key in ("feeder", "operation_count"))
        for item in cluster.read_api("/log")["items"]
    ):
        sys.exit(f"the log has lost the opening of the retired feeder {entry['feeder']}")
    armed_query = f"/table?search={ADDED_FEEDER}&state=armed&relay_mode=adaptive"
    cluster.wait_until(lambda: cluster.read_api(armed_query).get("items"), "the new feeder armed")


CHANGES = {"keys": rotate_keys, "programs": upgrade_programs, "fleet": change_fleet}


def run_change(cluster: Cluster, arguments: argparse.Namespace) -> None:
    scenario = f'grid = "true-grid"\nseed = {arguments.seed}\nduration_s = {arguments.duration}\n'
    for trip in arguments.trips:
        unit, at_s = trip.split("@")
        scenario += f'[[event]]\nat_s = {at_s}\ntype = "unit_trip"\nunit = "{unit}"\n'
    (cluster.directory / "scenario.toml").write_text(scenario)
    cluster.write_revision()
    for host in ["plant", *CENTRES, *FIELDS]:
        cluster.start_host(host)
    run = cluster.start_command("run", "run", "scenario.toml", "-o", "record", "--testbed", "plant")
    relay_count = len(list(cluster.directory.glob("*/nodes/relay-*.toml")))
    cluster.wait_until(
        lambda: cluster.read_api("/status").get("fleet", {}).get("armed_count") == relay_count,
        "every relay to be armed",
    )
    time.sleep(2)  # The run then starts.
    start_time = time.monotonic()
    CHANGES[arguments.change](cluster)
    print(f"The change took {time.monotonic() - start_time:.0f} s.")
    if run.wait() not in (0, 1):  # Its own verdict lacks the restarts.
        sys.exit((cluster.directory / "run.log").read_text())
    cluster.record_outages(cluster.directory / "record")
    rank_added_feeder(cluster.directory / "record")
    print(cluster.run_command("judge", "judge", "record", "--scenario", "scenario.toml"))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("change", choices=CHANGES)
    parser.add_argument("program_directory", type=Path, help="such as build or /usr/bin")
    parser.add_argument("output_directory", type=Path, help="must not exist")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--duration", type=float, default=120, help="of the record, in seconds")
    parser.add_argument(
        "--trips", nargs="+", metavar="UNIT@SECONDS", default=["G05@9", "G03@36", "G04@63"]
    )
    arguments = parser.parse_args()
    arguments.output_directory.mkdir(parents=True)
    with ExitStack() as stack:
        cluster = Cluster(arguments.output_directory, arguments.program_directory, stack)
        run_change(cluster, arguments)


if __name__ == "__main__":
    main()

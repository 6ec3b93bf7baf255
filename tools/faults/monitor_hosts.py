#!/usr/bin/env python3
"""Exchange heartbeats between a deployment's hosts, and print each gap as a line of JSON.

Run it on every host in place of `zomara up`, which it starts with its output on standard error.
Heartbeats carry what their sender hears, so the output on the plant's host covers every link. Times
are those of the local monotonic clock.
"""

import argparse
import contextlib
import json
import os
import select
import socket
import subprocess
import sys
import time
import uuid
from pathlib import Path

from host_files import Document, print_log_entry, read_toml

HEARTBEAT_PERIOD_S = 0.05
MIN_GAP_S = 0.5
REAL_TIME_PRIORITY = 10  # Above every node's.
MAX_DATAGRAM_SIZE = 65_535


def classify_gap(previous: Document, heartbeat: Document) -> str:
    if heartbeat["boot_id"] != previous["boot_id"]:
        return "crash"
    return "pause" if heartbeat["sequence"] == previous["sequence"] + 1 else "isolate"


class HostMonitor:
    def __init__(self, host_directory: Path) -> None:
        config = read_toml(host_directory / "host.toml")
        self.host_index = config["host_index"]
        # The supervisor uses only the TCP port of this number.
        self.endpoints = [(host["address"], host["port"]) for host in config["host"]]
        self.socket = socket.socket(type=socket.SOCK_DGRAM)
        self.socket.bind(self.endpoints[self.host_index])
        self.boot_id = uuid.uuid4().hex
        self.sequence = 0
        self.heartbeats: dict[int, Document] = {}
        # By sender and receiver: the first and the last reception since that link's latest gap.
        self.receive_times_s: dict[tuple[int, int], tuple[float, float]] = {}

    def exchange_heartbeats(self) -> None:
        """Send one heartbeat, and receive those of the other hosts for one period."""
        self.send_heartbeat()
        deadline_s = time.monotonic() + HEARTBEAT_PERIOD_S
        while select.select([self.socket], [], [], max(0, deadline_s - time.monotonic()))[0]:
            payload, source = self.socket.recvfrom(MAX_DATAGRAM_SIZE)
            if source in self.endpoints:
                self.handle_heartbeat(self.endpoints.index(source), json.loads(payload))

    def send_heartbeat(self) -> None:
        self.sequence += 1
        now_s = time.monotonic()
        ages_s = [
            (sender, round(now_s - first_s, 3), round(now_s - last_s, 3))
            for (sender, receiver), (first_s, last_s) in self.receive_times_s.items()
            if receiver == self.host_index
        ]
        payload = json.dumps({"boot_id": self.boot_id, "sequence": self.sequence, "ages_s": ages_s})
        for index, endpoint in enumerate(self.endpoints):
            if index != self.host_index:
                with contextlib.suppress(OSError):  # A partition can remove the route.
                    self.socket.sendto(payload.encode(), socket.MSG_DONTWAIT, endpoint)

    def handle_heartbeat(self, sender: int, heartbeat: Document) -> None:
        now_s = time.monotonic()
        gap_type = classify_gap(self.heartbeats.get(sender, heartbeat), heartbeat)
        self.heartbeats[sender] = heartbeat
        self.update_link((sender, self.host_index), now_s, now_s, gap_type)
        for peer, first_age_s, last_age_s in heartbeat["ages_s"]:
            self.update_link((peer, sender), now_s - first_age_s, now_s - last_age_s, "isolate")

    def update_link(
        self, link: tuple[int, int], first_s: float, last_s: float, gap_type: str
    ) -> None:
        """Record that `link` delivered heartbeats without a gap from `first_s` to `last_s`."""
        start_s, previous_s = self.receive_times_s.get(link, (first_s, last_s))
        if first_s - previous_s > MIN_GAP_S:
            start_s = first_s
            print_log_entry(
                sender=link[0], receiver=link[1], start_s=previous_s, end_s=first_s, type=gap_type
            )
        self.receive_times_s[link] = (start_s, max(previous_s, last_s))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("host_directory", type=Path)
    host_directory = parser.parse_args().host_directory
    # Without this privilege, an overloaded host can starve the monitor and be recorded as paused.
    with contextlib.suppress(PermissionError):
        policy = os.SCHED_FIFO | os.SCHED_RESET_ON_FORK
        os.sched_setscheduler(0, policy, os.sched_param(REAL_TIME_PRIORITY))
    monitor = HostMonitor(host_directory)
    monitor.send_heartbeat()  # A recorded crash must end before any node of this host runs.
    with subprocess.Popen(["zomara", "up", "--config", host_directory], stdout=sys.stderr) as nodes:
        while nodes.poll() is None:
            monitor.exchange_heartbeats()


if __name__ == "__main__":
    main()

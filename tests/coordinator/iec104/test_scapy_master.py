"""Runs a small cluster, and scapy as its master over TLS, through a failover and a restart."""

import argparse
import contextlib
import csv
import json
import os
import random
import shutil
import signal
import ssl
import subprocess
import tempfile
import time
import tomllib
from pathlib import Path

from scapy_master import REFUSED, TERMINATED, Master

COMMON_ADDRESS = 300
OPEN = 1
DEPLOYMENT = """grid = "{grid}"
fault_injection = true
account = [{{ name = "dispatch", role = "operator" }}, {{ name = "ems", role = "scada" }}]
[system]
nominal_hz = 60
[iec104]
port = {port}
common_address = {common_address}
tls = true
[[iec104.master]]
name = "control-centre"
addresses = ["127.0.0.1"]
certificate = "master.pem"
command_account = "dispatch"
telemetry_account = "ems"
[[host]]
name = "island"
address = "127.0.0.1"
first_port = {first_port}
roles = {roles}
"""


class Cluster(contextlib.ExitStack):
    def __init__(self, options, directory):
        super().__init__()
        self.options = options
        self.directory = directory
        issuer = ["-CA", "issuer.pem", "-CAkey", "issuer.key"]
        for name, signer in (("issuer", []), ("master", issuer), ("unknown", issuer)):
            subprocess.run(["openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-subj",
                            f"/CN={name}", "-keyout", f"{name}.key", "-out", f"{name}.pem",
                            *signer], cwd=directory, check=True, capture_output=True)
        roles = ["plant", "relay"] + ["store", "coordinator", "concentrator"] * 3
        (directory / "deployment.toml").write_text(DEPLOYMENT.format(
            grid=options.grid, port=options.port, first_port=options.port + 10,
            common_address=COMMON_ADDRESS, roles=json.dumps(roles)))
        self.run_command("init", "deployment.toml", "--output", "fleet")
        self.points = list(csv.DictReader(
            self.run_command("iec104-points", "deployment.toml").splitlines()))

    def find_address(self, signal_name, subject=""):
        return next(int(point["ioa"]) for point in self.points
                    if (point["signal"], point["subject"]) == (signal_name, subject))

    def run_command(self, *arguments):
        result = subprocess.run([self.options.programs / "zomara", *arguments], cwd=self.directory,
                                env={**os.environ, "ZOMARA_CONFIG": "fleet/client/operator.toml"},
                                capture_output=True, text=True)
        assert result.returncode == 0, result
        return result.stdout

    def list_items(self, command):
        return json.loads(self.run_command(command, "--limit", "0", "--json"))["items"]

    def start_host(self):
        log = self.enter_context(open(self.directory / "island.log", "a"))
        host = self.enter_context(subprocess.Popen(
            [self.options.programs / "zomara", "up", "--config", "fleet/island"],
            cwd=self.directory, stdout=log, stderr=log))
        self.callback(host.terminate)

    def kill_coordinator(self, index):
        host = tomllib.loads((self.directory / "fleet/island/host.toml").read_text())
        status = Path(host["runtime_directory"], f"status-1-coordinator:{index}").read_text()
        os.kill(int(status.split()[0]), signal.SIGKILL)

    def open_master(self, index, certificate="master", acknowledges=True):
        context = ssl.create_default_context(cafile=self.directory / "fleet/island/authority.pem")
        if certificate:
            context.load_cert_chain(self.directory / f"{certificate}.pem",
                                    self.directory / f"{certificate}.key")
        return Master(self.options.port + index, context, COMMON_ADDRESS, acknowledges)

    def wait_for_master(self, index, acknowledges=True, timeout_s=60):
        deadline = time.monotonic() + timeout_s
        while True:
            try:
                return self.open_master(index, acknowledges=acknowledges)
            except OSError:
                assert time.monotonic() < deadline, f"coordinator {index} accepts no connection"
                time.sleep(0.2)

    def wait_for_leader(self, timeout_s=20):
        deadline = time.monotonic() + timeout_s
        while (leader := json.loads(self.run_command("status", "--json"))["leader"]) is None:
            assert time.monotonic() < deadline, f"no leader for {timeout_s} s"
            time.sleep(0.2)
        return leader


def check_interrogation(cluster, master):
    armed_count = cluster.find_address("armed_relay_count")
    master.receive_until("every relay is armed", lambda: master.values.get(armed_count) == 48, 90)
    master.interrogate_station()
    assert set(master.values) == {int(point["ioa"]) for point in cluster.points
                                  if point["use"] == "monitor"}
    assert abs(master.values[cluster.find_address("frequency_hz")] - 60) < 0.2
    assert 30 < master.values[cluster.find_address("armed_mw")] < 80
    covered = cluster.find_address("unit_is_covered", "Turbine")
    master.receive_until("the largest trip is covered", lambda: master.values[covered] == 1)


def check_certificates(cluster):
    for certificate in ("unknown", None, "fleet/island/nodes/coordinator-0"):
        try:
            cluster.open_master(0, certificate)
        except (ssl.SSLError, ConnectionError):
            continue
        raise AssertionError(f"the station accepted the certificate {certificate}")


def check_telemetry(cluster, master):
    status = cluster.find_address("telemetry_status")
    with open(cluster.options.grid / "dispatch.csv") as file:
        outputs_mw = {row["unit"]: float(row["output_mw"]) for row in csv.DictReader(file)}
    for scale, expected_status in ((1000, 400), (1, 200)):
        for unit, output_mw in outputs_mw.items():
            master.write_state(cluster.find_address("unit_is_online", unit), True)
            master.write_set_point(cluster.find_address("unit_output_mw", unit), scale * output_mw)
        master.receive_until("the scan's status",
                             lambda: master.values.get(status) == expected_status)


def check_commands(cluster, master):
    shed = cluster.find_address("shed")
    assert master.write_set_point(shed, 1) == REFUSED
    assert master.operate_set_point(shed, 1) == TERMINATED
    master.receive_until("an opening", lambda: list_openings(cluster, master))
    assert master.operate_set_point(cluster.find_address("restore"), 1) == REFUSED
    audit = [(entry["operator"], entry["accepted"]) for entry in cluster.list_items("audit")]
    assert sorted(audit) == [("dispatch", False), ("dispatch", True)], audit


def list_openings(cluster, master):
    """Returns the feeder and the time in ms of each opening event."""
    feeders = {int(point["ioa"]): point["subject"] for point in cluster.points
               if point["signal"] == "feeder_position"}
    return [(feeders[address], round(time_s * 1000)) for address, state, time_s in master.events
            if address in feeders and state == OPEN]


def check_failover(cluster, index):
    """The leader dies with the events of a trip unacknowledged, and then every coordinator does."""
    first = cluster.open_master(index)
    first.receive_for(3)
    acknowledged_count = len(cluster.list_items("log"))
    first.acknowledges = False
    cluster.run_command("trip", "Engines", "--config", "fleet/island")
    time.sleep(5)
    log = sorted((entry["opened_s"], entry["feeder"]) for entry in cluster.list_items("log"))
    expected = {(feeder, round(time_s * 1000)) for time_s, feeder in log[acknowledged_count:]}
    assert len(expected) > 3, log
    for killed_indexes, next_index in (([index], (index + 1) % 3), (range(3), index)):
        for killed_index in killed_indexes:
            cluster.kill_coordinator(killed_index)
        master = cluster.wait_for_master(next_index, acknowledges=False)
        master.receive_until("the events", lambda: set(list_openings(cluster, master)) >= expected)
        assert sorted(list_openings(cluster, master)) == sorted(expected)
        tripped = cluster.find_address("unit_tripped", "Engines")
        master.receive_until("the alarm's event",
                             lambda: (tripped, 1) in (event[:2] for event in master.events))
        master.socket.close()
        cluster.wait_for_master(index, acknowledges=False).socket.close()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    for name, default in (("--programs", "build"), ("--grid", "examples/small-island")):
        parser.add_argument(name, type=lambda text: Path(text).resolve(), default=default)
    parser.add_argument("--port", type=int, default=random.randrange(10_000, 29_000))
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    options = parser.parse_args()
    directory = Path(tempfile.mkdtemp(prefix="zomara-iec104-"))
    print(f"A failure leaves its files in {directory}", flush=True)
    with Cluster(options, directory) as cluster:
        cluster.start_host()
        master = cluster.wait_for_master(0)
        check_interrogation(cluster, master)
        master.socket.close()
        check_certificates(cluster)
        follower = cluster.wait_for_master((cluster.wait_for_leader() + 1) % 3)
        check_telemetry(cluster, follower)
        check_commands(cluster, follower)
        follower.socket.close()
        check_failover(cluster, cluster.wait_for_leader())
    shutil.rmtree(directory)


if __name__ == "__main__":
    main()

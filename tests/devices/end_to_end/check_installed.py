"""Tests the installed package on simulated devices. scripts/check-systemd gives it a container.

`guide` runs every command of the installed commissioning guide. The other checks change a fleet
that runs under systemd, and trip the largest unit as `zomara apply` restarts a node.
"""

import argparse
import os
import random
import re
import socket
import subprocess
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from device_deployment import DeviceDeployment, start_deployment, wait_until
from test_commissioning import check_points, check_shed, list_armed_feeders, list_log_keys

GUIDE_PATH = Path("/usr/share/doc/zomara/docs/commissioning.md")
FAULT_HOLD_S = 2.1  # The promises excuse a relay for 2 s after its restart.


class InstalledDeployment(DeviceDeployment):
    def start_hosts(self):
        """Only creates their addresses, because each check starts the hosts in its own way."""
        assert [name for _, name in socket.if_nameindex()] == ["lo"], "expected a private network"
        self.run_shell("ip route add local 192.0.2.0/24 dev lo")
        self.revision = "fleet"
        self.restarts = []

    def run_shell(self, command):
        subprocess.run(["bash", "-ec", command], cwd=self.directory, check=True,
                       env={**os.environ, "ZOMARA_CONFIG": "fleet/client/engineer.toml"})

    def list_hosts(self):
        settings = tomllib.loads((self.directory / "island/deployment.toml").read_text())
        return [host["name"] for host in settings["host"]]

    def describe_devices(self):
        self.write_point_map(self.directory / "island/points.csv")
        self.run_shell(f"sed -i '/^frames_per_s/c frames_per_s = {min(self.options.frame_rates)}'"
                       " island/deployment.toml")

    def enable_unit(self, host):
        self.run_shell(f"cp -a {self.revision}/{host} /var/lib/zomara/\n"
                       f"systemctl enable --quiet --now zomara@{host}")

    def write_revision(self, options=""):
        previous, self.revision = self.revision, self.revision + "+"
        self.run_shell(f"zomara init island/deployment.toml --from {previous} {options}"
                       f" --output {self.revision} >/dev/null\n"
                       f"cp {self.revision}/client/authority.pem .; mv authority.pem fleet/client")

    def apply_revision(self, hosts):
        for host in hosts:
            command = ["zomara", "apply", f"{self.revision}/{host}", "--restart-percent", "10",
                       "--config", f"/var/lib/zomara/{host}"]
            with subprocess.Popen(command, cwd=self.directory, text=True, stdout=subprocess.PIPE,
                                  stderr=subprocess.STDOUT) as process:
                for line in process.stdout:
                    print(f"{host}: {line}", end="")
                    self.restarts += [(time.time(), node)
                                      for node in line.partition(" restarting ")[2].split()]
            assert process.returncode == 0, command


def follow_guide(deployment):
    def is_armed(feeder):
        return feeder not in deployment.read_json("shadow")["feeders"]

    grid = deployment.grid
    rows = (f"{index / 60},{60 - 2 * max(0, index / 60 - 3)}\n" for index in range(270))
    (deployment.directory / "trip.csv").write_text("time_s,frequency_hz\n" + "".join(rows))
    text = "".join(re.findall(r"```sh\n(.*?)```", GUIDE_PATH.read_text(), re.DOTALL))
    for command in re.split(r"\n(?=\S)", text.strip()):
        print(f"$ {command}")
        if command.startswith("zomara up"):
            for host in deployment.list_hosts():
                deployment.start_host(host)
            wait_until("a leader serves", lambda: deployment.run_command(
                "audit", must_succeed=False), 20)
            continue
        if command.startswith("curl"):
            url, token = deployment.read_account()
            deployment.run_shell(f"URL={url} TOKEN={token}\n{command} --fail-with-body --silent")
            deployment.start_telemetry()
            check_points(deployment)
            continue
        deployment.run_shell(command)
        if command.startswith("cp"):
            deployment.describe_devices()
        elif "wait until Harbour1" in command:
            wait_until("Harbour1 is armed", lambda: is_armed("Harbour1"), 36)
        elif "wait until none" in command:
            wait_until("all are armed", lambda: not deployment.read_json("shadow")["feeders"], 36)
        elif command.startswith("zomara shed"):
            wait_until("Harbour1 is logged", lambda: list_log_keys(deployment) == [("Harbour1", 1)])
            assert grid.list_open_feeders() == [0]
            time.sleep(2)
        elif command.startswith("zomara restore"):
            wait_until("Harbour1 closes", lambda: not grid.list_open_feeders(), 15)
    ranking = list_armed_feeders(deployment)
    check_shed(deployment, deployment.trip_largest_unit(), ranking, earlier_feeders={"Harbour1"})


def trip_during_restart(deployment, ranking):
    """Trips either just after a restart, or at about the time of the next."""
    generator = random.Random(deployment.options.seed)
    deadline = time.monotonic() + 90
    while not any(node.startswith(deployment.options.trip_at) for _, node in deployment.restarts):
        assert time.monotonic() < deadline, f"{deployment.options.trip_at} did not restart"
        time.sleep(0.002)
    time.sleep(generator.choice([0, 2.05]) + generator.uniform(0, 0.1))
    trip_time_s = time.time()
    loss_mw = deployment.trip_largest_unit()
    time.sleep(1)
    restarts = [(round(time_s - trip_time_s, 2), node) for time_s, node in deployment.restarts
                if time_s > trip_time_s - FAULT_HOLD_S]
    print(f"restarts, in seconds from the trip: {restarts}")
    check_shed(deployment, loss_mw, ranking, faulty_feeders={
        deployment.grid.feeders[int(node.removeprefix("relay:"))]
        for _, node in restarts if node.startswith("relay:")})


def rotate_keys(deployment, hosts):
    for _ in range(3):
        deployment.write_revision("--rotate-keys")
        deployment.apply_revision(hosts)


def upgrade_programs(deployment, hosts):
    deployment.run_shell("dpkg --install /zomara.deb >/dev/null")
    for host in hosts:
        deployment.apply_revision([host])
        deployment.run_shell(f"systemctl kill -s KILL --kill-whom=main zomara@{host}")
    time.sleep(2)
    for host in hosts:
        assert "restarting" not in subprocess.check_output(
            ["zomara", "apply", "--config", f"/var/lib/zomara/{host}"], text=True,
            stderr=subprocess.STDOUT)


def change_feeders(deployment, hosts):
    """Adds the last feeder, and retires the one before it."""
    retired_feeder = deployment.grid.feeders[-2]
    deployment.run_shell("tail -1 feeders.csv >>island/feeders.csv\n"
                         f"sed -i '/^{retired_feeder},/s/false$/true/' island/feeders.csv")
    deployment.describe_devices()
    deployment.write_revision()
    deployment.apply_revision(hosts)


def replace_host(deployment):
    """The new host has no operation counts, and must continue those of the log."""
    keys = list_log_keys(deployment)
    feeder = min(deployment.grid.list_open_feeders())
    host = deployment.grid.feeders[feeder].rstrip("0123456789").lower()
    deployment.run_shell(
        f"""sed -i '/"{host}"/{{s//"new"/;n;s/2\\.2/2.3/}}' island/deployment.toml""")
    deployment.write_revision()
    deployment.apply_revision(deployment.list_hosts()[:3])
    deployment.run_shell(f"systemctl disable --quiet --now zomara@{host}")
    deployment.enable_unit("new")
    deployment.apply_revision(deployment.list_hosts()[3:])
    for command in ("close_locally", "open_locally"):
        time.sleep(1)
        deployment.grid.send_command(command, feeder)
    keys = sorted(keys + [(deployment.grid.feeders[feeder], 2)])
    wait_until("the opening is logged once", lambda: list_log_keys(deployment) == keys)


CHANGES = {"keys": rotate_keys, "programs": upgrade_programs, "fleet": change_feeders}


def check_change(deployment, name):
    deployment.run_shell(f"cp -rL {deployment.options.grid} island")
    deployment.describe_devices()
    if name == "fleet":
        deployment.run_shell("sed '1s/$/,retired/;2,$s/$/,false/;$s/false/true/' "
                             "island/feeders.csv >feeders.csv\n"
                             "sed '$d' feeders.csv | sed '$s/true,false$/false,false/' "
                             ">island/feeders.csv\n"
                             "sed -i '$d' island/points.csv")
    deployment.run_command("init", "island/deployment.toml", "--output", "fleet")
    for host in deployment.list_hosts():
        deployment.enable_unit(host)
    deployment.start_telemetry()
    wait_until("arm is accepted",
               lambda: deployment.run_command("arm", "--all", must_succeed=False), 20)
    wait_until("the fleet is armed", lambda: re.search(r"\barmed\b", deployment.run_command(
        "table", must_succeed=False) or ""), 40)
    with ThreadPoolExecutor() as pool:
        trip = pool.submit(trip_during_restart, deployment, list_armed_feeders(deployment))
        CHANGES[name](deployment, deployment.options.hosts or deployment.list_hosts())
        trip.result()
    if name == "fleet":
        assert deployment.read_json("shadow")["feeders"] == deployment.grid.feeders[-1:]
        replace_host(deployment)


def main():
    parser = argparse.ArgumentParser(add_help=False)
    parser.add_argument("check", choices=["guide", *CHANGES])
    parser.add_argument("--trip-at", default="concentrator", help="a role or node that restarts")
    parser.add_argument("--hosts", nargs="+", help="upgrade only these")
    with start_deployment(__doc__, parents=[parser],
                          deployment_type=InstalledDeployment) as deployment:
        try:
            if deployment.options.check == "guide":
                follow_guide(deployment)
            else:
                check_change(deployment, deployment.options.check)
        except Exception:
            deployment.run_shell("set +e; tail -n 20 *.log; journalctl -u 'zomara@*' -o cat -n 100"
                                 " --no-pager; zomara table --limit 0; zomara log; zomara alarms")
            raise
        print(f"{deployment.options.check}: passed")


if __name__ == "__main__":
    main()

"""Trips the feeders of paused relays through their neighbours and the device gateway."""

import os
import signal
import time
import tomllib
from pathlib import Path

from device_deployment import DeviceDeployment, start_deployment, wait_until
from test_commissioning import check_points, check_shed, list_armed_feeders, run_checks


class BackupTripDeployment(DeviceDeployment):
    def write_files(self):
        super().write_files()
        path = self.directory / "deployment.toml"
        path.write_text(path.read_text().replace("[system]\n", "[system]\nbackup_trip = true\n"))

    def pause_relay(self, feeder):
        node = f"relay-{self.grid.feeders.index(feeder)}"
        host_directory = next(self.directory.glob(f"fleet/*/nodes/{node}.toml")).parent.parent
        config = tomllib.loads((host_directory / "host.toml").read_text())
        status_path = Path(config["runtime_directory"], f"status-1-{node.replace('-', ':')}")
        process_id = int(status_path.read_text().split()[0])
        os.kill(process_id, signal.SIGSTOP)
        self.callback(os.kill, process_id, signal.SIGCONT)


def check_backup_trip(deployment):
    shadowed_feeder = deployment.list_items("table")[0]["feeder"]
    deployment.run_command("arm", "--all")
    deployment.run_command("shadow", shadowed_feeder)
    wait_until("all but the cheapest feeder are armed",
               lambda: len(deployment.read_json("shadow")["feeders"]) == 1, 40)
    time.sleep(4)
    ranking = list_armed_feeders(deployment)
    paused_feeders = ranking[:2]
    for feeder in [shadowed_feeder, *paused_feeders]:
        deployment.pause_relay(feeder)
    check_shed(deployment, deployment.trip_largest_unit(), ranking)
    reporters = {entry["feeder"]: entry["reporter"] for entry in deployment.list_items("log")}
    assert shadowed_feeder not in reporters, reporters
    assert all(reporters[feeder] != feeder for feeder in paused_feeders), reporters


def main():
    with start_deployment(__doc__, deployment_type=BackupTripDeployment) as deployment:
        run_checks(deployment, [check_points, check_backup_trip])


if __name__ == "__main__":
    main()

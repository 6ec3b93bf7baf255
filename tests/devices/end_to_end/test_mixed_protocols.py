"""Runs hosts that have both Modbus and GOOSE breakers, with devices that wrap stNum and restart."""

import json
import select
import socket
import subprocess
import time

import test_commissioning as commissioning
from device_deployment import DeviceDeployment, start_deployment, wait_until
from goose_frames import DEVICE_INTERFACES, GATEWAY_INTERFACES, add_network, open_socket
from goose_server import MAX_STATE_NUMBER
from test_goose import count_rejections, wait_for_alarm_text


class MixedDeployment(DeviceDeployment):
    def __init__(self, options, directory):
        super().__init__(options, directory)
        # The first state has the last number, so the first opening wraps it.
        for server in self.goose_servers:
            server.blocks[0].fields["stNum"] = MAX_STATE_NUMBER - 1


def check_hosts_are_mixed(deployment):
    for host in ("north", "south"):
        directory = deployment.directory / "fleet" / host
        breakers = json.loads((directory / "grid/goose.json").read_text())["breakers"]
        assert 0 < len(breakers) < len(list(directory.glob("nodes/relay*"))), host


def check_wrap(deployment):
    """It follows the shed, whose log has shown that each opening was read."""
    servers = set(map(deployment.find_breaker_server, deployment.grid.list_open_feeders()))
    assert servers & set(deployment.goose_servers) and servers - set(deployment.goose_servers)
    assert not count_rejections(deployment)


def record_frames(server, frame_count):
    frames = []
    with open_socket(GATEWAY_INTERFACES[0]) as raw_socket:
        while len(frames) < frame_count:
            assert select.select([raw_socket], [], [], 5)[0], "no frame within 5 s"
            if server.blocks[0].fields["gocbRef"].encode() in (frame := raw_socket.recv(2000)):
                frames.append(frame)
    return frames


def check_replay_and_restart(deployment):
    """A recording shows a restored breaker open, and its device has failed."""
    grid = deployment.grid
    feeder = next(feeder for feeder in grid.list_open_feeders()
                  if deployment.find_breaker_server(feeder) in deployment.goose_servers)
    server = deployment.find_breaker_server(feeder)
    frames = record_frames(server, 3)
    wait_until("the restore is accepted", lambda: deployment.run_command(
        "restore", "--feeders", grid.feeders[feeder], must_succeed=False), 60)
    wait_until("the breaker closes", lambda: feeder not in grid.list_open_feeders())
    time.sleep(0.5)
    log_keys, write_count = commissioning.list_log_keys(deployment), server.write_count.value
    server.is_silent.value = True
    wait_for_alarm_text(deployment, "no frame within timeAllowedToLive")
    with open_socket(DEVICE_INTERFACES[0]) as raw_socket:
        for frame in frames:
            raw_socket.send(frame)
            time.sleep(0.2)
    wait_until("each frame is counted", lambda: count_rejections(deployment) == {"stale": 3})
    server.must_restart.value = True
    server.is_silent.value = False
    wait_until("the breakers are read again",
               lambda: not commissioning.list_alarm_feeders(deployment, "breaker_device_fault"))
    assert commissioning.list_log_keys(deployment) == log_keys
    assert server.write_count.value == write_count
    # The cause is in two alarms, and in the log once.
    assert deployment.read_logs().count(
        f"warning: GOOSE {server.blocks[0].fields['gocbRef']}: rejected a stale frame") == 1


def check_replaced_interface(deployment):
    """An interface that is moved to another network namespace and back keeps its index."""
    gateway, device = GATEWAY_INTERFACES[1], DEVICE_INTERFACES[1]
    interface_index = socket.if_nametoindex(gateway)
    subprocess.run(["ip", "link", "delete", gateway], check=True)
    add_network(gateway, device, "index", str(interface_index))
    with open_socket(device) as raw_socket:
        assert select.select([raw_socket], [], [], 5)[0], "no gateway publishes within 5 s"


def main():
    with start_deployment(__doc__, deployment_type=MixedDeployment,
                          protocols=["mixed"]) as deployment:
        commissioning.run_checks(deployment, [
            check_hosts_are_mixed, commissioning.check_points, commissioning.check_shadow_mode,
            commissioning.check_device_faults, commissioning.check_unit_trip, check_wrap,
            check_replay_and_restart, check_replaced_interface])


if __name__ == "__main__":
    main()

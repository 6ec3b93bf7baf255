"""Follows docs/commissioning.md on simulated GOOSE devices, with units' and lines' positions."""

import collections
import os
import re
import select
import signal
import struct
import subprocess
import time

import test_commissioning as commissioning
from device_deployment import DeviceDeployment, start_deployment, wait_until
from goose_frames import (DEVICE_INTERFACES, GATEWAY_INTERFACES, encode_frame, open_socket,
                          set_link_state)
from goose_server import VLAN_ID, ControlBlock, GooseFault, encode_position
from pmu_server import StreamFault
from simulated_grid import read_rows
from test_meters import wait_for_health

ETH_P_ALL = 3


def write_capture(raw_socket, path):
    with open(path, "wb", buffering=0) as file:
        file.write(struct.pack("=IHH8xII", 0xA1B2C3D4, 2, 4, 65535, 1))
        while select.select([raw_socket], [], []):
            frame = raw_socket.recv(2000)
            file.write(struct.pack("=4I", *divmod(time.time_ns() // 1000, 10**6), len(frame),
                                   len(frame)) + frame)


class GooseDeployment(DeviceDeployment):
    def __init__(self, options, directory):
        super().__init__(options, directory)
        self.line = read_rows(options.grid / "lines.csv")[0]["line"]
        # One PMU that takes commands and one that is spontaneous share a group and a port.
        for pmu in self.pmus[1::2]:
            pmu.set_data_address("239.192.0.1", options.first_port - 100)
        self.start_process(write_capture, open_socket(GATEWAY_INTERFACES[0], ETH_P_ALL),
                           directory / "goose.pcap")

    def write_files(self):
        super().write_files()
        text = "unit,stream,voltage_channel,current_channel,status_point\n"
        for pmu, server in zip(self.pmus, self.breaker_servers):
            for number, unit in enumerate(server.units, 1):
                name = self.grid.units[unit]["unit"]
                text += f"{name},{pmu.url},V1,I1 {name},{server.name}CTRL/GenXCBR{number}.Pos\n"
        (self.directory / "unit_points.csv").write_text(text)
        (self.directory / "line_points.csv").write_text(
            f"line,host,status_point\n{self.line},north,BAY1CTRL/LineXCBR1.Pos\n")
        path = self.directory / "deployment.toml"
        path.write_text('unit_points = "unit_points.csv"\nline_points = "line_points.csv"\n'
                        + path.read_text())


def wait_for_alarm_text(deployment, text):
    wait_until(f"an alarm has {text!r}", lambda: any(
        text in alarm["message"] and alarm["cleared_s"] is None
        for alarm in deployment.read_json("alarms")["items"]))


def count_rejections(deployment):
    counts = collections.Counter()
    for cause, count in re.findall(r'event="goose_frames_(\w+)",node="\S+"} (\d+)',
                                   deployment.read_metrics()):
        counts[cause] += int(count)
    return +counts


def list_open_lines(deployment):
    return [row["line"] for row in deployment.read_json("lines")["items"] if row["is_open"]]


def check_statuses(deployment):
    wait_for_health(deployment, ["healthy"] * len(deployment.pmus))
    for is_open in (True, False):
        deployment.breaker_servers[0].is_line_open.value = is_open
        wait_until(f"the line's is_open is {is_open}",
                   lambda: list_open_lines(deployment) == [deployment.line] * is_open)
    wait_until("a concentrator has accepted the line's position", lambda: re.search(
        r'event="line_positions_accepted",node="\S+"} [1-9]', deployment.read_metrics()))
    # Each frame has arrived twice.
    assert not count_rejections(deployment)


def check_failed_contact(deployment):
    """A valid position is one signal, which sheds nothing while the unit's power continues."""
    shadow_trips = deployment.list_items("shadow-log")
    deployment.breaker_servers[1].shows_units_offline.value = True
    time.sleep(1)
    deployment.breaker_servers[1].shows_units_offline.value = False
    time.sleep(0.5)
    assert deployment.list_items("shadow-log") == shadow_trips


def check_foreign_frames(deployment):
    """Each frame shows the first unit and the line open, and none may change them."""
    server = deployment.breaker_servers[0]
    block = ControlBlock(server.name, "Plant", server.blocks[1].app_id)
    frame = block.take_frame([encode_position(True, 0)] * (1 + len(server.units)), {})
    with open_socket(DEVICE_INTERFACES[0]) as raw_socket:
        raw_socket.send(frame[:-1])
        raw_socket.send(encode_frame(block.app_id, VLAN_ID, block.fields, has_simulation_bit=True))
        raw_socket.send(encode_frame(block.app_id, VLAN_ID + 1, block.fields))
        raw_socket.send(encode_frame(block.app_id, VLAN_ID, {**block.fields, "t": bytes(8)}))
    expected = dict.fromkeys(("malformed", "simulated", "mismatched", "stale"), 1)
    wait_until("each frame is counted", lambda: count_rejections(deployment) == expected)
    assert list_open_lines(deployment) == []


def check_invalid_inputs(deployment):
    causes = {GooseFault.INVALID: "invalid or questionable quality",
              GooseFault.TEST_QUALITY: "has test quality", GooseFault.TEST_FLAG: "simulation flag",
              GooseFault.REVISION: "confRev is 7, expected 10000",
              GooseFault.NEEDS_COMMISSIONING: "ndsCom is true"}
    server = deployment.breaker_servers[0]
    for fault, cause in causes.items():
        server.fault.value = fault
        wait_for_alarm_text(deployment, cause)
        assert list_open_lines(deployment) == []
    assert (commissioning.list_alarm_feeders(deployment, "breaker_device_fault")
            == commissioning.get_names(deployment, server.feeders))
    server.fault.value = GooseFault.NONE
    wait_until("the breakers are read again",
               lambda: not commissioning.list_alarm_feeders(deployment, "breaker_device_fault"))
    assert commissioning.list_log_keys(deployment) == []


def check_stream_fault_is_displayed(deployment):
    """Two control blocks, a unit and a line have more warnings than an alarm shows."""
    server, pmu = deployment.breaker_servers[0], deployment.pmus[1]
    server.fault.value = GooseFault.TEST_FLAG
    wait_for_alarm_text(deployment, " more. Feeders affected: 0.")
    pmu.fault.value = StreamFault.BAD_CHECKSUM
    wait_for_alarm_text(deployment, "checksum")
    server.fault.value, pmu.fault.value = GooseFault.NONE, StreamFault.NONE
    for alarm_id in ("stream_fault", "breaker_device_fault"):
        wait_until(f"{alarm_id} lists no feeder",
                   lambda name=alarm_id: not commissioning.list_alarm_feeders(deployment, name))


def check_network_loss(deployment):
    """The second network stays down for the rest of the test."""
    set_link_state(DEVICE_INTERFACES[1], "down")
    wait_for_alarm_text(deployment, f"frames are missing on {GATEWAY_INTERFACES[1]}")
    assert not commissioning.list_alarm_feeders(deployment, "breaker_device_fault")


def check_close_at_failover(deployment):
    """The breaker does not move, so only the gateways can know that it has had its pulse."""
    grid = deployment.grid
    feeder = grid.list_open_feeders()[-1]
    server = deployment.find_breaker_server(feeder)
    address = 2 * server.feeders.index(feeder) + 1
    process_ids = list(map(deployment.get_active_gateway_pid, ("north", "south")))
    server.is_stuck.value = True
    wait_until("the previous restore has ended",
               lambda: deployment.read_json("restore")["restore"]["status"] != "running")
    with deployment.start_command("restore", "--feeders", grid.feeders[feeder]) as command:
        wait_until("the close output is on", lambda: server.coils[address], 20, period_s=0.002)
        for process_id in process_ids:
            os.kill(process_id, signal.SIGKILL)
        time.sleep(1.5)
        command.terminate()
    assert (server.pulse_counts[address], server.coils[address]) == (1, 0)


def check_capture_with_tshark(deployment):
    """An independent decoder accepts every frame, and the gateways' numbers never restart."""
    names = ["_ws.expert", "goose.gocbRef", "frame.time_epoch", "goose.stNum", "goose.sqNum",
             "goose.timeAllowedtoLive", "vlan.id", "vlan.priority", "goose.boolean"]
    text = subprocess.run(["tshark", "-n", "-r", deployment.directory / "goose.pcap", "-Y",
                           'goose.gocbRef contains "SHED"', "-T", "fields",
                           *(f"-e{name}" for name in names)],
                          check=True, capture_output=True, text=True).stdout
    lines, previous_frames, active_outputs = text.splitlines(), {}, set()
    for line in lines:
        expert, block, *numbers, values = line.split("\t")
        time_s, state, sequence, lifetime_ms, vlan_id, priority = map(float, numbers)
        assert (expert, vlan_id, priority) == ("", VLAN_ID, 6), line
        last_state, last_sequence, last_values, expiry_s = previous_frames.get(
            block, (0, 0, "", time_s))
        if state == last_state:
            assert (sequence, values) == (last_sequence + 1, last_values), line
            assert time_s <= expiry_s, line
        else:
            assert state > last_state and sequence == 0, line
        previous_frames[block] = state, sequence, values, time_s + lifetime_ms / 1000
        active_outputs |= {index % 2 for index, value in enumerate(values.split(","))
                           if value in ("1", "True")}
    assert len(previous_frames) == len(deployment.breaker_servers) and active_outputs == {0, 1}
    # The devices' own encoder is checked too, on the frames that precede any fault.
    text = subprocess.run(["tshark", "-n", "-r", deployment.directory / "goose.pcap", "-c", "50",
                           "-O", "goose"], check=True, capture_output=True, text=True).stdout
    assert "BAY1CTRL/LLN0$GO$Plant" in text and "Expert Info" not in text, text
    print(f"tshark accepted {len(lines)} frames")


def main():
    with start_deployment(__doc__, deployment_type=GooseDeployment,
                          protocols=["goose"]) as deployment:
        commissioning.run_checks(deployment, [
            commissioning.check_points, commissioning.check_shadow_mode, check_statuses,
            check_failed_contact, check_foreign_frames, check_invalid_inputs,
            check_stream_fault_is_displayed, commissioning.check_device_faults, check_network_loss,
            commissioning.check_unit_trip,
            commissioning.check_default_supervision, commissioning.check_restore_after_disk_loss,
            check_close_at_failover, commissioning.check_local_opening, check_capture_with_tshark])


if __name__ == "__main__":
    main()

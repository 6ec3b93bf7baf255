"""Follows docs/commissioning.md on simulated devices."""

import os
import re
import shutil
import signal
import subprocess
import time

from device_deployment import start_deployment, wait_until
from pmu_server import StreamFault
from simulated_grid import SAMPLE_NS


def get_names(deployment, feeders):
    return {deployment.grid.feeders[feeder] for feeder in feeders}


def list_alarm_feeders(deployment, alarm_id):
    return {feeder for alarm in deployment.read_json("alarms")["items"]
            if alarm["id"] == alarm_id and alarm["cleared_s"] is None
            for feeder in alarm["feeders"]}


def list_log_keys(deployment):
    return sorted((entry["feeder"], entry["operation_count"])
                  for entry in deployment.list_items("log"))


def check_points(deployment):
    def has_fresh_tables():
        table = deployment.run_command("table", "--limit", "0", must_succeed=False) or ""
        return table.count(" adaptive") == table.count(" closed") == len(deployment.grid.feeders)
    wait_until("every relay has a table", has_fresh_tables, 60)
    for row in deployment.list_items("table"):
        sample = deployment.grid.get_sample(deployment.grid.feeders.index(row["feeder"]))
        assert abs(row["load_mw"] / sample.connected_mw - 1) < 0.1, (row, sample)
        assert row["is_shadowed"] and row["state"] == "disarmed", row
    assert not any(unit["is_covered"] for unit in deployment.read_json("coverage")["items"])


def check_frames_with_tshark(deployment):
    """An independent decoder accepts the product's commands, and the frames that it is given."""
    time_ns = deployment.grid.newest_index.value * SAMPLE_NS
    frames = [frame for pmu in deployment.pmus for frame in
              (pmu.last_command.raw, pmu.encode_configuration(), pmu.encode_data(time_ns))]
    capture = deployment.directory / "frames.pcap"
    subprocess.run(["text2pcap", "-u", "4713,4713", "-", capture], check=True, capture_output=True,
                   input="".join(f"0000 {frame.hex(' ')}\n" for frame in frames).encode())
    text = subprocess.run(["tshark", "-n", "-r", capture, "-O", "synphasor"], check=True,
                          capture_output=True, text=True).stdout
    assert text.count("Checksum Status: Good") == len(frames) and "Malformed" not in text, text
    voltages = [float(value) for value in re.findall(r'"V1 *", +([\d.]+)V', text)]
    assert len(voltages) == len(deployment.pmus), text
    assert all(17_000 < volts < 21_000 for volts in voltages), voltages


def check_shadow_mode(deployment):
    # Arming takes 30 s, during which this check and the next run.
    deployment.run_command("arm", "--all")
    cheapest_feeders = [row["feeder"] for row in deployment.list_items("table")[:2]]
    deployment.run_command("shadow", ",".join(cheapest_feeders))
    deployment.run_command("arm", cheapest_feeders[1])
    time.sleep(3)
    loss_mw = deployment.trip_largest_unit()
    time.sleep(1)
    deployment.reset_grid()
    wait_until("shadow trips cover the loss", lambda: 0.8 * loss_mw <= sum(
        trip["load_mw"] for trip in deployment.list_items("shadow-log")
        if trip["cause"] == "adaptive"))
    assert deployment.run_command("shed", "5", must_succeed=False) is None
    assert not any(server.write_count.value for server in deployment.breaker_servers)
    assert list_log_keys(deployment) == []


def check_device_faults(deployment):
    def wait_for_alarm(alarm_id, feeders):
        expected = get_names(deployment, feeders)
        wait_until(f"{alarm_id} lists {sorted(expected)}",
                   lambda: list_alarm_feeders(deployment, alarm_id) == expected)

    for pmu, fault, cause in zip(deployment.pmus, list(StreamFault)[1:],
                                 ("no frames", "after their time stamps", "checksum", "lost")):
        pmu.fault.value = fault
        wait_for_alarm("stream_fault", pmu.feeders)
        assert cause in deployment.run_command("alarms")
        pmu.fault.value = StreamFault.NONE
    server = deployment.breaker_servers[0]
    server.is_silent.value = True
    wait_for_alarm("breaker_device_fault", server.feeders)
    wait_for_alarm("breaker_unknown", server.feeders)
    server.is_silent.value = False
    for alarm_id in ("stream_fault", "breaker_device_fault", "breaker_unknown"):
        wait_for_alarm(alarm_id, [])


def list_armed_feeders(deployment):
    return [row["feeder"] for row in deployment.list_items("table") if row["state"] == "armed"]


def check_shed(deployment, loss_mw, ranking, faulty_feeders=(), earlier_feeders=()):
    """Judges the newest trip after 10 s. `earlier_feeders` had opened once before it."""
    grid, nominal_hz = deployment.grid, deployment.options.nominal_hz
    time.sleep(max(deployment.trip_times_s.values()) + 10 - time.time())
    opened = get_names(deployment, grid.list_open_feeders())
    shed_mw = sum(grid.get_sample(feeder).connected_mw for feeder in grid.list_open_feeders())
    print(f"loss {loss_mw:.1f} MW, shed {shed_mw:.1f} MW on {len(opened)} feeders, nadir "
          f"{grid.nadir_hz.value:.2f} Hz, {grid.get_frequency_hz():.2f} Hz after 10 s")
    last_pulse_ns = max(max(server.pulse_times_ns) for server in deployment.breaker_servers)
    delay_s = last_pulse_ns / 1e9 - max(deployment.trip_times_s.values())
    print(f"last trip coil written {1000 * delay_s:.0f} ms after the loss")
    assert abs(shed_mw / loss_mw - 1) <= 0.1
    assert grid.nadir_hz.value > 0.976 * nominal_hz
    assert grid.get_frequency_hz() > 0.996 * nominal_hz
    assert set(ranking[:max(map(ranking.index, opened))]) - opened <= set(faulty_feeders)
    earlier_keys = [(feeder, 1) for feeder in earlier_feeders]
    keys = [(feeder, 1 + (feeder in earlier_feeders)) for feeder in opened]
    assert list_log_keys(deployment) == sorted(earlier_keys + keys)
    assert {entry["cause"] for entry in deployment.list_items("log")
            if entry["feeder"] not in {*faulty_feeders, *earlier_feeders}} == {"adaptive"}
    assert not any(any(server.coils) for server in deployment.breaker_servers)


def check_unit_trip(deployment):
    wait_until("all but the cheapest feeder are armed",
               lambda: len(deployment.read_json("shadow")["feeders"]) == 1, 40)
    time.sleep(1)
    ranking = list_armed_feeders(deployment)
    # A relay without measurements still follows the fleet's rounds, so order holds for it too.
    lost_pmus = deployment.pmus[:len(deployment.pmus) // 12]
    for pmu in lost_pmus:
        pmu.fault.value = StreamFault.SILENT
    time.sleep(0.5)
    # Each host loses its active gateway: one at the loss, and one while trip coils are on.
    north_pid, south_pid = map(deployment.get_active_gateway_pid, ("north", "south"))
    os.kill(south_pid, signal.SIGSTOP)
    loss_mw = deployment.trip_largest_unit()
    wait_until("a trip coil is on", lambda: any(deployment.breaker_servers[0].coils))
    os.kill(north_pid, signal.SIGKILL)
    wait_until("the failover raises an alarm",
               lambda: "device_gateway_down" in deployment.run_command("alarms"))
    check_shed(deployment, loss_mw, ranking)
    for pmu in lost_pmus:
        pmu.fault.value = StreamFault.NONE


def check_default_supervision(deployment):
    """Without remote_point and lockout_point, `restore --all` must skip a shed feeder."""
    exclusions = {True: set(), False: set()}
    for row in deployment.read_json("restore")["items"]:
        feeder = deployment.grid.feeders.index(row["feeder"])
        exclusions[deployment.is_supervised(feeder)].add(row["exclusion"])
    assert exclusions[False] == {"unobserved"} and "none" in exclusions[True], exclusions


def check_restore_after_disk_loss(deployment):
    grid = deployment.grid
    feeder = deployment.restored_feeder = grid.list_open_feeders()[0]
    deployment.shed_log_keys = list_log_keys(deployment)
    process_ids = subprocess.check_output(
        ["pgrep", "--parent", str(deployment.hosts["north"].pid), "zomara-devices"]).split()
    # The pause outlasts the process bus's ring, so only the leader still has the counts.
    for signal_number in (signal.SIGSTOP, signal.SIGKILL):
        shutil.rmtree(deployment.directory / "fleet/north/data/devices", ignore_errors=True)
        for process_id in process_ids:
            os.kill(int(process_id), signal_number)
        time.sleep(0.5)
    wait_until("the counters are saved again",
               lambda: list(deployment.directory.glob("fleet/north/data/devices/*.csv")))
    wait_until("the restore is accepted", lambda: deployment.run_command(
        "restore", "--feeders", grid.feeders[feeder], must_succeed=False), 30)
    wait_until("the breaker closes", lambda: feeder not in grid.list_open_feeders())


def check_local_opening(deployment):
    """It follows `check_restore_after_disk_loss`."""
    grid, feeder = deployment.grid, deployment.restored_feeder
    expected_keys = sorted(deployment.shed_log_keys + [(grid.feeders[feeder], 2)])
    time.sleep(0.5)
    grid.send_command("open_locally", feeder)
    wait_until("the opening is logged once", lambda: list_log_keys(deployment) == expected_keys)


def run_checks(deployment, checks):
    for check in checks:
        start_s = time.monotonic()
        check(deployment)
        print(f"{check.__name__}: passed in {time.monotonic() - start_s:.1f} s", flush=True)


def main():
    with start_deployment(__doc__) as deployment:
        run_checks(deployment, [check_points, check_frames_with_tshark, check_shadow_mode,
                                check_device_faults, check_unit_trip, check_default_supervision,
                                check_restore_after_disk_loss, check_local_opening])


if __name__ == "__main__":
    main()

"""Measures the time from a PMU's sending a frame to the Modbus server's setting the trip coil.

It uses fixed stages, because each of their trips follows from one frame and no message.
"""

import re
import time

from device_deployment import start_deployment, wait_until
from simulated_grid import SAMPLE_NS

TRIP_COUNT = 6


def measure_trip(deployment):
    start_ns = time.time_ns()
    deployment.trip_largest_unit()
    time.sleep(2)
    commands = {name: (float(delay_ms), float(sample_s)) for name, delay_ms, sample_s in re.findall(
        r"(\S+): open command sent (\S+) ms after sample ([\d.]+)", deployment.read_logs())}
    latencies_ms = []
    for pmu, server in zip(deployment.pmus, deployment.breaker_servers):
        for feeder, pulse_ns in zip(server.feeders, server.pulse_times_ns[::2]):
            if pulse_ns > start_ns:
                delay_ms, sample_s = commands[deployment.grid.feeders[feeder]]
                sample_index = round(sample_s * 1e9 / SAMPLE_NS)
                send_ns = pmu.get_send_time_ns(sample_index)
                latencies_ms.append(((sample_index * SAMPLE_NS - send_ns) / 1e6 + delay_ms,
                                     (pulse_ns - send_ns) / 1e6))
    deployment.reset_grid()
    time.sleep(2)
    return latencies_ms


def main():
    with start_deployment(__doc__, "fixed_stages") as deployment:
        wait_until("arm is accepted",
                   lambda: deployment.run_command("arm", "--all", must_succeed=False), 60)
        time.sleep(2)
        wait_until("the fleet is armed", lambda: not deployment.read_json("shadow")["feeders"], 40)
        rows = [row for _ in range(TRIP_COUNT) for row in measure_trip(deployment)]
        for name, values in zip(("Modbus request", "coil"), map(sorted, zip(*rows))):
            print(f"{len(values)} openings, to the {name}: p50 {values[len(values) // 2]:.2f} ms, "
                  f"p99 {values[len(values) * 99 // 100]:.2f} ms, maximum {values[-1]:.2f} ms")
        assert len(deployment.list_items("log")) == len(rows)


if __name__ == "__main__":
    main()

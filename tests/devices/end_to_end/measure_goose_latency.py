"""Measures the time from a unit's GOOSE contact frame until devices receive the trip frames.

The contact frame leaves about 1 ms after the unit's current stops, at any phase of the samples.
"""

import argparse
import random
import time

from device_deployment import start_deployment, wait_until
from test_goose import GooseDeployment


def measure_trip(deployment, unit):
    """Returns the delay of each trip frame of the first second, in ms."""
    time.sleep(deployment.options.pause_s + random.uniform(0, 0.02))
    loss_mw = deployment.trip_unit(unit)
    time.sleep(1)
    contact_ns = max(server.plant_change_ns.value for server in deployment.breaker_servers)
    delays_ms = sorted((pulse_ns - contact_ns) / 1e6 for server in deployment.breaker_servers
                       for pulse_ns in server.pulse_times_ns[::2] if pulse_ns > contact_ns)
    grid = deployment.grid
    shed_mw = sum(grid.get_sample(feeder).connected_mw for feeder in grid.list_open_feeders())
    print(f"{unit}: {shed_mw:.1f} of {loss_mw:.1f} MW, at", *(f"{ms:.0f}" for ms in delays_ms),
          flush=True)
    deployment.reset_grid()
    return delays_ms or [float("inf")]


def main():
    parser = argparse.ArgumentParser(add_help=False)
    parser.add_argument("--trips", type=int, default=20)
    parser.add_argument("--pause-s", type=float, default=15)
    with start_deployment(__doc__, parents=[parser], deployment_type=GooseDeployment,
                          protocols=["goose"]) as deployment:
        wait_until("arm is accepted",
                   lambda: deployment.run_command("arm", "--all", must_succeed=False), 60)
        time.sleep(2)
        wait_until("the fleet is armed", lambda: not deployment.read_json("shadow")["feeders"], 40)
        units = [unit for unit, output_mw in deployment.grid.unit_mw.items() if output_mw > 0]
        trips = [measure_trip(deployment, units[index % len(units)])
                 for index in range(deployment.options.trips)]
        for name, values in (("first frame", sorted(delays[0] for delays in trips)),
                             ("every frame", sorted(sum(trips, [])))):
            print(f"{name}: {len(values)} values, p50 {values[len(values) // 2]:.1f} ms, "
                  f"p99 {values[len(values) * 99 // 100]:.1f} ms, maximum {values[-1]:.1f} ms")


if __name__ == "__main__":
    main()

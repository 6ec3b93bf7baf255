"""Runs sheds, restores, tags and a crew's openings among random device and node faults. Judged by
the plant's and the devices' own record, no closing may be wrong, and the log must list exactly the
true openings. An even --seed maps the devices' counters. A round takes about 90 s."""

import argparse
import collections
import contextlib
import math
import multiprocessing
import os
import random
import signal
import threading
import time
import tomllib
from pathlib import Path

from device_deployment import DeviceDeployment, start_deployment, wait_until
from faulty_breaker_server import FaultyBreakerServer, WriteFault

BREAKERS_PER_DEVICE = 4
# No measurement tells a crew's opening from the effect of a trip that is written this close to it.
COINCIDENCE_S = 0.7


class FaultyDeployment(DeviceDeployment):
    def __init__(self, options, directory):
        super().__init__(options, directory)
        self.pulses = multiprocessing.SimpleQueue()
        self.breaker_servers = [
            FaultyBreakerServer(self.grid, feeders[start:start + BREAKERS_PER_DEVICE], self.pulses)
            for feeders in self.grid.substations.values()
            for start in range(0, len(feeders), BREAKERS_PER_DEVICE)]
        self.has_counters = options.seed % 2 == 0

    def is_supervised(self, feeder):
        """`restore --all` then closes every breaker that it can, and each closing is judged."""
        return True


class History:
    def __init__(self, deployment):
        self.deployment, self.grid = deployment, deployment.grid
        self.random = random.Random(deployment.options.seed)
        self.openings = collections.defaultdict(list)  # Times, by feeder.
        self.crew_times = collections.defaultdict(list)
        self.pulses = []
        self.tags = collections.defaultdict(list)  # [confirmed_s, removed_s], by feeder.
        self.threads = []
        self.open_feeders = set()
        # Sheds reach only the cheapest feeders, so the faults are aimed at those.
        self.targets = [self.grid.feeders.index(row["feeder"])
                        for row in deployment.list_items("table")[:8]]
        threading.Thread(target=self.record_plant, daemon=True).start()

    def record_plant(self):
        while True:
            open_feeders = set(self.grid.list_open_feeders())
            for feeder in open_feeders - self.open_feeders:
                self.openings[feeder].append(time.time())
                server = self.deployment.find_breaker_server(feeder)
                server.counters[server.feeders.index(feeder)] += 1
            self.open_feeders = open_feeders
            while not self.deployment.pulses.empty():
                self.pulses.append(self.deployment.pulses.get())
            time.sleep(0.01)

    def start_action(self, action, *arguments):
        print(f"{time.time():.3f} {action.__name__}{arguments}", flush=True)
        self.threads.append(threading.Thread(target=action, args=arguments))
        self.threads[-1].start()

    def send_command(self, *arguments):
        return self.deployment.run_command(*arguments, must_succeed=False)

    def open_locally(self, feeder):
        if feeder not in self.open_feeders:
            self.crew_times[feeder].append(time.time())
            self.grid.send_command("open_locally", feeder)

    def tag_feeder(self, feeder):
        if self.send_command("tag", self.grid.feeders[feeder], "--note", "crew") is not None:
            self.tags[feeder].append([time.time(), math.inf])

    def fail_device(self, feeder, response_time_s, outage_s, write_fault):
        server = self.deployment.find_breaker_server(feeder)
        server.response_time_s.value, server.fault_outage_s.value = response_time_s, outage_s
        server.write_fault.value = write_fault
        if not write_fault:
            server.outage_end_s.value = time.time() + outage_s

    def fail_node(self, node, pause_s):
        """Pauses `node`, or kills it if `pause_s` is 0."""
        for path in self.deployment.directory.glob("fleet/*/host.toml"):
            directory = Path(tomllib.loads(path.read_text())["runtime_directory"])
            with contextlib.suppress(OSError):
                pid = int((directory / f"status-1-{node}").read_text().split()[0])
                os.kill(pid, signal.SIGSTOP if pause_s else signal.SIGKILL)
                time.sleep(pause_s)
                os.kill(pid, signal.SIGCONT)

    def start_device_fault(self):
        choose = self.random.choice
        self.start_action(self.fail_device, choose(self.targets), choose([0, 0, 0.03, 0.1, 0.19]),
                          choose([0, 0.3, 1.5, 5]), choose(list(WriteFault)))

    def run_faults(self, duration_s, *command):
        """Runs `command` among `duration_s` of faults, and then heals them."""
        for _ in range(3):
            self.start_device_fault()
        self.start_action(self.send_command, *command)
        choose, end_s = self.random.choice, time.time() + duration_s
        while time.time() < end_s:
            time.sleep(self.random.uniform(0, 1.5))
            feeder, draw = choose(self.targets), self.random.random()
            if draw < 0.3:
                self.start_device_fault()
            elif draw < 0.42:
                self.start_action(self.open_locally, feeder)
            elif draw < 0.46:
                self.start_action(self.tag_feeder, feeder)
            else:
                gateway = f"devices:{choose([1, 2, 1001, 1002])}"
                server = f"{choose(['coordinator', 'concentrator'])}:{choose(range(3))}"
                node = choose([f"relay:{feeder}", gateway] * 3 + [server])
                self.start_action(self.fail_node, node, choose([0, 0.3, 1.5]))
        for server in self.deployment.breaker_servers:
            server.clear_faults()
        while self.threads:
            self.threads.pop().join()
        time.sleep(3)
        self.send_command("abort")
        time.sleep(3)

    def run_round(self):
        for _ in range(2):
            self.run_faults(7, "shed", str(self.random.choice([4, 6])))
        time.sleep(32)
        self.run_faults(20, "restore", "--all")
        for feeder, tags in self.tags.items():
            for tag in tags:
                tag[1] = min(tag[1], time.time())
            self.send_command("tag", self.grid.feeders[feeder], "--remove")
        for feeder in self.open_feeders:
            self.grid.send_command("close_locally", feeder)
            time.sleep(0.5)
        time.sleep(4)

    def find_cause(self, feeder, opened_s):
        """Returns "crew", "command" or "both"."""
        if not any(0 <= opened_s - crew_s < 0.2 for crew_s in self.crew_times[feeder]):
            return "command"
        is_commanded = any(pulse[1:] == (feeder, 0) and abs(pulse[0] - opened_s) < COINCIDENCE_S
                           for pulse in self.pulses)
        return "both" if is_commanded else "crew"

    def list_errors(self):
        errors = []
        for pulse_s, feeder, is_close in self.pulses:
            opened_s = max((time_s for time_s in self.openings[feeder] if time_s < pulse_s),
                           default=0)
            if is_close and (self.find_cause(feeder, opened_s) == "crew"
                             or any(start < pulse_s < end for start, end in self.tags[feeder])):
                errors.append(f"wrong closing of feeder {feeder} at {pulse_s:.3f}")
        expected = {(feeder, index + 1): time_s for feeder, times_s in self.openings.items()
                    for index, time_s in enumerate(times_s)}
        causes = collections.Counter()
        for entry in self.deployment.list_items("log"):
            feeder = self.grid.feeders.index(entry["feeder"])
            opened_s = expected.pop((feeder, entry["operation_count"]), None)
            cause = opened_s and self.find_cause(feeder, opened_s)
            causes[cause, entry["cause"]] += 1
            is_wrong = cause == ("command" if entry["cause"] == "external" else "crew")
            if (not cause or (is_wrong and entry["cause"] != "unknown")
                    or abs((entry["opened_s"] or opened_s) - opened_s) > 0.15):
                errors.append(f"log entry {entry} for an opening by {cause} at {opened_s}")
        print(f"RESULT {sum(pulse[2] for pulse in self.pulses)} closings, "
              f"{sum(map(len, self.tags.values()))} tags; true and logged causes: {dict(causes)}")
        errors += [f"{key} at {time_s:.3f} is not logged" for key, time_s in expected.items()]
        if any(any(server.coils) for server in self.deployment.breaker_servers):
            errors.append("a coil is on")
        return errors


def main():
    parser = argparse.ArgumentParser(add_help=False)
    parser.add_argument("--rounds", type=int, default=3)
    with start_deployment(__doc__, parents=[parser],
                          deployment_type=FaultyDeployment, protocols=["modbus"]) as deployment:
        wait_until("the fleet accepts a command",
                   lambda: deployment.run_command("arm", "--all", must_succeed=False), 60)
        wait_until("the fleet is armed", lambda: not deployment.read_json("shadow")["feeders"], 60)
        time.sleep(3)
        history = History(deployment)
        for _ in range(deployment.options.rounds):
            history.run_round()
        errors = history.list_errors()
        assert not errors, "\n".join(errors)


if __name__ == "__main__":
    main()

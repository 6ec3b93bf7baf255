"""An operator of a test deployment, who can also read the simulated plant's true breaker state."""

import itertools
import subprocess
import sys
import time
import uuid
from collections.abc import Callable
from pathlib import Path
from typing import Any

from api_client import MAX_READ_AGE_S, make_clients
from host_files import Document, print_log_entry, read_peers, read_toml

REQUEST_TIMEOUT_S = 3.0  # Above the 2 s after which a coordinator answers 504.
RETRY_TIMEOUT_S = 40.0
PROGRAM_TIMEOUT_S = 120.0
STEADY_HOLD_S = 33.0  # The interlock needs 30 s, and coordinators differ slightly.
POLL_PERIOD_S = 0.2
MAX_PAGE_SIZE = 1000


def wait_until(get_result: Callable[[], Any], description: str, timeout_s: float) -> Any:
    """Return the first true result of `get_result`."""
    deadline_s = time.monotonic() + timeout_s
    while not (result := get_result()):
        if time.monotonic() > deadline_s:
            raise TimeoutError(f"timed out after {timeout_s} s waiting for {description}")
        time.sleep(POLL_PERIOD_S)
    return result


def sleep_until(time_s: float) -> None:
    time.sleep(max(0, time_s - time.monotonic()))


class OperatorSession:
    """Prints each request, response and comparison to standard output, and results to stderr."""

    def __init__(self, plant_directory: Path) -> None:
        self.plant_directory = plant_directory
        self.config_path = plant_directory / "operator.toml"
        self.peers = read_peers(plant_directory)
        self.clients = make_clients(self.config_path, REQUEST_TIMEOUT_S)
        self.client_cycle = itertools.cycle(self.clients)
        self.outcomes: dict[str, bool] = {}  # Whether each request id was accepted.
        self.failure_count = 0

    def check_equal(self, name: str, actual: Any, expected: Any) -> None:
        self.check_true(name, actual == expected, f"got {actual}, expected {expected}")

    def check_true(self, name: str, is_passed: bool, detail: Any) -> None:
        self.failure_count += not is_passed
        print_log_entry(type="check", name=name, is_passed=is_passed, detail=str(detail))
        result = f"held    {name}" if is_passed else f"BROKEN  {name}: {str(detail):.600}"
        print(result, file=sys.stderr, flush=True)

    def send_request(
        self, path: str, body: Document | None = None, coordinator_index: int | None = None
    ) -> Document:
        """Retry until there is an outcome. By default each attempt uses the next coordinator."""

        def send_attempt() -> Document | None:
            client = next(self.client_cycle)
            if coordinator_index is not None:
                client = self.clients[coordinator_index]
            request = {"sent_s": time.monotonic(), "coordinator": client.index, "body": body}
            response = client.send_request(path, body)
            print_log_entry(
                type="request", path=path, **request, received_s=time.monotonic(), response=response
            )
            return response

        return wait_until(send_attempt, f"a response to {path}", RETRY_TIMEOUT_S)

    def send_command(self, path: str, **fields: Any) -> Document:
        body = {"request_id": uuid.uuid4().hex, **fields}
        outcome = self.send_request(path, body)
        self.outcomes[body["request_id"]] = outcome["accepted"]
        return outcome

    def check_command(self, expected_result: str, path: str, **fields: Any) -> Document:
        """`expected_result` is "accepted" or the reason of a refusal."""
        outcome = self.send_command(path, **fields)
        result = "accepted" if outcome["accepted"] else outcome["reason"]
        name = f"POST {path} ({', '.join(fields)}): {expected_result}"
        self.check_true(name, result == expected_result, outcome)
        return outcome

    def list_items(self, path: str, coordinator_index: int | None = None) -> list[Document]:
        items: list[Document] = []
        while True:
            target = f"{path}?offset={len(items)}&limit={MAX_PAGE_SIZE}"
            page = self.send_request(target, None, coordinator_index)["items"]
            items += page
            if len(page) < MAX_PAGE_SIZE:
                return items

    def get_status(self) -> Document:
        return self.send_request("/status")

    def wait_for_fleet(self) -> None:
        def is_ready() -> bool:
            status = self.get_status()
            is_reporting = status["fleet"]["reporting_count"] == status["fleet"]["feeder_count"]
            is_armed = status["table"] and not status["table"]["silent_count"]
            return is_reporting and is_armed and status["is_log_complete"]

        wait_until(is_ready, "every relay, a table and a complete log", RETRY_TIMEOUT_S)

    def wait_for_steady_frequency(self) -> None:
        wait_until(
            lambda: self.get_status()["steady_duration_s"] > STEADY_HOLD_S,
            "steady frequency",
            2 * STEADY_HOLD_S,
        )

    def wait_for_program(self, program: str) -> None:
        """Wait for the end of the accepted "restore" or "manual_shed"."""
        time.sleep(MAX_READ_AGE_S)
        wait_until(
            lambda: self.send_request("/restore?limit=1")[program]["status"] != "running",
            f"the end of the {program}",
            PROGRAM_TIMEOUT_S,
        )

    def inject_event(self, *arguments: str) -> None:
        """Run `zomara trip`, `start`, `fail` or `heal`."""

        def run_command() -> bool:
            print_log_entry(type="event", sent_s=time.monotonic(), arguments=arguments)
            command = ["zomara", *arguments, "--config", str(self.plant_directory)]
            return subprocess.run(command, stdout=subprocess.DEVNULL).returncode == 0

        # `fail` and `heal` exit with an error while any host is down.
        wait_until(run_command, f"zomara {arguments[0]}", RETRY_TIMEOUT_S)

    def is_on_plant_host(self, node: str) -> bool:
        return self.peers[node]["host_index"] == self.peers["plant:0"]["host_index"]

    def read_breakers(self) -> Document:
        return read_toml(self.plant_directory / "data/plant-0/state.toml").get("breakers", {})

    def read_open_feeders(self) -> set[str]:
        return {feeder for feeder, breaker in self.read_breakers().items() if breaker["open"]}

    def check_records(self) -> None:
        """Compare each coordinator's log, view and audit trail with the plant and the responses."""
        self.wait_for_fleet()
        time.sleep(MAX_READ_AGE_S)
        openings = sorted(
            (feeder, index + 1)
            for feeder, breaker in self.read_breakers().items()
            for index in range(breaker["operation_count"])
        )
        for index in range(len(self.clients)):
            log = self.list_items("/log", index)
            keys = sorted((entry["feeder"], entry["operation_count"]) for entry in log)
            self.check_equal(f"coordinator {index} lists each opening once", keys, openings)
            view = self.send_request("/view", None, index)
            shown, expected = (set(view["open"]), view["unknown"]), self.read_open_feeders()
            self.check_equal(f"coordinator {index} shows the true positions", shown, (expected, []))
            audited = sorted(
                (entry["request_id"], entry["accepted"])
                for entry in self.list_items("/audit", index)
                if entry["request_id"] in self.outcomes
            )
            outcomes = sorted(self.outcomes.items())
            self.check_equal(f"coordinator {index} audits each command once", audited, outcomes)

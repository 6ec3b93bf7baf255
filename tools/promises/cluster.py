"""Starts a deployment with `zomara up` on loopback, and records every request that it is sent."""

import csv
import http.client
import json
import random
import subprocess
import time
import tomllib
import uuid
from collections.abc import Callable
from contextlib import ExitStack
from pathlib import Path
from typing import Any

from history import Document, HistoryWriter

GRID_DIRECTORY = Path(__file__).resolve().parents[2] / "examples/batteries"
SERVER_COUNT = 3
FIELD_HOST = "field"
PLANT_PORT = 7403
NO_RESPONSE = 0
OUTCOME_STATUSES = (200, 400, 403, 409)

# The enumerations and variant indexes of src/sim/control/messages.cpp.
ROLES = ("relay", "concentrator", "coordinator", "store")
OPERATIONS = ("kill", "start", "pause", "resume", "set_isolation")
DISKS = ("keep", "old", "empty")
SNAPSHOT_DISKS, CONTROL_NODE, SET_NETWORK, SET_STORM = range(4)
LOCAL_SWITCHING = 7


def wait_until(get_result: Callable[[], Any], description: str, timeout_s: float) -> Any:
    """Return the first true result of `get_result`."""
    deadline_s = time.monotonic() + timeout_s
    while not (result := get_result()):
        if time.monotonic() > deadline_s:
            raise TimeoutError(f"timed out after {timeout_s} s waiting for {description}")
        time.sleep(0.3)
    return result


def send_http_request(
    endpoint: str, target: str, token: str, body: Document | None, timeout_s: float
) -> tuple[int, Any]:
    connection = http.client.HTTPConnection(endpoint, timeout=timeout_s)
    method, payload = ("GET", None) if body is None else ("POST", json.dumps(body).encode())
    try:
        connection.request(method, target, payload, {"Authorization": f"Bearer {token}"})
        response = connection.getresponse()
        content = response.read().decode()
        is_json = "json" in response.getheader("Content-Type", "")
        return response.status, json.loads(content) if is_json else content
    except (OSError, http.client.HTTPException) as error:
        return NO_RESPONSE, repr(error)
    finally:
        connection.close()


def encode_node(node: str) -> Document:
    role, index = node.split(":")
    return {"role": ROLES.index(role), "index": int(index)}


class Cluster:
    """Three server hosts and one field host, each on its own loopback address."""

    def __init__(self, program: Path, directory: Path, history: HistoryWriter) -> None:
        self.program, self.directory, self.history = program, directory, history
        subnet = f"127.{random.randint(1, 254)}.{random.randint(0, 255)}"
        self.hosts = [*(f"centre-{index}" for index in range(SERVER_COUNT)), FIELD_HOST]
        self.addresses = [f"{subnet}.{index + 1}" for index in range(len(self.hosts))]
        self.supervisors: dict[str, subprocess.Popen[bytes]] = {}
        with (GRID_DIRECTORY / "feeders.csv").open(newline="") as file:
            self.feeders = list(csv.DictReader(file))

    def write_deployment(self, settings: str, account_roles: tuple[str, ...]) -> None:
        """`settings` has top-level keys, then tables. Each account is named after its role."""
        text = f'fault_injection = true\ndispatch = "day"\n{settings}'
        for role in account_roles:
            text += f'[[account]]\nname = "{role}"\nrole = "{role}"\n'
        for host, address in zip(self.hosts, self.addresses):
            roles = ["plant", "relay"] if host == FIELD_HOST else ROLES[1:]
            text += f'[[host]]\nname = "{host}"\naddress = "{address}"\n'
            text += f"roles = {json.dumps(roles)}\n"
        (self.directory / "deployment.toml").write_text(text)
        self.run_program("init", "deployment.toml", "--output", "hosts")
        self.host_config = self.read_toml(f"{FIELD_HOST}/host.toml")
        self.accounts = {role: self.read_toml(f"client/{role}.toml") for role in account_roles}

    def start_hosts(self, stack: ExitStack) -> None:
        """They stop when `stack` is closed."""
        for host in self.hosts:
            log = stack.enter_context((self.directory / f"{host}.log").open("a"))
            command = [str(self.program), "up", "--config", f"hosts/{host}"]
            process = subprocess.Popen(command, cwd=self.directory, stdout=log, stderr=log)
            stack.enter_context(process)
            stack.callback(process.terminate)
            self.supervisors[host] = process

    def read_toml(self, name: str) -> Document:
        return tomllib.loads((self.directory / "hosts" / name).read_text())

    def run_program(self, *arguments: str) -> None:
        command = [str(self.program), *arguments]
        subprocess.run(command, cwd=self.directory, check=True, stdout=subprocess.DEVNULL)

    def is_store_healthy(self, index: int) -> bool:
        node_file = f"hosts/{self.hosts[index]}/nodes/store-{index}.toml"
        command = [str(self.program), "store", "status", "--node", node_file]
        return subprocess.run(command, cwd=self.directory, capture_output=True).returncode == 0

    def disturb_plant(self, *arguments: str) -> None:
        """Run `zomara trip`, `start`, `open-line` or `close-line`."""
        self.history.add_entry("plant_command", arguments=arguments)
        self.run_program(*arguments, "--config", f"hosts/{FIELD_HOST}")

    def send_control_request(self, endpoint: str, target: str, body: Document) -> Any:
        token = self.host_config["control_token"]
        status, response = send_http_request(endpoint, target, token, body, 30)
        if status != 200:
            raise RuntimeError(f"POST {endpoint}{target} returned {status}: {response}")
        return response

    def send_plant_request(self, target: str, body: Document) -> Any:
        return self.send_control_request(f"{self.addresses[-1]}:{PLANT_PORT}", target, body)

    def switch_locally(self, feeder: str, is_open: bool) -> None:
        """Operate a breaker as a crew does, without its relay."""
        self.history.add_entry("crew", feeder=feeder, is_open=is_open)
        index = [row["feeder"] for row in self.feeders].index(feeder)
        event = [LOCAL_SWITCHING, {"feeder": index, "is_open": is_open}]
        self.send_plant_request("/events", {"events": [{"time": 0, "event": event}]})

    def send_host_actions(self, actions: list[tuple[int, Document]]) -> None:
        for host in self.host_config["host"]:
            endpoint = "{address}:{port}".format(**host)
            self.send_control_request(endpoint, "/faults", {"actions": actions})

    def control_nodes(
        self, nodes: list[str], operation: str, disk: str = "keep", is_isolated: bool = False
    ) -> None:
        fields = {
            "time": 0,
            "operation": OPERATIONS.index(operation),
            "disk": DISKS.index(disk),
            "is_inbound_lost": is_isolated,
            "is_outbound_lost": is_isolated,
            "fault_index": 0,
            "is_fault_start": True,
        }
        self.send_host_actions(
            [(CONTROL_NODE, {"node": encode_node(node), **fields}) for node in nodes]
        )

    def send_request(
        self,
        coordinator: int,
        path: str,
        body: Document | None = None,
        account: str = "viewer",
        timeout_s: float = 0.7,
    ) -> Document:
        """Send one attempt, and return its entry of the history."""
        config = self.accounts[account]
        endpoint = "{address}:{port}".format(**config["coordinator"][coordinator])
        sent_s = time.time()
        status, response = send_http_request(
            endpoint, "/api/v1" + path, config["token"], body, timeout_s
        )
        request = {"coordinator": coordinator, "account": account, "path": path, "body": body}
        return self.history.add_entry(
            "request", sent_s=sent_s, **request, status=status, response=response
        )

    def retry_request(
        self, path: str, body: Document | None = None, account: str = "viewer", timeout_s: float = 1
    ) -> Document:
        """Repeat the request at random coordinators until it has an outcome."""

        def send_attempt() -> Document | None:
            coordinator = random.randrange(SERVER_COUNT)
            entry = self.send_request(coordinator, path, body, account, timeout_s)
            return entry if entry["status"] in OUTCOME_STATUSES else None

        return wait_until(send_attempt, f"an outcome of {path}", 60)

    def get_resource(self, path: str) -> Any:
        return self.retry_request(path)["response"]

    def list_items(self, path: str) -> list[Document]:
        items: list[Document] = []
        while page := self.get_resource(f"{path}?offset={len(items)}&limit=1000")["items"]:
            items += page
        return items

    def send_command(self, path: str, account: str = "operator", **fields: Any) -> Document:
        body = {"request_id": uuid.uuid4().hex, "issued_s": time.time(), **fields}
        return self.retry_request(path, body, account, timeout_s=3)

    def wait_for_fleet(self) -> None:
        def is_ready() -> bool:
            status = self.get_resource("/status")
            is_reporting = status["fleet"]["reporting_count"] == len(self.feeders)
            return bool(is_reporting and status["table"] and status["is_log_complete"])

        wait_until(is_ready, "every relay, a table and a complete log", 60)
        wait_until(lambda: self.is_store_healthy(0), "a healthy store", 60)

    def repeat_until_accepted(self, path: str, **fields: Any) -> None:
        """An interlock or a failed relay can refuse a command. An operator then sends a new one."""
        deadline_s = time.monotonic() + 90
        while (entry := self.send_command(path, **fields))["status"] != 200:
            if time.monotonic() > deadline_s:
                raise TimeoutError(f"{path} {fields} was refused for 90 s: {entry['response']}")
            time.sleep(1)

    def wait_for_program(self, program: str) -> Document:
        """Return the final state of the accepted "restore" or "manual_shed"."""

        def get_final_state() -> Document | None:
            state = self.get_resource("/restore?limit=0")[program]
            return state if state and state["status"] != "running" else None

        time.sleep(0.5)  # A follower lags by up to 0.4 s.
        return wait_until(get_final_state, f"the end of the {program}", 120)

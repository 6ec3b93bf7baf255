"""A deployment of three hosts on loopback, and the simulated devices that it is connected to."""

import argparse
import asyncio
import contextlib
import json
import multiprocessing
import os
import random
import re
import shutil
import signal
import ssl
import subprocess
import tempfile
import threading
import time
import tomllib
import urllib.request
from pathlib import Path

from breaker_server import BreakerServer
from goose_frames import GATEWAY_INTERFACES, enter_private_network
from goose_server import GooseServer
from pmu_server import NOMINAL_KV, PmuServer, StreamFault
from simulated_grid import SimulatedGrid
from station_file import format_station_file

RESET_GAP_S = 4
HOST_ROLES = {"centre": ["store", "coordinator", "concentrator"] * 3,
              "north": ["relay"], "south": ["relay"]}
DEFAULT_DEVICE_OPTIONS = {"pmu_latency_ms": 25, "protocol": "modbus"}


def wait_until(description, get_result, timeout_s=10, period_s=0.2):
    deadline = time.monotonic() + timeout_s
    while not (result := get_result()):
        assert time.monotonic() < deadline, f"timeout after {timeout_s} s: {description}"
        time.sleep(period_s)
    return result


def uses_goose(protocol, substation_index):
    """With "mixed", neighbouring substations, which share a host, have different protocols."""
    return protocol == "goose" or (protocol == "mixed" and substation_index % 2 == 0)


def serve_devices(servers):
    async def serve_all():
        await asyncio.gather(*(server.serve_forever() for server in servers))
    asyncio.run(serve_all())


def run_as_device(target, *arguments):
    """Real devices do not share the hosts' cores. At a normal priority, the hosts' real-time
    threads would delay these for over 60 ms in a shed, which a gateway takes for an outage."""
    with contextlib.suppress(PermissionError):  # The hosts then have no real-time priority either.
        os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
    target(*arguments)


class DeviceDeployment(contextlib.ExitStack):
    def __init__(self, options, directory):
        super().__init__()
        self.options = options = argparse.Namespace(**DEFAULT_DEVICE_OPTIONS | vars(options))
        self.directory = directory
        self.grid = SimulatedGrid(options)
        groups = self.grid.substations.values()
        self.pmus = [PmuServer(self.grid, index, feeders, has_unit_channels=True)
                     for index, feeders in enumerate(groups)]
        self.contact_times_ns = multiprocessing.RawArray("q", len(self.grid.units))
        self.breaker_servers = [GooseServer(self.grid, index, feeders, self.contact_times_ns)
                                if uses_goose(options.protocol, index)
                                else BreakerServer(self.grid, feeders)
                                for index, feeders in enumerate(groups)]
        self.goose_servers = [server for server in self.breaker_servers
                              if isinstance(server, GooseServer)]
        self.has_counters = False
        self.trip_times_s = {}
        self.hosts = {}

    def start_process(self, target, *arguments):
        process = multiprocessing.Process(target=run_as_device, args=(target, *arguments))
        process.start()
        self.callback(process.kill)

    def start_devices(self):
        self.start_process(self.grid.run_forever)
        wait_until("the plant runs", lambda: self.grid.newest_index.value)
        process_count = min(len(self.pmus), max(1, len(os.sched_getaffinity(0)) // 4))
        for servers in (self.pmus, self.breaker_servers):
            for index in range(process_count):
                self.start_process(serve_devices, servers[index::process_count])

    def find_breaker_server(self, feeder):
        return next(server for server in self.breaker_servers if feeder in server.feeders)

    def is_supervised(self, feeder):
        """The others leave remote_point and lockout_point empty, which is the default."""
        return feeder % 2 == 1

    def format_breaker_cells(self, feeder):
        server = self.find_breaker_server(feeder)
        index = server.feeders.index(feeder)
        if server in self.goose_servers:
            node, outputs = f"{server.name}CTRL/XCBR{index + 1}", f"{server.gateway_name}UFLS/"
            # Half of the supervised breakers, and half of the others, have a counter.
            counter = f"{node}.OpCnt" if feeder % 4 < 2 else ""
            cells = (f"goose,{node}.Pos,,{counter},{outputs}PTRC{feeder + 1}.Tr,"
                     f"{outputs}GGIO{feeder + 1}.Ind1")
            remote = f"not {node}.Loc"
        else:
            first, second = 2 * index, 2 * index + 1
            counter = f"input:{index}" if self.has_counters else ""
            cells = f"{server.url},discrete:{first},discrete:{second},{counter},{first},{second}"
            remote = "interlocked"
        return cells + (f",{remote},interlocked" if self.is_supervised(feeder) else ",,")

    def write_point_map(self, path):
        text = ("feeder,stream,voltage_channel,nominal_kv,load_channel,breaker_device,closed_point,"
                "open_point,counter_point,trip_coil,close_coil,remote_point,lockout_point\n")
        for pmu in self.pmus:
            for feeder in pmu.feeders:
                name = self.grid.feeders[feeder]
                text += (f"{name},{pmu.url},V1,{NOMINAL_KV},I1 {name},"
                         f"{self.format_breaker_cells(feeder)}\n")
        path.write_text(text)

    def write_station_file(self):
        """Returns the keys that each host needs for it."""
        icd_texts = [self.run_command("export-icd", server.substation, "--grid", self.options.grid)
                     for server in self.goose_servers]
        (self.directory / "station.scd").write_text(
            format_station_file(self.goose_servers, icd_texts))
        return f'scd = "station.scd"\ngoose_interfaces = {json.dumps(GATEWAY_INTERFACES)}\n'

    def write_files(self):
        self.write_point_map(self.directory / "points.csv")
        goose_keys = self.write_station_file() if self.goose_servers else ""
        text = (f'grid = "{self.options.grid}"\npoints = "points.csv"\n'
                f'scheme = "{self.options.scheme}"\n'
                f"[system]\nnominal_hz = {self.options.nominal_hz}\n"
                f"frames_per_s = {min(self.options.frame_rates)}\n")
        first_port = self.options.first_port
        for index, (name, roles) in enumerate(HOST_ROLES.items()):
            text += (f'[[host]]\nname = "{name}"\naddress = "127.0.0.1"\n'
                     f"first_port = {first_port + 1000 * index}\nroles = {json.dumps(roles)}\n"
                     + goose_keys)
        for name, role in (("engineer", "operator"), ("ems", "scada")):
            text += f'[[account]]\nname = "{name}"\nrole = "{role}"\n'
        (self.directory / "deployment.toml").write_text(text)

    def start_hosts(self):
        self.write_files()
        self.run_command("init", "deployment.toml", "--output", "fleet")
        for name in HOST_ROLES:
            self.start_host(name)
        self.start_telemetry()

    def start_host(self, name):
        log = self.enter_context(open(self.directory / f"{name}.log", "w"))
        self.hosts[name] = self.enter_context(subprocess.Popen(
            [self.options.programs / "zomara", "up", "--config", f"fleet/{name}"],
            cwd=self.directory, stdout=log, stderr=log))
        self.callback(self.hosts[name].terminate)

    def read_account(self, name="ems"):
        """Returns the URL of a random coordinator, and the token."""
        config = tomllib.loads((self.directory / f"fleet/client/{name}.toml").read_text())
        coordinator = random.choice(config["coordinator"])
        scheme = "http" if coordinator["address"] == "127.0.0.1" else "https"
        return "{}://{address}:{port}".format(scheme, **coordinator), config["token"]

    def start_telemetry(self):
        stop_event = threading.Event()
        self.callback(stop_event.set)
        threading.Thread(target=self.post_telemetry, args=(stop_event,)).start()

    def post_telemetry(self, stop_event):
        """Acts as SCADA: once a second and one second late, to any one coordinator."""
        while not stop_event.wait(1):
            body = {"measured_s": time.time() - 1, "units": []}
            for unit, output_mw in self.grid.unit_mw.items():
                is_online = output_mw > 0 and body["measured_s"] < self.trip_times_s.get(unit, 9e9)
                body["units"].append(
                    {"unit": unit, "is_online": is_online, "output_mw": output_mw * is_online})
            url, token = self.read_account()
            request = urllib.request.Request(f"{url}/api/v1/telemetry", json.dumps(body).encode(),
                                             {"Authorization": f"Bearer {token}"})
            context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
            if url.startswith("https"):
                context.load_verify_locations(self.directory / "fleet/client/authority.pem")
            opener = urllib.request.build_opener(urllib.request.ProxyHandler({}),
                                                 urllib.request.HTTPSHandler(context=context))
            with contextlib.suppress(OSError):
                opener.open(request, timeout=1).close()

    def trip_unit(self, unit):
        """Returns the lost MW."""
        index = list(self.grid.unit_mw).index(unit)
        self.trip_times_s[unit] = time.time()
        self.grid.send_command("trip_unit", index)
        self.contact_times_ns[index] = time.time_ns()
        return self.grid.unit_mw[unit]

    def trip_largest_unit(self):
        return self.trip_unit(max(self.grid.unit_mw, key=self.grid.unit_mw.get))

    def reset_grid(self):
        """No grid returns to its initial state at once. As at a restart of the simulated plant,
        the jump lies in a gap of the samples, or it would be measured as steps of power."""
        faults = [pmu.fault.value for pmu in self.pmus]
        for pmu in self.pmus:
            pmu.fault.value = StreamFault.SILENT
        self.trip_times_s.clear()
        self.grid.send_command("reset")
        self.contact_times_ns[:] = [0] * len(self.contact_times_ns)
        time.sleep(RESET_GAP_S)
        for pmu, fault in zip(self.pmus, faults):
            pmu.fault.value = fault

    def get_active_gateway_pid(self, host):
        log = (self.directory / f"{host}.log").read_text()
        node = re.findall(r"(devices:\d+) info: this gateway is active", log)[-1]
        config = tomllib.loads((self.directory / "fleet" / host / "host.toml").read_text())
        return int(Path(config["runtime_directory"], f"status-1-{node}").read_text().split()[0])

    def start_command(self, *arguments):
        return subprocess.Popen([self.options.programs / "zomara", *arguments], cwd=self.directory,
                                env={**os.environ, "ZOMARA_CONFIG": "fleet/client/engineer.toml"},
                                stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)

    def run_command(self, *arguments, must_succeed=True):
        """Returns the output of a `zomara` command, or None if it failed."""
        with self.start_command(*arguments) as process:
            output, errors = process.communicate()
        assert process.returncode == 0 or not must_succeed, (arguments, output, errors)
        return output if process.returncode == 0 else None

    def read_json(self, *arguments):
        return json.loads(self.run_command(*arguments, "--json"))

    def list_items(self, command):
        return self.read_json(command, "--limit", "0")["items"]

    def read_metrics(self):
        url, token = self.read_account("engineer")
        request = urllib.request.Request(f"{url}/metrics", None,
                                         {"Authorization": f"Bearer {token}"})
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request) as response:
            return response.read().decode()

    def read_logs(self):
        return "".join(path.read_text() for path in sorted(self.directory.rglob("*.log")))


@contextlib.contextmanager
def start_deployment(description, scheme="adaptive", parents=(), deployment_type=DeviceDeployment,
                     protocols=("modbus", "goose", "mixed")):
    """Parses the command line, and runs the devices and hosts until the context ends."""
    parser = argparse.ArgumentParser(description=description, parents=parents)
    for name, default in (("--programs", "build"), ("--plant", "build/tests/plant_pipe"),
                          ("--grid", "data/zomara")):
        parser.add_argument(name, type=lambda text: Path(text).resolve(), default=default)
    parser.add_argument("--nominal-hz", type=int, default=50)
    parser.add_argument("--frame-rates", type=int, nargs="+", default=[50, 120, 25, 60, 100, 30])
    parser.add_argument("--pmu-latency-ms", type=float,
                        default=DEFAULT_DEVICE_OPTIONS["pmu_latency_ms"])
    parser.add_argument("--protocol", choices=protocols, default=protocols[0])
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--first-port", type=int, default=random.randrange(10_000, 29_000))
    options = parser.parse_args(namespace=argparse.Namespace(scheme=scheme))
    if options.protocol != "modbus":
        enter_private_network()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    directory = Path(tempfile.mkdtemp(prefix="zomara-devices-"))
    print(f"A failure leaves its files in {directory}", flush=True)
    with deployment_type(options, directory) as deployment:
        deployment.start_devices()
        deployment.start_hosts()
        yield deployment
    shutil.rmtree(directory)

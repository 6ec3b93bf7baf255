"""The simulated plant in real time, shared with the processes that stand for devices."""

import csv
import math
import multiprocessing
import struct
import subprocess
import time
from collections import namedtuple

SAMPLE_NS = 20_000_000
RING_SIZE = 32
FeederSample = namedtuple("FeederSample", "frequency_hz voltage_pu load_mw connected_mw is_open")


def read_rows(path):
    with open(path, newline="") as file:
        return list(csv.DictReader(file))


class SimulatedGrid:
    def __init__(self, options):
        self.options = options
        rows = read_rows(options.grid / "feeders.csv")
        self.feeders = [row["feeder"] for row in rows]
        self.is_sheddable = [row["sheddable"] == "true" for row in rows]
        self.substations = {}
        for index, row in enumerate(rows):
            self.substations.setdefault(row["substation"], []).append(index)
        self.units = read_rows(options.grid / "units.csv")
        self.unit_mw = {row["unit"]: 0 for row in self.units}
        dispatch = read_rows(options.grid / "dispatch.csv")
        self.unit_mw.update({row["unit"]: float(row["output_mw"]) for row in dispatch
                             if row["dispatch"] == dispatch[0]["dispatch"]})
        self.unit_offset = 8 + 40 * len(rows)
        self.ring = [multiprocessing.RawArray("c", self.unit_offset + 24 * len(self.units))
                     for _ in range(RING_SIZE)]
        # The voltage angle at the first feeder of each substation.
        self.angles_rad = {feeders[0]: multiprocessing.RawArray("d", RING_SIZE)
                           for feeders in self.substations.values()}
        self.newest_index = multiprocessing.RawValue("q", 0)
        self.nadir_hz = multiprocessing.RawValue("d", 0)
        self.commands = multiprocessing.SimpleQueue()

    def send_command(self, name, index=0):
        """`name` is a command of plant_pipe, or "reset" to return to the steady state."""
        self.commands.put(f"{name} {time.time_ns()} {index}\n")

    def get_sample(self, feeder, sample_index=None):
        values = self.ring[(sample_index or self.newest_index.value) % RING_SIZE]
        return FeederSample(*struct.unpack_from("5d", values, 8 + 40 * feeder))

    def get_unit_sample(self, unit, sample_index):
        """Returns the complex power in MVA, which is 0 while the plant has none, and the status."""
        output_mw, output_mvar, is_online = struct.unpack_from(
            "3d", self.ring[sample_index % RING_SIZE], self.unit_offset + 24 * unit)
        return 0j if math.isnan(output_mw) else complex(output_mw, output_mvar), bool(is_online)

    def interpolate_angle_rad(self, feeder, time_ns):
        index, remainder_ns = divmod(time_ns, SAMPLE_NS)
        before, after = (self.angles_rad[feeder][(index + step) % RING_SIZE] for step in (0, 1))
        return before + (after - before) * remainder_ns / SAMPLE_NS

    def get_frequency_hz(self):
        return struct.unpack_from("d", self.ring[self.newest_index.value % RING_SIZE])[0]

    def list_open_feeders(self):
        return [index for index in range(len(self.feeders)) if self.get_sample(index).is_open]

    def run_forever(self):
        index = time.time_ns() // SAMPLE_NS
        while True:
            self.nadir_hz.value = self.options.nominal_hz
            command = [self.options.plant, self.options.grid, str(self.options.nominal_hz),
                       str(self.options.seed), str(index * SAMPLE_NS)]
            with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as plant:
                while self.advance_sample(plant, index + 1):
                    index += 1

    def advance_sample(self, plant, index):
        time.sleep(max(0, index * SAMPLE_NS - time.time_ns()) / 1e9)
        text = ""
        while not self.commands.empty():
            text += self.commands.get()
        if "reset" in text:
            return False
        plant.stdin.write(f"{text}step 0 0\n".encode())
        plant.stdin.flush()
        self.ring[index % RING_SIZE].raw = plant.stdout.read(len(self.ring[0]))
        for feeder, angles_rad in self.angles_rad.items():
            deviation_hz = self.get_sample(feeder, index).frequency_hz - self.options.nominal_hz
            angles_rad[index % RING_SIZE] = (angles_rad[(index - 1) % RING_SIZE]
                                             + math.tau * deviation_hz * SAMPLE_NS / 1e9)
        self.newest_index.value = index
        self.nadir_hz.value = min(self.nadir_hz.value, self.get_frequency_hz())
        return True

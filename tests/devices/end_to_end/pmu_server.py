"""One substation's PMU. It shares no code with the product's IEEE C37.118.2 decoder."""

import asyncio
import binascii
import cmath
import enum
import math
import multiprocessing
import socket
import struct
import time

from simulated_grid import SAMPLE_NS

NOMINAL_KV = 33
BASE_VOLTS = NOMINAL_KV * 1000 / math.sqrt(3)
VOLTS_PER_COUNT = 0.75
AMPERES_PER_COUNT = 0.02
UNIT_AMPERES_PER_COUNT = 0.2
MVA_PER_COUNT = 0.01
TIME_BASE = 0xFFFFFF
SEND_TIME_COUNT = 8192
DATA, CONFIGURATION_2 = 0, 3
START_DATA, SEND_CONFIGURATION_2 = 2, 5
StreamFault = enum.IntEnum("StreamFault", "NONE SILENT LATE BAD_CHECKSUM UNSYNCHRONIZED", start=0)


def encode_name(name):
    return name.ljust(16).encode()


class PmuServer:
    """Consecutive values of `index` vary the rate, the transport and the number formats."""

    def __init__(self, grid, index, feeders, has_unit_channels=False):
        self.grid = grid
        self.feeders = feeders
        substation = list(grid.substations)[index]
        self.units = [unit for unit, row in enumerate(grid.units)
                      if has_unit_channels and row["substation"] == substation]
        self.shows_units_offline = multiprocessing.RawValue("b", False)
        self.stream_id = index + 1
        self.rate = grid.options.frame_rates[index % len(grid.options.frame_rates)]
        self.latency_s = grid.options.pmu_latency_ms / 1000
        self.is_tcp = index % 2 == 0
        self.is_float = index % 4 < 2
        self.is_polar = index % 3 == 0
        self.socket = socket.socket(type=socket.SOCK_STREAM if self.is_tcp else socket.SOCK_DGRAM)
        self.socket.bind(("127.0.0.1", 0))
        self.socket.setblocking(False)
        self.url = "{}://{}:{}/{}".format("tcp" if self.is_tcp else "udp",
                                          *self.socket.getsockname(), self.stream_id)
        self.fault = multiprocessing.RawValue("i", StreamFault.NONE)
        self.send_times_ns = multiprocessing.RawArray("q", SEND_TIME_COUNT)
        self.last_command = multiprocessing.RawArray("c", 18)
        self.send_data = None
        data_port = grid.options.first_port - 1 - index
        # A spontaneous PMU ignores commands, and sends to a fixed port.
        self.fixed_port = data_port if index % 4 == 3 else None
        self.data_address = None
        self.data_socket = socket.socket(type=socket.SOCK_DGRAM)
        self.data_socket.bind(("127.0.0.1", 0))
        if self.fixed_port or index % 4 == 2:
            self.set_data_address("127.0.0.1", data_port)

    def set_data_address(self, address, port):
        """Sends data frames there over UDP. A multicast address is reached on loopback only."""
        self.data_address = address, port
        self.data_socket.setsockopt(socket.IPPROTO_IP, socket.IP_MULTICAST_IF,
                                    socket.inet_aton("127.0.0.1"))
        group = "" if address == "127.0.0.1" else f"&group={address}"
        self.url = f"{self.url.partition('?')[0]}?local_port={port}{group}"

    def get_send_time_ns(self, sample_index):
        """Returns when the frame that completed a sample was sent."""
        return self.send_times_ns[sample_index % SEND_TIME_COUNT]

    def encode_frame(self, frame_type, time_ns, body):
        second, fraction = divmod(round(time_ns % 10**9 * TIME_BASE / 10**9), TIME_BASE)
        frame = struct.pack(">HHHII", 0xAA02 | frame_type << 4, len(body) + 16, self.stream_id,
                            time_ns // 10**9 + second, fraction) + body
        return frame + struct.pack(">H", binascii.crc_hqx(frame, 0xFFFF))

    def encode_configuration(self):
        names = ["V1"] + [f"I1 {self.grid.feeders[feeder]}" for feeder in self.feeders]
        unit_names = [self.grid.units[unit]["unit"] for unit in self.units]
        names += [f"I1 {name}" for name in unit_names]
        analog_names = [f"{prefix} {name}" for name in unit_names for prefix in "PQ"]
        input_names = ["SPARE"] + [f"52A {name}" for name in unit_names] if unit_names else []
        body = struct.pack(">IH", TIME_BASE, 1) + encode_name("PMU")
        body += struct.pack(">5H", self.stream_id, 14 * self.is_float + self.is_polar,
                            len(names), len(analog_names), bool(input_names))
        body += b"".join(map(encode_name, names + analog_names + input_names))
        body += encode_name("") * (-len(input_names) % 16)
        body += struct.pack(">I", round(VOLTS_PER_COUNT * 1e5))
        body += struct.pack(">I", 1 << 24 | round(AMPERES_PER_COUNT * 1e5)) * len(self.feeders)
        body += struct.pack(">I", 1 << 24 | round(UNIT_AMPERES_PER_COUNT * 1e5)) * len(self.units)
        body += struct.pack(">I", 1) * len(analog_names)
        body += struct.pack(">HH", 0, (1 << len(input_names)) - 1) if input_names else b""
        body += struct.pack(">3H", self.grid.options.nominal_hz == 50, 0, self.rate)
        return self.encode_frame(CONFIGURATION_2, time.time_ns(), body)

    def encode_phasor(self, value, scale):
        if self.is_float:
            parts = cmath.polar(value) if self.is_polar else (value.real, value.imag)
            return struct.pack(">ff", *parts)
        if self.is_polar:
            return struct.pack(">Hh", round(abs(value) / scale), round(cmath.phase(value) * 1e4))
        return struct.pack(">hh", round(value.real / scale), round(value.imag / scale))

    def interpolate_sample(self, feeder, time_ns):
        index, remainder_ns = divmod(time_ns, SAMPLE_NS)
        before = self.grid.get_sample(feeder, index)[:3]
        after = self.grid.get_sample(feeder, index + 1) if remainder_ns else before
        return [first + (second - first) * remainder_ns / SAMPLE_NS
                for first, second in zip(before, after)]

    def encode_data(self, time_ns):
        frequency_hz, voltage_pu, _ = self.interpolate_sample(self.feeders[0], time_ns)
        angle_rad = self.grid.interpolate_angle_rad(self.feeders[0], time_ns) + self.stream_id
        volts = cmath.rect(voltage_pu * BASE_VOLTS, angle_rad)
        body = struct.pack(">H", 0x2000 if self.fault.value == StreamFault.UNSYNCHRONIZED else 0)
        body += self.encode_phasor(volts, VOLTS_PER_COUNT)
        for feeder in self.feeders:
            power_va = self.interpolate_sample(feeder, time_ns)[2] * 1e6 * (1 + 0.3j)
            body += self.encode_phasor((power_va / 3 / volts).conjugate(), AMPERES_PER_COUNT)
        unit_samples = [self.grid.get_unit_sample(unit, time_ns // SAMPLE_NS)
                        for unit in self.units]
        for power_mva, _ in unit_samples:
            body += self.encode_phasor((power_mva * 1e6 / 3 / volts).conjugate(),
                                       UNIT_AMPERES_PER_COUNT)
        deviation_mhz = round(1000 * (frequency_hz - self.grid.options.nominal_hz))
        body += (struct.pack(">ff", frequency_hz, 0) if self.is_float
                 else struct.pack(">hh", deviation_mhz, 0))
        status_bits = 0
        for index, (power_mva, is_online) in enumerate(unit_samples):
            for count in (power_mva.real / MVA_PER_COUNT, power_mva.imag / MVA_PER_COUNT):
                body += (struct.pack(">f", count) if self.is_float
                         else struct.pack(">h", round(count)))
            status_bits |= (is_online and not self.shows_units_offline.value) << index + 1
        body += struct.pack(">H", status_bits) if self.units else b""
        return self.encode_frame(DATA, time_ns, body)

    def handle_command(self, frame, send_frame):
        self.last_command.raw = frame
        stream_id, command = struct.unpack(">4xH8xH2x", frame)
        assert stream_id == self.stream_id and binascii.crc_hqx(frame, 0xFFFF) == 0
        if self.fixed_port:
            return
        if command == SEND_CONFIGURATION_2:
            self.send_data = None
            send_frame(self.encode_configuration())
        elif command == START_DATA:
            self.send_data = self.send_to_fixed_port if self.data_address else send_frame

    def send_to_fixed_port(self, frame):
        self.data_socket.sendto(frame, self.data_address)

    async def serve_connection(self, reader, writer):
        writer.get_extra_info("socket").setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        try:
            while True:
                self.handle_command(await reader.readexactly(18), writer.write)
        except (asyncio.IncompleteReadError, ConnectionError):
            if self.send_data == writer.write:
                self.send_data = None
            writer.close()

    async def serve_commands(self):
        if self.is_tcp:
            server = await asyncio.start_server(self.serve_connection, sock=self.socket)
            await server.serve_forever()
        while True:
            frame, client = await asyncio.get_running_loop().sock_recvfrom(self.socket, 18)
            self.handle_command(frame, lambda data, client=client: self.socket.sendto(data, client))

    async def send_frames(self):
        frame_index = time.time_ns() * self.rate // 10**9
        completed_index = frame_index * 10**9 // self.rate // SAMPLE_NS
        while True:
            frame_index += 1
            time_ns = frame_index * 10**9 // self.rate
            await asyncio.sleep((time_ns - time.time_ns()) / 1e9 + self.latency_s)
            while self.grid.newest_index.value * SAMPLE_NS < time_ns:
                await asyncio.sleep(0.001)
            if self.fixed_port and frame_index % self.rate == 0:
                self.send_data = self.send_to_fixed_port
                self.send_data(self.encode_configuration())
            fault = self.fault.value
            frame = self.encode_data(time_ns - (200_000_000 if fault == StreamFault.LATE else 0))
            if fault == StreamFault.BAD_CHECKSUM:
                frame = frame[:-1] + bytes([frame[-1] ^ 1])
            while completed_index < time_ns // SAMPLE_NS:
                completed_index += 1
                self.send_times_ns[completed_index % SEND_TIME_COUNT] = time.time_ns()
            if self.send_data and fault != StreamFault.SILENT:
                self.send_data(frame)

    async def serve_forever(self):
        await asyncio.gather(self.serve_commands(), self.send_frames())

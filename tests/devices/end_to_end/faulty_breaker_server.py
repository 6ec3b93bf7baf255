"""A Modbus device with adjustable faults. It has the addresses of breaker_server.py, and breaker i
has its operation counter at input register i."""

import asyncio
import contextlib
import enum
import multiprocessing
import socket
import struct
import time

READ_INPUT_REGISTERS, WRITE_SINGLE_COIL = 4, 5


class WriteFault(enum.IntEnum):
    """What happens to the next request that writes a coil on."""
    NONE = 0
    LOST_REQUEST = 1
    LOST_RESPONSE = 2
    LATE_EXECUTION = 3
    STUCK_BREAKER = 4


class FaultyBreakerServer:
    def __init__(self, grid, feeders, pulses):
        """The queue `pulses` receives (time_s, feeder, is_close) for each pulse that acts."""
        self.grid, self.feeders, self.pulses = grid, feeders, pulses
        self.socket = socket.create_server(("127.0.0.1", 0))
        self.url = "modbus://{}:{}/1".format(*self.socket.getsockname())
        self.response_time_s = multiprocessing.RawValue("d", 0)
        self.outage_end_s = multiprocessing.RawValue("d", 0)
        self.write_fault = multiprocessing.RawValue("i", WriteFault.NONE)
        self.fault_outage_s = multiprocessing.RawValue("d", 0)  # It follows `write_fault`.
        self.coils = multiprocessing.RawArray("b", 2 * len(feeders))
        self.counters = multiprocessing.RawArray("H", len(feeders))

    def clear_faults(self):
        self.response_time_s.value = self.outage_end_s.value = self.write_fault.value = 0

    async def write_coil(self, address, is_on):
        """Returns whether the device responds."""
        fault = WriteFault.NONE
        if is_on and self.write_fault.value:
            fault, self.write_fault.value = self.write_fault.value, WriteFault.NONE
            self.outage_end_s.value = time.time() + self.fault_outage_s.value
        if fault == WriteFault.LOST_REQUEST:
            return False
        if fault == WriteFault.LATE_EXECUTION:
            while time.time() < self.outage_end_s.value:
                await asyncio.sleep(0.005)
        if is_on and not self.coils[address] and fault != WriteFault.STUCK_BREAKER:
            index, is_close = divmod(address, 2)
            self.pulses.put((time.time(), self.feeders[index], is_close))
            self.grid.send_command("close" if is_close else "open", self.feeders[index])
        self.coils[address] = is_on
        return fault != WriteFault.LOST_RESPONSE

    async def handle_request(self, request):
        """Returns the response, or None."""
        function, address, value = struct.unpack(">BHH", request)
        if time.time() < self.outage_end_s.value:
            return None
        if function == WRITE_SINGLE_COIL and not await self.write_coil(address, bool(value)):
            return None
        await asyncio.sleep(self.response_time_s.value)
        if function == WRITE_SINGLE_COIL:
            return request
        if function == READ_INPUT_REGISTERS:
            data = struct.pack(f">{value}H", *self.counters[address:address + value])
        else:
            bits = sum((self.grid.get_sample(self.feeders[point // 2]).is_open == point % 2)
                       << (point - address) for point in range(address, address + value))
            data = bits.to_bytes((value + 7) // 8, "little")
        return bytes([function, len(data)]) + data

    async def serve_connection(self, reader, writer):
        with contextlib.suppress(asyncio.IncompleteReadError, ConnectionError):
            while frame := await reader.readexactly(12):
                if response := await self.handle_request(frame[7:]):
                    writer.write(frame[:4] + struct.pack(">HB", len(response) + 1, frame[6])
                                 + response)
        writer.close()

    async def serve_forever(self):
        server = await asyncio.start_server(self.serve_connection, sock=self.socket)
        await server.serve_forever()

"""One substation's breakers behind a pymodbus server. They have no operation counter."""

import logging
import multiprocessing
import socket
import time

from pymodbus.datastore import ModbusServerContext, ModbusSlaveContext
from pymodbus.server.async_io import ModbusTcpServer

READ_DISCRETE_INPUTS, WRITE_SINGLE_COIL = 2, 5


class BreakerServer(ModbusSlaveContext):
    """Breaker i has the 52a contact and trip coil at address 2i, and 52b and close at 2i + 1."""

    def __init__(self, grid, feeders):
        self.grid = grid
        self.feeders = feeders
        self.socket = socket.socket()  # Reserves the port.
        self.socket.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        self.socket.bind(("127.0.0.1", 0))
        self.url = "modbus://{}:{}/1".format(*self.socket.getsockname())
        self.is_silent = multiprocessing.RawValue("b", False)
        self.coils = multiprocessing.RawArray("b", 2 * len(feeders))
        self.pulse_times_ns = multiprocessing.RawArray("q", 2 * len(feeders))
        self.write_count = multiprocessing.RawValue("i", 0)

    def validate(self, function_code, address, count=1):
        return (function_code in (READ_DISCRETE_INPUTS, WRITE_SINGLE_COIL)
                and address + count <= len(self.coils))

    def getValues(self, function_code, address, count=1):
        if function_code == WRITE_SINGLE_COIL:
            return [self.coils[address]]
        return [self.grid.get_sample(self.feeders[index // 2]).is_open == index % 2
                for index in range(address, address + count)]

    def setValues(self, function_code, address, values):
        self.write_count.value += 1
        if values[0] and not self.coils[address]:
            self.pulse_times_ns[address] = time.time_ns()
            self.grid.send_command("close" if address % 2 else "open", self.feeders[address // 2])
        self.coils[address] = values[0]

    def filter_response(self, response):
        response.should_respond = not self.is_silent.value
        return response, False

    async def serve_forever(self):
        logging.disable(logging.ERROR)  # pymodbus logs each disconnection as an error.
        await ModbusTcpServer(ModbusServerContext(self), address=self.socket.getsockname(),
                              allow_reuse_address=True,
                              response_manipulator=self.filter_response).serve_forever()

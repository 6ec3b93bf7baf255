"""One substation's breakers behind a GOOSE device, with the interface of `BreakerServer`."""

import asyncio
import contextlib
import enum
import multiprocessing
import time

from goose_frames import (BIT_STRING, BOOLEAN, DEVICE_INTERFACES, INTEGER, STRUCTURE, UTC_TIME,
                          decode_elements, decode_frame, encode_element, encode_frame, encode_time,
                          open_socket)

VLAN_ID = 0x12
CONFIGURATION_REVISION = 10_000
MAX_STATE_NUMBER = 2**32 - 1
MIN_TIME_NS, MAX_TIME_NS = 4_000_000, 500_000_000
# The interpreter can be this late, which a real device is not.
SCHEDULING_ALLOWANCE_MS = 200
INVALID_QUALITY, TEST_QUALITY = 0x4000, 0x0010
# With any of these, a device shows all of its breakers open.
GooseFault = enum.IntEnum(
    "GooseFault", "NONE INVALID TEST_QUALITY TEST_FLAG REVISION NEEDS_COMMISSIONING", start=0)


def encode_position(is_open, quality):
    return encode_element(STRUCTURE, encode_element(BIT_STRING, bytes([6, 0x80 >> is_open]))
                          + encode_element(BIT_STRING, b"\3" + quality.to_bytes(2, "big"))
                          + encode_element(UTC_TIME, bytes(8)))


class ControlBlock:
    def __init__(self, device_name, name, app_id):
        self.name, self.app_id = name, app_id
        self.fields = {"gocbRef": f"{device_name}CTRL/LLN0$GO${name}", "goID": device_name + name,
                       "datSet": f"{device_name}CTRL/LLN0${name}", "stNum": 0, "allData": None,
                       "confRev": CONFIGURATION_REVISION, "simulation": 0, "ndsCom": 0}
        self.interval_ns = self.deadline_ns = 0

    def take_frame(self, entries, changed_fields):
        """Returns the frame that is due, if any."""
        now_ns, data = time.time_ns(), b"".join(entries)
        if data != self.fields["allData"]:
            self.fields.update(stNum=self.fields["stNum"] % MAX_STATE_NUMBER + 1, sqNum=0,
                               t=encode_time(now_ns), allData=data, numDatSetEntries=len(entries))
            self.interval_ns = MIN_TIME_NS
        elif now_ns >= self.deadline_ns:
            self.fields["sqNum"] += 1
            self.interval_ns = min(2 * self.interval_ns, MAX_TIME_NS)
        else:
            return None
        self.deadline_ns = now_ns + self.interval_ns
        self.fields["timeAllowedToLive"] = 2 * self.interval_ns // 10**6 + SCHEDULING_ALLOWANCE_MS
        return encode_frame(self.app_id, VLAN_ID, {**self.fields, **changed_fields})


class GooseServer:
    """XCBR1 and up are the feeders' breakers. GenXCBR1 is the unit's, and LineXCBR1 a line's."""

    def __init__(self, grid, index, feeders, trip_times_ns):
        """`trip_times_ns` is by unit, and 0 while it runs."""
        self.grid, self.feeders, self.trip_times_ns = grid, feeders, trip_times_ns
        self.substation = list(grid.substations)[index]
        self.name, self.gateway_name = f"BAY{index + 1}", f"SHED{index + 1}"
        self.units = [unit for unit, row in enumerate(grid.units)
                      if row["substation"] == self.substation]
        self.blocks = [ControlBlock(self.name, name, 0x100 * number + index)
                       for number, name in enumerate(("Feeders", "Plant"), 1)]
        self.is_silent = multiprocessing.RawValue("b", False)
        self.must_restart = multiprocessing.RawValue("b", False)
        self.is_stuck = multiprocessing.RawValue("b", False)
        self.fault = multiprocessing.RawValue("i", GooseFault.NONE)
        self.is_line_open = multiprocessing.RawValue("b", False)
        self.shows_units_offline = multiprocessing.RawValue("b", False)
        self.local_flags = multiprocessing.RawArray("b", len(feeders))
        self.coils = multiprocessing.RawArray("b", 2 * len(feeders))
        self.pulse_times_ns = multiprocessing.RawArray("q", 2 * len(feeders))
        self.pulse_counts = multiprocessing.RawArray("i", 2 * len(feeders))
        self.write_count = multiprocessing.RawValue("i", 0)
        self.plant_change_ns = multiprocessing.RawValue("q", 0)
        self.counters = [0] * len(feeders)
        self.open_flags = [False] * len(feeders)
        self.state_number = 0

    def list_feeder_entries(self, quality):
        entries = []
        for index, feeder in enumerate(self.feeders):
            is_open = bool(self.grid.get_sample(feeder).is_open)
            self.counters[index] += is_open and not self.open_flags[index]
            self.open_flags[index] = is_open
            entries += [encode_position(is_open or self.fault.value > 0, quality),
                        encode_element(INTEGER, self.counters[index]),
                        encode_element(BOOLEAN, self.local_flags[index])]
        return entries

    def list_plant_entries(self, quality):
        is_false = self.fault.value > 0 or self.shows_units_offline.value
        flags = [is_false or self.trip_times_ns[unit] > 0 for unit in self.units]
        return [encode_position(is_open, quality)
                for is_open in [self.is_line_open.value or self.fault.value > 0, *flags]]

    def receive_frame(self, raw_socket):
        """Acts on each rising edge of the gateway's outputs, which alternate with their quality."""
        with contextlib.suppress(OSError):
            frame = raw_socket.recv(2000)
            if f"{self.gateway_name}UFLS/".encode() not in frame:
                return
            fields = decode_frame(frame)
            state_number = int.from_bytes(fields["stNum"], "big")
            if state_number <= self.state_number:
                return
            self.state_number = state_number
            feeders = [feeder for feeder in self.feeders if self.grid.is_sheddable[feeder]]
            for index, (_, value) in enumerate(decode_elements(fields["allData"])[::2]):
                feeder, is_close = feeders[index // 2], index % 2
                address = 2 * self.feeders.index(feeder) + is_close
                if value[0] and not self.coils[address]:
                    self.pulse_times_ns[address] = time.time_ns()
                    self.pulse_counts[address] += 1
                    self.write_count.value += 1
                    if not self.is_stuck.value:
                        self.grid.send_command("close" if is_close else "open", feeder)
                self.coils[address] = value[0]

    async def serve_forever(self):
        raw_sockets = list(map(open_socket, DEVICE_INTERFACES))
        for raw_socket in raw_sockets:
            asyncio.get_running_loop().add_reader(raw_socket, self.receive_frame, raw_socket)
        read_inputs = None
        while True:
            await asyncio.sleep(0.001)
            if self.must_restart.value:
                self.must_restart.value = False
                for block in self.blocks:
                    block.fields.update(stNum=0, allData=None)
            fault = self.fault.value
            inputs = (self.grid.newest_index.value, fault, bytes(self.trip_times_ns))
            if inputs != read_inputs:
                read_inputs = inputs
                quality = {GooseFault.INVALID: INVALID_QUALITY,
                           GooseFault.TEST_QUALITY: TEST_QUALITY}.get(fault, 0)
                entries = self.list_feeder_entries(quality), self.list_plant_entries(quality)
            if fault != self.fault.value:
                continue  # The entries may be of either fault.
            changed_fields = {GooseFault.TEST_FLAG: {"simulation": 1},
                              GooseFault.REVISION: {"confRev": 7},
                              GooseFault.NEEDS_COMMISSIONING: {"ndsCom": 1}}.get(fault, {})
            for block, block_entries in zip(self.blocks, entries):
                frame = block.take_frame(block_entries, changed_fields)
                if frame and block.name == "Plant" and block.fields["sqNum"] == 0:
                    self.plant_change_ns.value = time.time_ns()
                for raw_socket in raw_sockets if frame and not self.is_silent.value else ():
                    with contextlib.suppress(OSError):  # The link may be down.
                        raw_socket.send(frame)

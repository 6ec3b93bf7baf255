"""Clients that read throughout a run: consoles, a pager, a SCADA master, and the plant's record."""

import calendar
import json
import os
import random
import socket
import struct
import time
from http.server import BaseHTTPRequestHandler, HTTPServer

from cluster import SERVER_COUNT, Cluster
from history import HistoryWriter

IEC104_PORT = 2404
START_DATA_TRANSFER = bytes([0x68, 4, 0x07, 0, 0, 0])
CONFIRM_TEST_FRAME = bytes([0x68, 4, 0x83, 0, 0, 0])
TEST_FRAME = 0x43
DOUBLE_POINT_EVENT = 31
FIRST_BREAKER_ADDRESS = 1_000_001
WEBHOOK_FAILURE_SHARE = 0.1


def make_webhook_server(history: HistoryWriter, seed: int) -> HTTPServer:
    """The server refuses some deliveries, so that the leader must repeat them."""
    generator = random.Random(seed)

    class Handler(BaseHTTPRequestHandler):
        def do_POST(self) -> None:
            body = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
            status = 503 if generator.random() < WEBHOOK_FAILURE_SHARE else 204
            history.add_entry("webhook", body=body, status=status)
            self.send_response(status)
            self.end_headers()

        def log_message(self, *arguments: object) -> None:
            """The history has every request."""

    return HTTPServer(("127.0.0.1", 0), Handler)


def decode_time_tag(octets: bytes) -> float:
    """Decode CP56Time2a, which is in UTC."""
    milliseconds, minute, hour, day, month, year = struct.unpack("<HBBBBB", octets)
    fields = (2000 + year % 128, month % 16, day % 32, hour % 32, minute % 64, 0)
    return calendar.timegm(fields) + milliseconds / 1000


class Observers:
    """One thread calls each `poll_` method repeatedly."""

    def __init__(self, cluster: Cluster) -> None:
        self.cluster = cluster
        self.view_coordinator = 0
        self.table_version = 0
        self.used_versions: set[int] = set()
        self.master_connection: socket.socket | None = None
        self.frame_count = 0

    def poll_view(self) -> None:
        """Stay with one coordinator until it fails, as a console does."""
        entry = self.cluster.send_request(self.view_coordinator, "/view", timeout_s=0.5)
        if entry["status"] == 200:
            time.sleep(0.2)
        else:
            self.view_coordinator = (self.view_coordinator + 1) % SERVER_COUNT

    def poll_records(self) -> None:
        """Any coordinator may be asked, also one that has just restarted or resumed."""
        for path in ("/view", "/tags", "/log?limit=1000", "/closings?limit=1000"):
            self.cluster.send_request(random.randrange(SERVER_COUNT), path)
            time.sleep(0.2)

    def poll_tables(self) -> None:
        for table in self.cluster.get_resource(f"/tables?after={self.table_version}")["items"]:
            self.table_version = table["version"]
        time.sleep(2)

    def poll_plant(self) -> None:
        record = self.cluster.send_plant_request("/rows", {})["record"]
        self.cluster.history.add_entry("plant", **record)
        for row in record["breakers"]:
            self.used_versions.add(row["table_version"])
        time.sleep(0.5)

    def poll_disk(self) -> None:
        """Every store member shares this disk, so its stall is no fault of the product."""
        start_s = time.time()
        with (self.cluster.directory / "sync-probe").open("wb", buffering=0) as file:
            file.write(b"0")
            os.fsync(file)
        self.cluster.history.add_entry("sync", duration_s=time.time() - start_s)
        time.sleep(0.5)

    def poll_master(self) -> None:
        """Receive one IEC 104 frame. Load values arrive several times a second."""
        try:
            if self.master_connection is None:
                address = random.choice(self.cluster.addresses[:SERVER_COUNT])
                self.master_connection = socket.create_connection(
                    (address, IEC104_PORT), timeout=2, source_address=("127.0.0.1", 0)
                )
                self.master_stream = self.master_connection.makefile("rb")
                self.master_connection.sendall(START_DATA_TRANSFER)
                self.frame_count = 0
            self.receive_frame(self.master_connection)
        except (OSError, IndexError, struct.error):  # The last two follow a truncated frame.
            if self.master_connection is not None:
                self.master_stream.close()
                self.master_connection.close()
            self.master_connection = None
            time.sleep(0.2)

    def receive_frame(self, connection: socket.socket) -> None:
        frame = self.master_stream.read(self.master_stream.read(2)[1])
        if frame[0] == TEST_FRAME:
            connection.sendall(CONFIRM_TEST_FRAME)
        if frame[0] & 1:
            return
        if frame[4] == DOUBLE_POINT_EVENT:
            for address, position, tag in struct.iter_unpack("<3sB7s", frame[10:]):
                index = int.from_bytes(address, "little") - FIRST_BREAKER_ADDRESS
                self.cluster.history.add_entry(
                    "iec104",
                    feeder=self.cluster.feeders[index]["feeder"],
                    is_open=position & 3 == 1,
                    tag_s=decode_time_tag(tag),
                    is_tag_valid=not tag[2] & 0x80,
                )
        self.frame_count = (self.frame_count + 1) % 2**15
        connection.sendall(struct.pack("<BBHH", 0x68, 4, 1, 2 * self.frame_count))

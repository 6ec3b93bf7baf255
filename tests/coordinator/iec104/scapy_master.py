"""An IEC 60870-5-104 master whose frames scapy encodes and decodes."""

import datetime
import select
import socket
import time

from scapy.contrib.scada import iec104

CONFIRMED, TERMINATED, REFUSED = (7, 0), (10, 0), (7, 1)
EVENT_TYPES = (iec104.IEC104_IO_ID_M_SP_TB_1, iec104.IEC104_IO_ID_M_DP_TB_1)


def read_time_s(tag):
    minute = datetime.datetime(2000 + tag.year, tag.month, tag.day_of_month, tag.hours, tag.minutes,
                               tzinfo=datetime.timezone.utc)
    assert tag.weekday == minute.isoweekday()
    return minute.timestamp() + tag.sec_milli / 1000


class Master:
    def __init__(self, port, tls_context, common_address, acknowledges):
        self.socket = tls_context.wrap_socket(socket.create_connection(("127.0.0.1", port), 5),
                                              server_hostname="127.0.0.1")
        self.common_address = common_address
        self.sent_count = self.received_count = 0
        self.acknowledges = acknowledges
        self.is_started = False
        self.values = {}  # By address; None unless its quality is good.
        self.events = []  # Of (address, state, Unix time).
        self.replies = []
        self.socket.sendall(bytes(iec104.IEC104_U_Message(startdt_act=1)))
        self.receive_until("STARTDT is confirmed", lambda: self.is_started)

    def read_bytes(self, size):
        data = b""
        while len(data) < size:
            if not (part := self.socket.recv(size - len(data))):
                raise ConnectionResetError("the station closed the connection")
            data += part
        return data

    def receive_frame(self):
        prefix = self.read_bytes(2)
        frame = iec104.iec104_decode(prefix + self.read_bytes(prefix[1]))
        if isinstance(frame, iec104.IEC104_U_Message):
            self.is_started |= frame.startdt_con
            if frame.testfr_act:
                self.socket.sendall(bytes(iec104.IEC104_U_Message(testfr_con=1)))
        elif not isinstance(frame, iec104.IEC104_S_Message):
            assert frame.tx_seq_num == self.received_count, frame
            assert frame.common_asdu_address == self.common_address, frame
            assert frame.num_io == len(frame.io), frame
            self.received_count += 1
            self.record_objects(frame)
            if self.acknowledges:
                self.socket.sendall(bytes(iec104.IEC104_S_Message(rx_seq_num=self.received_count)))

    def record_objects(self, frame):
        if frame.type_id >= iec104.IEC104_IO_ID_C_SC_NA_1:
            self.replies.append((frame.cot, frame.ack))
            return
        for item in frame.io:
            value = next(item.fields[name] for name in ("scaled_value", "dpi_value", "spi_value")
                         if name in item.fields)
            self.values[item.information_object_address] = None if item.iv or item.nt else value
            if frame.type_id in EVENT_TYPES:
                self.events.append((item.information_object_address, value, read_time_s(item)))

    def receive_until(self, description, is_done, timeout_s=15):
        deadline = time.monotonic() + timeout_s
        while not is_done():
            assert time.monotonic() < deadline, f"timeout after {timeout_s} s: {description}"
            if self.socket.pending() or select.select([self.socket], [], [], 0.1)[0]:
                self.receive_frame()

    def receive_for(self, duration_s):
        end = time.monotonic() + duration_s
        self.receive_until("the duration ends", lambda: time.monotonic() > end)

    def send_object(self, item, final_replies=(TERMINATED, REFUSED)):
        """Returns the last reply."""
        self.replies = []
        self.socket.sendall(bytes(iec104.IEC104_I_Message_SingleIOA(
            tx_seq_num=self.sent_count, rx_seq_num=self.received_count, cot=iec104.IEC104_COT_ACT,
            common_asdu_address=self.common_address, io=item)))
        self.sent_count += 1
        self.receive_until(f"a reply to {item!r}", lambda: set(self.replies) & set(final_replies))
        return self.replies[-1]

    def interrogate_station(self):
        self.values = {}
        assert self.send_object(iec104.IEC104_IO_C_IC_NA_1_IOA(qoi=20)) == TERMINATED

    def write_set_point(self, address, value, is_select=False):
        return self.send_object(iec104.IEC104_IO_C_SE_NC_1_IOA(
            information_object_address=address, scaled_value=value, action=is_select),
            (CONFIRMED if is_select else TERMINATED, REFUSED))

    def write_state(self, address, is_on):
        return self.send_object(
            iec104.IEC104_IO_C_SC_NA_1_IOA(information_object_address=address, scs=is_on))

    def operate_set_point(self, address, value):
        assert self.write_set_point(address, value, is_select=True) == CONFIRMED
        return self.write_set_point(address, value)

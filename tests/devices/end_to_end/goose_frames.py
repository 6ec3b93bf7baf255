"""GOOSE frames and networks for the simulated devices. It shares no code with the product."""

import contextlib
import ctypes
import os
import resource
import socket
import struct
import subprocess
from pathlib import Path

CLONE_NEWUSER, CLONE_NEWNET = 0x10000000, 0x40000000
ETHER_TYPE = 0x88B8
GATEWAY_INTERFACES, DEVICE_INTERFACES = ("gateway-a", "gateway-b"), ("device-a", "device-b")
FIELD_TAGS = {"gocbRef": 0x80, "timeAllowedToLive": 0x81, "datSet": 0x82, "goID": 0x83, "t": 0x84,
              "stNum": 0x85, "sqNum": 0x86, "simulation": 0x87, "confRev": 0x88, "ndsCom": 0x89,
              "numDatSetEntries": 0x8A, "allData": 0xAB}
BOOLEAN, BIT_STRING, INTEGER, UTC_TIME, STRUCTURE = 0x83, 0x84, 0x85, 0x91, 0xA2


def unshare_namespaces(flags):
    return ctypes.CDLL(None, use_errno=True).unshare(flags) == 0


def enter_unprivileged_network():
    # As in the packaged service. The root of a user namespace has no privilege over scheduling.
    for limit, value in ((resource.RLIMIT_RTPRIO, 2), (resource.RLIMIT_NICE, 35)):
        with contextlib.suppress(ValueError):
            resource.setrlimit(limit, (value, value))
    user_id, group_id = os.getuid(), os.getgid()
    if not unshare_namespaces(CLONE_NEWUSER | CLONE_NEWNET):
        raise OSError(ctypes.get_errno(), "this test needs unprivileged user namespaces")
    for name, text in (("setgroups", "deny"), ("uid_map", f"0 {user_id} 1"),
                       ("gid_map", f"0 {group_id} 1")):
        Path("/proc/self", name).write_text(text)


def enter_private_network():
    """Moves this process into a new network namespace, where it may use raw sockets, and creates
    two redundant networks there. No frame can leave them. A privileged process needs no user
    namespace, in which the hosts would lose their real-time priority."""
    if not unshare_namespaces(CLONE_NEWNET):
        enter_unprivileged_network()
    set_link_state("lo", "up")
    for gateway, device in zip(GATEWAY_INTERFACES, DEVICE_INTERFACES):
        add_network(gateway, device)


def add_network(gateway, device, *gateway_options):
    subprocess.run(["ip", "link", "add", "name", gateway, *gateway_options, "type", "veth", "peer",
                    "name", device], check=True)
    set_link_state(gateway, "up")
    set_link_state(device, "up")


def set_link_state(interface, state):
    subprocess.run(["ip", "link", "set", "dev", interface, state], check=True)


def open_socket(interface, ether_type=ETHER_TYPE):
    raw_socket = socket.socket(socket.AF_PACKET, socket.SOCK_RAW | socket.SOCK_NONBLOCK, 0)
    raw_socket.bind((interface, ether_type))
    return raw_socket


def encode_element(tag, value):
    if isinstance(value, int):
        value = value.to_bytes(value.bit_length() // 8 + 1, "big")
    content = value.encode() if isinstance(value, str) else value
    size = len(content)
    return bytes([tag, size] if size < 128 else [tag, 0x82, size >> 8, size & 255]) + content


def decode_elements(data):
    elements = []
    while data:
        tag, size, start = data[0], data[1], 2
        if size >= 128:
            start += size - 128
            size = int.from_bytes(data[2:start], "big")
        elements.append((tag, data[start:start + size]))
        data = data[start + size:]
    return elements


def encode_time(time_ns):
    return ((time_ns << 24) // 10**9 << 8 | 10).to_bytes(8, "big")


def encode_frame(app_id, vlan_id, fields, has_simulation_bit=False):
    """The last two bytes of both MAC addresses are `app_id`."""
    pdu = encode_element(0x61, b"".join(encode_element(tag, fields[name])
                                        for name, tag in FIELD_TAGS.items()))
    return struct.pack(">IHIH7H", 0x010CCD01, app_id, 0x02000000, app_id, 0x8100,
                       4 << 13 | vlan_id, ETHER_TYPE, app_id, 8 + len(pdu),
                       has_simulation_bit << 15, 0) + pdu


def decode_frame(frame):
    """Returns the fields of a frame whose VLAN tag the kernel has removed, as bytes."""
    contents = dict(decode_elements(decode_elements(frame[22:])[0][1]))
    return {name: contents[tag] for name, tag in FIELD_TAGS.items()}

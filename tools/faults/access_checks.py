"""Tokens, TLS and invalid datagrams. Every destination is a node of the deployment under test.

No server may restart meanwhile, because that resets its drop counters.
"""

import http.client
import re
import socket
import ssl
import time
from collections import Counter
from pathlib import Path

from api_client import API_PREFIX, NO_RESPONSE, make_tls_context, send_http_request
from host_files import read_toml
from operator_session import REQUEST_TIMEOUT_S, OperatorSession

CAPTURE_COUNT = 8
MAX_DATAGRAM_SIZE = 1400
COUNTER_DELAY_S = 12  # Field nodes report their drop counters periodically.
STORE_PORT_OFFSETS = (1, 2, 3, 4)
UDP_PORT_OFFSETS = {"concentrator": (0, 1), "coordinator": (0,), "plant": (4, 5), "bus": (4, 5)}

Endpoint = tuple[str, int]


def get_endpoint(session: OperatorSession, node: str, port_offset: int = 0) -> Endpoint:
    return session.peers[node]["address"], session.peers[node]["first_port"] + port_offset


def check_api_access(session: OperatorSession, viewer_token: str) -> None:
    shed = {"request_id": "unauthorized", "mw": 20}
    for client in session.clients:
        tls = client.connection
        plain = http.client.HTTPConnection(client.host, timeout=REQUEST_TIMEOUT_S)
        for name, connection, path, token, body, expected_status in (
            ("a read without a token", tls, "/view", "", None, 401),
            ("a read with a wrong token", tls, "/view", client.token[:-1], None, 401),
            ("a read with the viewer token", tls, "/status", viewer_token, None, 200),
            ("a command without a token", tls, "/shed", "", shed, 401),
            ("a command with the viewer token", tls, "/shed", viewer_token, shed, 403),
            ("a read without TLS", plain, "/openapi.json", "", None, NO_RESPONSE),
        ):
            connection.close()
            status, _ = send_http_request(connection, API_PREFIX + path, token, body)
            session.check_equal(f"coordinator {client.index}: {name}", status, expected_status)


def is_client_certificate_required(context: ssl.SSLContext, endpoint: Endpoint) -> bool:
    with socket.create_connection(endpoint, REQUEST_TIMEOUT_S) as connection:
        try:
            with context.wrap_socket(connection, server_hostname=endpoint[0]) as stream:
                # TLS 1.3 reports a missing certificate only after the client's handshake.
                stream.sendall(b"GET /version HTTP/1.0\r\n\r\n")
                return not stream.recv(1)
        except ssl.SSLCertVerificationError:
            raise
        except (ssl.SSLError, ConnectionError):
            return True


def check_store_access(session: OperatorSession) -> None:
    context = make_tls_context(session.config_path)
    for node in filter(lambda node: node.startswith("store:"), session.peers):
        endpoints = [get_endpoint(session, node, offset) for offset in STORE_PORT_OFFSETS]
        exposed = [item for item in endpoints if not is_client_certificate_required(context, item)]
        session.check_equal(f"{node} requires a client certificate", exposed, [])


def capture_datagrams(session: OperatorSession, feeder: str) -> list[bytes]:
    """Replace the relay of `feeder` with a mock, and return what the concentrators send to it."""
    session.inject_event("fail", f"feeder:{feeder}", "--type", "crash")
    try:
        time.sleep(0.5)  # The killed process must release its port.
        with socket.socket(type=socket.SOCK_DGRAM) as mock_relay:
            mock_relay.bind(get_endpoint(session, feeder))
            mock_relay.settimeout(REQUEST_TIMEOUT_S)
            return [mock_relay.recv(MAX_DATAGRAM_SIZE) for _ in range(CAPTURE_COUNT)]
    finally:
        session.inject_event("heal")


def send_invalid_datagrams(datagrams: list[bytes], endpoints: list[Endpoint]) -> None:
    """Send each of `datagrams` unchanged, with a wrong tag, truncated and oversized."""
    with socket.socket(type=socket.SOCK_DGRAM) as sender:
        for datagram in datagrams:
            forged = datagram[:-1] + bytes([datagram[-1] ^ 1])
            for variant in (datagram, forged, datagram[:-1], datagram.ljust(MAX_DATAGRAM_SIZE + 1)):
                for endpoint in endpoints:
                    sender.sendto(variant, endpoint)
                time.sleep(0.02)


def read_drop_counts(session: OperatorSession) -> Counter[str]:
    """Return the dropped datagrams of all nodes, by cause."""
    counters = {}  # Every coordinator repeats the concentrators' counters.
    for client in session.clients:
        _, metrics = send_http_request(client.connection, "/metrics", client.token)
        pattern = r'^zomara_events_total\{(.*datagrams_(\w+)".*)\} (\S+)$'
        for labels, cause, value in re.findall(pattern, metrics, re.MULTILINE):
            counters[labels, cause] = int(float(value))
    totals: Counter[str] = Counter()
    for (_, cause), count in counters.items():
        totals[cause] += count
    return totals


def check_datagrams(session: OperatorSession) -> None:
    feeders = (row["feeder"] for row in session.list_items("/table") if row["state"] == "armed")
    feeder = next(filter(session.is_on_plant_host, feeders))
    datagrams = capture_datagrams(session, feeder)
    session.wait_for_fleet()
    endpoints = [get_endpoint(session, feeder)] + [
        get_endpoint(session, node, offset)
        for node in session.peers
        for offset in UDP_PORT_OFFSETS.get(node.partition(":")[0], ())
    ]
    earlier_counts = read_drop_counts(session)
    send_invalid_datagrams(datagrams, endpoints)
    time.sleep(COUNTER_DELAY_S)
    counts = read_drop_counts(session) - earlier_counts
    # An unchanged datagram is a replay to its own relay, and a forgery to any other node.
    for causes, variant_count in (
        (("truncated",), len(endpoints)),
        (("oversized",), len(endpoints)),
        (("forged", "unknown_sender"), 2 * len(endpoints) - 1),
    ):
        name = f"every {causes[0]} datagram is dropped and counted"
        drop_count = sum(counts[cause] for cause in causes)
        session.check_equal(name, drop_count, variant_count * CAPTURE_COUNT)
    is_counted = counts["stale"] >= CAPTURE_COUNT
    session.check_true("every replayed datagram is dropped and counted", is_counted, counts)


def check_access(session: OperatorSession, viewer_config_path: Path) -> None:
    breakers = session.read_breakers()
    check_api_access(session, read_toml(viewer_config_path)["token"])
    check_store_access(session)
    check_datagrams(session)
    session.check_equal("no breaker moves", session.read_breakers(), breakers)

#!/usr/bin/env python3
"""Write numbered tags through the API, read them from every coordinator, and print the history.

It runs until it is stopped. check_writes.py checks its output. Use it only on a test deployment:
it leaves a do-not-close tag on --feeder and fills the audit trail.
"""

import argparse
import http.client
import itertools
import json
import ssl
import threading
import time
import uuid
from pathlib import Path

from host_files import Document, print_log_entry, read_toml

REQUEST_TIMEOUT_S = 1.0
WRITE_PERIOD_S = 0.15
READ_PERIOD_S = 0.5
AUDIT_OVERLAP_COUNT = 30  # Entries that each read repeats, to find one that has changed.


class CoordinatorClient:
    def __init__(self, config_path: Path, index: int) -> None:
        config = read_toml(config_path)
        self.index = index
        self.headers = {"Authorization": f"Bearer {config['token']}"}
        host = "{address}:{port}".format(**config["coordinator"][index])
        self.connection = http.client.HTTPConnection(host, timeout=REQUEST_TIMEOUT_S)
        if "tls_authority" in config:
            authority_path = config_path.parent / config["tls_authority"]
            context = ssl.create_default_context(cafile=authority_path)
            self.connection = http.client.HTTPSConnection(
                host, timeout=REQUEST_TIMEOUT_S, context=context
            )

    def send_request(self, path: str, body: Document | None = None) -> Document | None:
        """Return the response's body, or None unless its status is 200."""
        method, payload = ("GET", None) if body is None else ("POST", json.dumps(body))
        try:
            self.connection.request(method, f"/api/v1{path}", payload, self.headers)
            response = self.connection.getresponse()
            content = response.read()
        except (OSError, http.client.HTTPException):
            self.connection.close()
            return None
        return json.loads(content) if response.status == 200 else None


def make_clients(config_path: Path) -> list[CoordinatorClient]:
    coordinator_count = len(read_toml(config_path)["coordinator"])
    return [CoordinatorClient(config_path, index) for index in range(coordinator_count)]


def write_tags(clients: list[CoordinatorClient], feeder: str) -> None:
    """Confirm each number in turn. Repeat the previous request after it, which must do nothing."""
    prefix = uuid.uuid4().hex[:8]
    failover_order = itertools.cycle(clients)
    client = next(failover_order)
    previous_body = None
    for number in itertools.count(1):
        body = {
            "request_id": f"{prefix}-{number}",
            "operator": "record_writes",
            "feeders": [feeder],
            "is_tagged": True,
            "note": str(number),
        }
        while client.send_request("/tags", body) is None:
            client = next(failover_order)
            time.sleep(WRITE_PERIOD_S)
        print_log_entry(
            type="write", received_s=time.monotonic(), request_id=body["request_id"], number=number
        )
        if previous_body:
            client.send_request("/tags", previous_body)
        previous_body = body
        time.sleep(WRITE_PERIOD_S)


def record_reads(client: CoordinatorClient, feeder: str) -> None:
    audit_offset = 0
    while True:
        time.sleep(READ_PERIOD_S)
        sent_s = time.monotonic()
        tags = client.send_request("/tags")
        audit = client.send_request(f"/audit?offset={audit_offset}&limit=1000")
        if tags and audit:
            notes = {tag["feeder"]: tag["note"] for tag in tags["items"]}
            print_log_entry(
                type="read",
                sent_s=sent_s,
                coordinator=client.index,
                number=int(notes.get(feeder, 0)),
                audit_count=audit["total_count"],
                audit_offset=audit_offset,
                request_ids=[entry["request_id"] for entry in audit["items"]],
            )
            audit_offset = max(0, audit["total_count"] - AUDIT_OVERLAP_COUNT)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("config_path", type=Path, help="the deployment's operator.toml")
    parser.add_argument("--feeder", required=True, help="an unsheddable feeder with no tag")
    arguments = parser.parse_args()
    for client in make_clients(arguments.config_path):
        threading.Thread(target=record_reads, args=(client, arguments.feeder), daemon=True).start()
    write_tags(make_clients(arguments.config_path), arguments.feeder)


if __name__ == "__main__":
    main()

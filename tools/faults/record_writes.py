#!/usr/bin/env python3
"""Write numbered tags through the API, read them from every coordinator, and print the history.

It runs until it is stopped. check_writes.py checks its output. Use it only on a test deployment:
it leaves a do-not-close tag on --feeder and fills the audit trail.
"""

import argparse
import itertools
import signal
import threading
import time
import uuid
from pathlib import Path

from api_client import CoordinatorClient, make_clients
from host_files import print_log_entry

REQUEST_TIMEOUT_S = 1.0
WRITE_PERIOD_S = 0.15
READ_PERIOD_S = 0.5
AUDIT_OVERLAP_COUNT = 30  # Entries that each read repeats, to find one that has changed.


def write_tags(clients: list[CoordinatorClient], feeder: str) -> None:
    """Confirm each number in turn. Repeat the previous request after it, which must do nothing."""
    prefix = uuid.uuid4().hex[:8]
    failover_order = itertools.cycle(clients)
    client = next(failover_order)
    previous_body = None
    for number in itertools.count(1):
        body = {
            "request_id": f"{prefix}-{number}",
            "feeders": [feeder],
            "is_tagged": True,
            "note": str(number),
        }
        while not (client.send_request("/tags", body) or {}).get("accepted"):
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
    parser.add_argument("--read-only", action="store_true", help="to extend an earlier history")
    arguments = parser.parse_args()
    for client in make_clients(arguments.config_path, REQUEST_TIMEOUT_S):
        threading.Thread(target=record_reads, args=(client, arguments.feeder), daemon=True).start()
    if arguments.read_only:
        signal.pause()
    else:
        write_tags(make_clients(arguments.config_path, REQUEST_TIMEOUT_S), arguments.feeder)


if __name__ == "__main__":
    main()

#!/usr/bin/env python3
"""Check a history from record_writes.py. Exit 1 if a confirmed write was lost or applied twice."""

import argparse
import bisect
import math
import sys
from collections import Counter
from collections.abc import Iterator
from pathlib import Path

from api_client import MAX_READ_AGE_S
from host_files import Document, read_log


def find_violations(writes: list[Document], reads: list[Document]) -> Iterator[str]:
    """`writes` are in the order of their confirmation."""
    if not writes or not reads:
        yield "the history needs at least one confirmed write and one read"
    audit_trail: dict[int, str] = {}
    for read in reads:
        for position, request_id in enumerate(read["request_ids"], read["audit_offset"] + 1):
            if audit_trail.setdefault(position, request_id) != request_id:
                yield f"audit entry {position} changed from {audit_trail[position]} to {request_id}"
    for request_id, count in Counter(audit_trail.values()).items():
        if count > 1:
            yield f"request {request_id} is in the audit trail {count} times"
    positions = {request_id: position for position, request_id in audit_trail.items()}
    deadlines_s = [write["received_s"] + MAX_READ_AGE_S for write in writes]
    required_audit_counts: list[float] = [0]  # By the number of writes past their deadline.
    for write in writes:
        required_count = positions.get(write["request_id"], math.inf)
        required_audit_counts.append(max(required_audit_counts[-1], required_count))
    for read in reads:
        write_count = bisect.bisect(deadlines_s, read["sent_s"])
        if read["number"] < write_count or read["audit_count"] < required_audit_counts[write_count]:
            yield (
                f"coordinator {read['coordinator']} at {read['sent_s']:.2f} s lacks one of the "
                f"first {write_count} confirmed writes; its tag has number {read['number']}"
            )


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("history_path", type=Path)
    history = read_log(parser.parse_args().history_path)
    writes = [entry for entry in history if entry["type"] == "write"]
    reads = [entry for entry in history if entry["type"] == "read"]
    violations = list(dict.fromkeys(find_violations(writes, reads)))
    print(f"{len(writes)} writes, {len(reads)} reads, {len(violations)} violations")
    for violation in violations:
        print(violation)
    return 1 if violations else 0


if __name__ == "__main__":
    sys.exit(main())

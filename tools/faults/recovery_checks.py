"""Compare what the coordinators serve before and after machines, power or the store are lost."""

import json
import time
from pathlib import Path

from api_client import MAX_READ_AGE_S
from host_files import FORMAT_VERSION, Document, read_log
from operator_session import OperatorSession

HISTORY_FEEDER_STRIDE = 20


def read_stored_data(session: OperatorSession, index: int) -> dict[str, list[Document]]:
    """Return the items of each kind that coordinator `index` serves."""
    feeders = session.send_request("/grid")["feeders"][::HISTORY_FEEDER_STRIDE]
    history = [
        {"feeder": name, **point}
        for name in (feeder["name"] for feeder in feeders)
        for point in session.send_request(f"/feeders/{name}/history", None, index)["items"]
    ]
    # A follower shows the time of submission until the next record carries the commit time.
    log = [{**entry, "committed_s": None} for entry in session.list_items("/log", index)]
    tags = session.send_request("/tags", None, index)["items"]
    return {
        "load history": history,
        "log": log,
        "audit trail": session.list_items("/audit", index),
        "settings": session.list_items("/settings", index),
        "incidents": session.list_items("/incidents", index),
        # record_writes.py keeps changing a tag whose note is a number.
        "tags": [tag for tag in tags if not tag["note"].isdigit()],
    }


def save_snapshot(session: OperatorSession, snapshot_path: Path) -> None:
    feeder = min(session.read_open_feeders())
    session.check_command("accepted", "/tags", feeders=[feeder], is_tagged=True, note="snapshot")
    time.sleep(MAX_READ_AGE_S)
    snapshot = {
        "format_version": FORMAT_VERSION,
        "table_version": session.send_request("/table?limit=1")["version"],
        "data": read_stored_data(session, 0),
    }
    snapshot_path.write_text(json.dumps(snapshot))


def compare_snapshot(session: OperatorSession, snapshot_path: Path) -> None:
    (snapshot,) = read_log(snapshot_path)
    for index in range(len(session.clients)):
        for kind, items in read_stored_data(session, index).items():
            saved_items = snapshot["data"][kind]
            missing_items = [item for item in saved_items if item not in items]
            name = f"coordinator {index} still has all {len(saved_items)} items of the {kind}"
            session.check_true(name, bool(saved_items) and not missing_items, missing_items)
    version = session.send_request("/table?limit=1")["version"]
    session.check_true("table versions increase", version > snapshot["table_version"], version)


def check_rollback(session: OperatorSession, snapshot_path: Path) -> None:
    """The store was restored from a backup that is newer than the snapshot, while relays ran."""
    compare_snapshot(session, snapshot_path)
    session.wait_for_steady_frequency()
    session.check_command("store_rolled_back", "/restore")
    session.check_command("accepted", "/alarms/store_rolled_back/acknowledgement")
    rows = session.list_items("/restore")
    feeders = [row["feeder"] for row in rows if row["exclusion"] == "cause_unknown"][:1]
    session.check_true("openings after the backup have an unknown cause", bool(feeders), rows)
    expected = session.read_open_feeders() - set(feeders)
    session.check_command("accepted", "/restore", feeders=feeders)
    session.wait_for_program("restore")
    session.check_equal("a named restore closes one of them", session.read_open_feeders(), expected)

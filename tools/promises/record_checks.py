"""Promises 4 and 5, and the other records: what clients read equals what the plant did."""

import math
from collections import Counter, defaultdict
from collections.abc import Iterator

from history import Document
from run_index import Operation, RunIndex

MAX_VIEW_AGE_S = 2.0
MAX_FOLLOWER_LAG_S = 0.4
TIME_TOLERANCE_S = 0.1  # An operation has no time after a longer gap in the samples.


def get_key(entry: Document) -> tuple[str, int]:
    return entry["feeder"], entry["operation_count"]


def check_entries(
    run: RunIndex, path: str, operations: dict[tuple[str, int], Operation], time_key: str
) -> Iterator[str]:
    """Each operation is listed once with its true time and cause, and no read omits an entry."""
    keys = list(map(get_key, run.final[path]))
    for key in operations.keys() - keys:
        yield f"{path} lacks {key} of {run.format_time(operations[key].time_s)}"
    for key in Counter(keys) - Counter(operations.keys()):
        yield f"{path} has a false or repeated {key}"
    for entry in run.final[path]:
        if (operation := operations.get(get_key(entry))) is None:
            continue
        label = f"{path} gives {operation.key} of {run.format_time(operation.time_s)}"
        logged_s = entry[time_key]
        if logged_s is not None and abs(logged_s - operation.time_s) > TIME_TOLERANCE_S:
            yield f"{label} the time {run.format_time(logged_s)}"
        is_excused = run.list_faults(operation.feeder, operation.time_s, entry["committed_s"] + 2)
        if entry["cause"] != operation.mode and not (entry["cause"] == "unknown" and is_excused):
            yield f"{label} the cause {entry['cause']}, expected {operation.mode}"
        if logged_s is None and not is_excused:
            yield f"{label} no time, although its relay was healthy"
    reads = [
        (read, list(map(get_key, read["response"]["items"])))
        for read in run.list_reads(path)
        if "offset" not in read["path"]
    ]
    for read, read_keys in reads:
        label = f"{path} of coordinator {read['coordinator']} at {run.format_time(read['sent_s'])}"
        if read_keys != keys[: len(read_keys)]:
            yield f"{label} is no prefix of the final list"
        oldest_s = read["sent_s"] - MAX_FOLLOWER_LAG_S
        if any(other["time_s"] < oldest_s and len(rows) > len(read_keys) for other, rows in reads):
            yield f"{label} omits entries of an earlier read"


def check_log(run: RunIndex) -> Iterator[str]:
    return check_entries(run, "/log", run.openings, "opened_s")


def check_closings(run: RunIndex) -> Iterator[str]:
    return check_entries(run, "/closings", run.closings, "closed_s")


def check_views(run: RunIndex) -> Iterator[str]:
    reads = run.list_reads("/view")
    times_s = sorted(read["time_s"] for read in reads)
    for start_s, end_s in zip([run.start_s, *times_s], [*times_s, run.end_s]):
        if end_s - start_s > MAX_VIEW_AGE_S:
            yield f"no view for {end_s - start_s:.2f} s from {run.format_time(start_s)}"
    for read in reads:
        view, received_s = read["response"], read["time_s"]
        label = f"the view of coordinator {read['coordinator']} at {run.format_time(received_s)}"
        if received_s - view["as_of_s"] > MAX_VIEW_AGE_S:
            yield f"{label} is {received_s - view['as_of_s']:.2f} s old"
        for feeder in view["unknown"]:
            if not run.list_faults(feeder, received_s - MAX_VIEW_AGE_S, received_s):
                yield f"{label} shows healthy {feeder} as unknown"
        for feeder in (run.feeder_operations.keys() | view["open"]) - set(view["unknown"]):
            oldest_s = received_s - MAX_VIEW_AGE_S
            has_moved = any(
                oldest_s <= row.time_s <= received_s for row in run.feeder_operations[feeder]
            )
            if not has_moved and run.is_open(feeder, received_s) != (feeder in view["open"]):
                yield f"{label} has the wrong position of {feeder}"


def check_audit(run: RunIndex) -> Iterator[str]:
    """Each command has one outcome and one entry. Nothing else has one, such as a what-if."""
    entries = defaultdict(list)
    for entry in run.final["/audit"]:
        entries[entry["request_id"]].append(entry["accepted"])
    for command in run.commands:
        label = f"{command.path} at {run.format_time(command.sent_s)}"
        statuses = {row["status"] for row in command.answers}
        audited = entries.pop(command.body["request_id"], [])
        if len(statuses) != 1:
            yield f"{label} has the outcomes {statuses}"
        elif audited != [command.is_accepted] and not (statuses == {403} and not audited):
            yield f"{label} has the status {statuses} and the audit entries {audited}"
    for request_id in entries:
        yield f"the audit trail has {request_id!r}, which no client sent"
    if 200 not in (row["status"] for row in run.entries["request"] if row["path"] == "/what-if"):
        yield "no what-if was answered"


def check_tags(run: RunIndex) -> Iterator[str]:
    """A confirmed tag is in every read 0.4 s later, once."""
    commands = run.list_accepted("/tags")
    for read in run.list_reads("/tags"):
        tags = Counter(row["feeder"] for row in read["response"]["items"])
        oldest_s = read["sent_s"] - MAX_FOLLOWER_LAG_S
        confirmed = Counter(row.body["feeders"][0] for row in commands if row.answered_s < oldest_s)
        sent = Counter(row.body["feeders"][0] for row in commands if row.sent_s < read["time_s"])
        if confirmed - tags or tags - sent:
            label = f"coordinator {read['coordinator']} at {run.format_time(read['sent_s'])}"
            yield f"{label} lacks the tags {confirmed - tags}, and has a surplus of {tags - sent}"


def check_restart(run: RunIndex) -> Iterator[str]:
    """Every store member and coordinator was killed between the two readings."""
    (restarted,) = run.entries["restarted_lists"]
    for name in ("/log", "/closings", "/audit", "tags"):
        if restarted[name] != run.final[name]:
            yield f"{name} differs after the restart"


def check_outages(run: RunIndex) -> Iterator[str]:
    """Outages with both times have the plant's minutes and energy. The others count as missing."""
    report = run.final["outages"]
    closed_times_s = {get_key(row): row["closed_s"] for row in run.final["/closings"]}
    expected: defaultdict[str, float] = defaultdict(float, outage_count=len(run.openings))
    for entry in run.final["/log"]:
        key = get_key(entry)
        if entry["opened_s"] is None or closed_times_s.get(key, 0) is None:
            expected["missing_time_count"] += 1
        elif key in run.openings:
            end_s = run.closings[key].time_s if key in run.closings else report["until_s"]
            minutes = (end_s - run.openings[key].time_s) / 60
            expected["customer_minutes"] += minutes * int(run.feeders[key[0]]["customers"])
            expected["unserved_mwh"] += minutes / 60 * run.openings[key].mw
    for name, tolerance in (
        ("outage_count", 0),
        ("missing_time_count", 0),
        ("customer_minutes", 0.002),
        ("unserved_mwh", 0.02),
    ):
        if not math.isclose(report["total"][name], expected[name], rel_tol=tolerance):
            yield f"{name} is {report['total'][name]}, expected {expected[name]}"


def check_webhook(run: RunIndex) -> Iterator[str]:
    """Each raising and clearing in the alarm history is delivered. An id names one event."""
    events: dict[str, set[tuple[str, str, float]]] = defaultdict(set)
    for body in (row["body"] for row in run.entries["webhook"] if row["status"] < 300):
        events[body["id"]].add((body["alarm"], body["event"], body["time_s"]))
    yield from (f"the id {key} names {rows}" for key, rows in events.items() if len(rows) > 1)
    delivered = set().union(*events.values())
    alarms = run.final["/alarms/history"]
    # The history also ends an occurrence when its alarm is raised again while active.
    delivered |= {(row["id"], "cleared", row["first_raised_s"]) for row in alarms}
    for alarm in alarms:
        for event, time_s in (("raised", alarm["raised_s"]), ("cleared", alarm["cleared_s"])):
            if alarm["severity"] == "advisory" or not run.start_s < (time_s or 0) < run.end_s:
                continue
            if not any(
                row[:2] == (alarm["id"], event) and abs(row[2] - time_s) < 0.01 for row in delivered
            ):
                yield f"{alarm['id']} was {event} at {run.format_time(time_s)} with no notification"


def check_iec104(run: RunIndex) -> Iterator[str]:
    """Each operation is an event, whose repeats have the same tag. There are no others."""
    tags = defaultdict(set)
    for row in run.entries["iec104"]:
        tags[row["feeder"], row["is_open"]].add((row["tag_s"], row["is_tag_valid"]))
    times_s = defaultdict(list)
    for operation in run.operations:
        times_s[operation.feeder, operation.is_opening].append(operation.time_s)
    for point in tags.keys() | times_s.keys():
        if len(tags[point]) != len(times_s[point]) or any(
            is_valid and all(abs(tag_s - time_s) > TIME_TOLERANCE_S for time_s in times_s[point])
            for tag_s, is_valid in tags[point]
        ):
            actual = [(run.format_time(tag_s), is_valid) for tag_s, is_valid in sorted(tags[point])]
            expected = list(map(run.format_time, times_s[point]))
            yield f"{point} has the events {actual}, expected {expected}"

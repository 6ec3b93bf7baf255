"""Restore, manual shed and rotating outages: each operation has a command and its interlocks."""

import math
from collections.abc import Iterator

from record_checks import get_key
from run_index import Operation, RunIndex

STEADY_HOLD_S = 30.0
MAX_START_DELAY_S = 15.0


def list_rotation_openings(run: RunIndex) -> list[Operation]:
    """Nothing else opens a feeder for an operator from a plan's start to its end."""
    return [
        row
        for command in run.list_accepted("/rotating-outage")
        for row in run.openings.values()
        if row.mode == "operator"
        and command.sent_s < row.time_s < command.answered_s + command.body["duration_s"] + 1
    ]


def check_interlocks(run: RunIndex, closing: Operation, time_s: float) -> Iterator[str]:
    """They must have held in the closing's island at some time from `time_s` to the closing."""
    label = f"{closing.feeder} closed at {run.format_time(closing.time_s)}"
    island = run.get_island(closing.feeder, closing.time_s)
    start_s = closing.command_s - STEADY_HOLD_S + 0.2
    min_hz, max_hz = run.get_frequency_range(start_s, max(time_s - 0.2, start_s + 1), island)
    if min_hz < 49.79 or max_hz > 50.21:
        yield f"{label} within 30 s of {min_hz:.2f} to {max_hz:.2f} Hz in its island"
    commit_times_s = {get_key(row): row["committed_s"] for row in run.final["/log"]}
    for row in run.operations:
        is_near = run.get_island(row.feeder, closing.time_s) == island
        if row.is_automatic and is_near and row.time_s < closing.command_s:
            if row.time_s > start_s or commit_times_s.get(row.key, math.inf) > closing.command_s:
                yield f"{label}, although {row.key} was recent or not in the log"
                break


def check_restore(run: RunIndex) -> Iterator[str]:
    restores = run.list_accepted("/restore")
    rotated = {row.key for row in list_rotation_openings(run)}
    tags = {row.body["feeders"][0]: row.answered_s for row in run.list_accepted("/tags")}
    for key, closing in run.closings.items():
        label = f"{closing.feeder} closed at {run.format_time(closing.time_s)}"
        opening = run.openings[key]
        requests = [row for row in restores if opening.time_s < row.sent_s < closing.time_s]
        if opening.mode == "external" or tags.get(closing.feeder, math.inf) < closing.time_s:
            yield f"{label}, although it was tagged or a crew had opened it"
        if requests or key in rotated:
            yield from check_interlocks(run, closing, requests[-1].sent_s if requests else 0)
        else:
            yield f"{label} with no accepted restore"
    for command in restores:
        end_s = command.answered_s + MAX_START_DELAY_S
        if not any(command.sent_s < row.time_s < end_s for row in run.closings.values()):
            yield f"the restore at {run.format_time(command.sent_s)} closed nothing"
    trip_s = run.incidents[-1].start_s
    if not any(trip_s < row.time_s < trip_s + STEADY_HOLD_S for row in run.closings.values()):
        yield "the steady island was not restored during the other's incident"


def check_manual_shed(run: RunIndex) -> Iterator[str]:
    """Each shed opens only what it names, and all of it or the nearest total."""
    rotated = {row.key for row in list_rotation_openings(run)}
    openings = [
        row for row in run.openings.values() if row.mode == "operator" and row.key not in rotated
    ]
    commands = run.list_accepted("/shed")
    times_s = [command.sent_s for command in commands]
    if any(row.time_s < times_s[0] for row in openings):
        yield "a feeder opened before the first accepted shed"
    for command, end_s in zip(commands, [*times_s[1:], math.inf]):
        label, body = f"the shed at {run.format_time(command.sent_s)}", command.body
        rows = [row for row in openings if command.sent_s < row.time_s < end_s]
        names = {row.feeder for row in rows}
        substations = {run.feeders[name]["substation"] for name in names}
        # Nothing replaces a named feeder whose relay fails.
        last_s = max([command.answered_s] + [row.time_s for row in rows]) + 2
        faulty = {name for name in run.feeders if run.list_faults(name, command.sent_s, last_s)}
        expected = set(body.get("feeders", names))
        if not expected - faulty <= names <= expected:
            yield f"{label} opened {sorted(names)} for {body['feeders']}"
        if substations - set(body.get("substations", substations)):
            yield f"{label} opened feeders in {sorted(substations)}"
        shed_mw, largest_mw = sum(row.mw for row in rows), max((row.mw for row in rows), default=0)
        excess_mw = shed_mw - body.get("mw", shed_mw)
        is_excused = any(
            run.feeders[name]["substation"] in body.get("substations", ()) for name in faulty
        )
        if excess_mw > largest_mw or (excess_mw < -largest_mw and not is_excused):
            yield f"{label} opened {shed_mw:.1f} MW for {body['mw']} MW"


def check_rotation(run: RunIndex) -> Iterator[str]:
    """From the first slot's end to the plan's, the amount is off, and at most twice the amount."""
    (command,) = run.list_accepted("/rotating-outage")
    plan, openings = command.body, list_rotation_openings(run)
    for row in openings:
        if run.feeders[row.feeder]["tariff"] not in plan["tariffs"]:
            yield f"{row.feeder} is not of the plan's tariffs"
        if row.key not in run.closings:
            yield f"{row.feeder} stayed open after the plan"
    if len({row.feeder for row in openings}) < len(openings):
        yield "a feeder had a second turn before others had their first"
    largest_mw = max(row.mw for row in openings)
    for second in range(plan["slot_duration_s"], plan["duration_s"]):
        time_s = command.sent_s + second
        off_mw = sum(
            row.mw for row in openings if row.time_s <= time_s and run.is_open(row.feeder, time_s)
        )
        if not 0.95 * plan["mw"] - largest_mw <= off_mw <= 2.1 * plan["mw"] + largest_mw:
            yield f"{off_mw:.1f} MW was off at {run.format_time(time_s)} for {plan['mw']} MW"

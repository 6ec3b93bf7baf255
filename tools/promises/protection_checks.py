"""Promises 1 to 3: the amount, the table and the order."""

from collections.abc import Iterator

from run_index import INCIDENT_GAP_S, RunIndex

BATTERY_SETTLING_S = 5.0
ORDER_GRACE_S = 0.1
SETTINGS_DELAY_S = 35.0 + 5.0  # The second term is a failover.


def check_shed(run: RunIndex) -> Iterator[str]:
    """Batteries count as relief. A split's deficit is its import. Under 10 MW, none is needed."""
    for incident in run.incidents:
        label = f"the incident at {run.format_time(incident.start_s)}"
        battery_mw = run.sum_battery_mw(incident.last_s + BATTERY_SETTLING_S)
        battery_mw -= run.sum_battery_mw(incident.start_s)
        shed_mw = sum(row.mw for row in incident.openings)
        tolerance_mw = max(0.1 * incident.loss_mw, 3)
        excess_mw = shed_mw + battery_mw - incident.loss_mw
        if excess_mw > tolerance_mw or (excess_mw < -tolerance_mw and incident.loss_mw >= 10):
            relief = f"{shed_mw:.1f} MW shed and {battery_mw:.1f} MW from batteries"
            yield f"{label} has {relief} for a loss of {incident.loss_mw:.1f} MW"
        recovery_s = incident.last_s + INCIDENT_GAP_S
        for island in {0} | {row["island"] for row in run.islands}:
            nadir_hz, peak_hz = run.get_frequency_range(incident.start_s, recovery_s, island)
            recovered_hz, _ = run.get_frequency_range(recovery_s, recovery_s + 2, island)
            if nadir_hz <= 48.8 or peak_hz >= 51 or recovered_hz < 49.8:
                yield f"{label}: {nadir_hz:.2f} to {peak_hz:.2f} Hz, then {recovered_hz:.2f} Hz"
    for row in run.operations:
        if row.is_automatic and not any(
            incident.start_s <= row.time_s <= incident.last_s + INCIDENT_GAP_S
            for incident in run.incidents
        ):
            yield f"{row.feeder} opened at {run.format_time(row.time_s)} with no loss"
    for command in run.unit_commands[:1]:
        if command["time_s"] < run.incidents[0].start_s:
            yield f"a battery was commanded at {run.format_time(command['time_s'])} with no loss"


def check_tables(run: RunIndex) -> Iterator[str]:
    pages = [read["response"]["items"] for read in run.list_reads("/tables")]
    tables = {row["version"]: row for page in pages for row in page}
    times_s = [row["committed_s"] for row in tables.values() if row["committed_s"] > run.start_s]
    for start_s, end_s in zip([run.start_s, *times_s], [*times_s, run.end_s]):
        if end_s - start_s > (5 if run.has_server_fault(start_s, end_s) else 2):
            sync_s = run.get_longest_sync_s(start_s, end_s)
            yield (
                f"no table for {end_s - start_s:.2f} s from {run.format_time(start_s)}; "
                f"the machine's longest fsync took {sync_s:.2f} s"
            )
    for row in run.operations:
        label = f"{row.feeder} opened at {run.format_time(row.time_s)}"
        table = tables.get(row.table_version)
        if row.is_automatic and row.mode == "fallback":
            yield f"{label} on its fixed stage"
        elif row.is_automatic and not (
            table and table["committed_s"] <= row.command_s <= table["measured_s"] + 30
        ):
            yield f"{label} on version {row.table_version}, which is {table}"


def check_order(run: RunIndex) -> Iterator[str]:
    """With backup trip, a failed relay excuses its feeder only if its whole substation failed."""
    for incident in run.incidents:
        faulty = {
            name
            for name in run.feeders
            if run.list_faults(name, incident.start_s, incident.last_s + 2)
        }
        healthy = {run.feeders[name]["substation"] for name in run.feeders.keys() - faulty}
        delay_ms = max(
            row["delay_ms"]
            for row in run.entries["network"]
            if row["start_s"] - 0.3 <= incident.last_s + 2 and incident.start_s <= row["time_s"]
        )
        for opening in (row for row in incident.openings if row.mode == "adaptive"):
            reads = run.list_reads(f"/tables/{opening.table_version}/ranking")
            if not reads:
                yield f"version {opening.table_version} of {opening.feeder} has no ranking"
                continue
            ranking = reads[0]["response"]["items"]
            prices = [row["continuity_price"] for row in ranking if row["state"] != "disarmed"]
            if prices != sorted(prices):
                yield f"version {opening.table_version} is not in the order of prices"
            deadline_s = opening.time_s + ORDER_GRACE_S + 2 * delay_ms / 1000
            island = run.get_island(opening.feeder, opening.time_s)
            for row in ranking[: [row["feeder"] for row in ranking].index(opening.feeder)]:
                name = row["feeder"]
                if (
                    row["state"] == "armed"
                    and run.feeders[name]["substation"] in healthy
                    and run.get_island(name, opening.time_s) == island
                    and not run.is_open(name, deadline_s)
                ):
                    yield (
                        f"{opening.feeder} opened at {run.format_time(opening.time_s)} before "
                        f"{name} of rank {row['rank']}, whose relay was "
                        + ("faulty" if name in faulty else "healthy")
                    )
                    break


def check_change_control(run: RunIndex) -> Iterator[str]:
    """Only approved changes apply, only after their approval, and then within 35 s."""
    proposals = [row for row in run.commands if row.path == "/settings"]
    decisions = [row for row in run.commands if row.path.endswith("/decision")]
    for command in proposals + [row for row in decisions if row.account != "approver"]:
        if command.is_accepted:
            yield f"{command.account} alone changed {command.body}"
    approvals = {}
    for proposal, decision in zip(
        (row for row in proposals if row.account == "engineer"),
        (row for row in decisions if row.account == "approver"),
        strict=True,
    ):
        if not decision.is_accepted:
            yield f"the decision on {proposal.body} was refused"
        elif decision.body["is_approved"]:
            approvals[proposal.body["feeders"][0]] = proposal, decision
    for read in run.list_reads("/settings"):
        for row in read["response"]["items"]:
            approval = approvals.get(row["feeder"])
            if approval is None or read["time_s"] < approval[1].sent_s:
                yield f"the settings at {run.format_time(read['time_s'])} have unapproved {row}"
    settings = {row["feeder"]: row for row in run.final["/settings"]}
    for feeder, (proposal, decision) in approvals.items():
        for key in proposal.body.keys() & {"is_protected", "continuity_price"}:
            if settings.get(feeder, {}).get(key) != proposal.body[key]:
                yield f"the approved {key} of {feeder} is lost"
        for operation in run.feeder_operations[feeder]:  # Its new price is beyond every cut.
            if operation.time_s > decision.answered_s + SETTINGS_DELAY_S and operation.is_opening:
                yield f"{feeder} opened at {run.format_time(operation.time_s)} despite its settings"
    for operation in run.operations:
        if run.feeders[operation.feeder]["sheddable"] != "true":
            yield f"unsheddable {operation.feeder} moved at {run.format_time(operation.time_s)}"

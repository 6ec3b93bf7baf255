"""Settings, a trip, restores and a manual shed, on a new deployment at the `peak` dispatch.

One server host at a time may fail throughout.
"""

import time

from host_files import Document
from operator_session import OperatorSession, sleep_until

FAILOVER_S = 5
ACTIVATION_S = 35 + FAILOVER_S
INHIBIT_S = 75
INHIBIT_RELEASE_S = 4 + FAILOVER_S
ORDER_LIFETIME_S = 0.8  # An order is valid for 0.5 s; the breaker then travels and saves its state.
UNIT, UNIT_MW = "G04", 80
PARTIAL_RESTORE_MW = 12
MANUAL_SHED_MW = 20
MAX_FEEDER_MW = 3


def list_feeders(rows: list[Document]) -> list[str]:
    return [row["feeder"] for row in rows]


class SwitchingCheck:
    def __init__(self, session: OperatorSession) -> None:
        self.session = session
        self.armed_rows = self.list_armed_rows()
        self.isolated_substation = ""
        self.isolated_feeders: set[str] = set()

    def list_armed_rows(self) -> list[Document]:
        return [row for row in self.session.list_items("/table") if row["state"] == "armed"]

    def list_open_feeders(self) -> list[str]:
        """Return the open feeders of reachable relays, in rank order."""
        feeders = self.session.read_open_feeders() - self.isolated_feeders
        return sorted(feeders, key=list_feeders(self.armed_rows).index)

    def sum_load_mw(self, feeders: set[str]) -> float:
        return sum(row["load_mw"] for row in self.armed_rows if row["feeder"] in feeders)

    def check_settings(self) -> tuple[str, float]:
        """Return the feeder with the short inhibit, and the time by which it must be armed."""
        session, original = self.session, list_feeders(self.armed_rows)
        session.check_command(
            "largest_unit_uncovered", "/settings", feeders=original[:-20], is_protected=True
        )
        # Block the feeders that the rotation puts first, so that a trip must skip them.
        preview = session.send_request("/settings/preview", {"should_rotate": True})
        blocked = list_feeders(sorted(preview["rank_changes"], key=lambda row: row["rank"]))[:3]
        session.check_command("accepted", "/settings", should_rotate=True)
        session.check_command("accepted", "/settings", feeders=blocked[:1], is_protected=True)
        for feeder, duration_s in zip(blocked[1:], (3600, INHIBIT_S)):
            session.check_command(
                "accepted", "/settings", feeders=[feeder], inhibit_duration_s=duration_s
            )
        release_s = time.monotonic() + INHIBIT_S + INHIBIT_RELEASE_S
        time.sleep(ACTIVATION_S)
        first_feeders = list_feeders(session.list_items("/table"))[:3]
        session.check_equal("the rotation matches its preview", first_feeders, blocked)
        session.wait_for_fleet()
        self.armed_rows = self.list_armed_rows()
        disarmed = set(original) - set(list_feeders(self.armed_rows))
        session.check_equal("only blocked feeders are disarmed", disarmed, set(blocked))
        prices = [row["continuity_price"] for row in self.armed_rows]
        session.check_equal("the rotation keeps the price order", prices, sorted(prices))
        return blocked[2], release_s

    def check_cut(self, name: str, expected_mw: float, tolerance_mw: float) -> None:
        ranking = [f for f in list_feeders(self.armed_rows) if f not in self.isolated_feeders]
        opened = self.session.read_open_feeders()
        reachable = opened - self.isolated_feeders
        expected = set(ranking[: len(reachable)])
        self.session.check_equal(f"{name} opens the lowest armed ranks", reachable, expected)
        shed_mw = self.sum_load_mw(opened)
        is_accurate = abs(shed_mw - expected_mw) <= tolerance_mw
        self.session.check_true(f"{name} sheds {expected_mw} MW", is_accurate, shed_mw)

    def check_trip(self) -> None:
        session = self.session
        rows = [row for row in self.armed_rows if session.is_on_plant_host(row["feeder"])]
        substation = self.isolated_substation = rows[0]["substation"]
        feeders = session.send_request("/grid")["feeders"]
        self.isolated_feeders = {row["name"] for row in feeders if row["substation"] == substation}
        session.inject_event("fail", f"substation:{substation}", "--type", "isolate")
        session.inject_event("trip", UNIT)
        time.sleep(10)
        self.check_cut("the trip", UNIT_MW, 0.1 * UNIT_MW)
        unknown = set(session.send_request("/view")["unknown"])
        session.check_equal("the isolated substation is unknown", unknown, self.isolated_feeders)
        session.check_command("frequency_not_steady", "/restore")
        session.inject_event("start", UNIT, str(UNIT_MW))

    def check_inhibit_expiry(self, feeder: str, release_s: float) -> None:
        sleep_until(release_s)
        self.session.check_true(
            "the inhibit expires", feeder in list_feeders(self.list_armed_rows()), feeder
        )

    def check_field_check(self) -> None:
        session, substation = self.session, self.isolated_substation
        session.wait_for_steady_frequency()
        unread = set(session.check_command("log_incomplete", "/restore").get("feeders", ()))
        session.check_equal("the refusal names the unread breakers", unread, self.isolated_feeders)
        opened = sorted(session.read_open_feeders() & self.isolated_feeders)
        session.check_true("an isolated relay opens", bool(opened), substation)
        session.check_command(
            "accepted", "/field-checks", substation=substation, open_feeders=opened, note="test"
        )
        time.sleep(2)
        session.check_command("relay_unreachable", "/restore", feeders=opened)

    def check_selective_restores(self) -> str:
        """Return the feeder that stays tagged."""
        session = self.session
        *opened, tagged = self.list_open_feeders()
        session.check_command("accepted", "/tags", feeders=[tagged], is_tagged=True, note="test")
        session.check_command("tagged", "/restore", feeders=[tagged])
        session.check_command("mw_too_small", "/restore", mw=0.01)
        session.check_command("accepted", "/restore", feeders=opened[:2])
        session.wait_for_program("restore")
        opened = opened[2:]
        remaining = self.list_open_feeders()
        session.check_equal("a named restore closes those feeders", remaining, [*opened, tagged])
        loads_mw = {row["feeder"]: row["load_mw"] for row in session.list_items("/restore")}
        session.check_command("accepted", "/restore", mw=PARTIAL_RESTORE_MW)
        session.wait_for_program("restore")
        restored_mw = 0.0
        while restored_mw + loads_mw[opened[-1]] <= PARTIAL_RESTORE_MW:
            restored_mw += loads_mw[opened.pop()]
        name = "a partial restore closes the highest ranks that fit"
        session.check_equal(name, self.list_open_feeders(), [*opened, tagged])
        return tagged

    def check_abort(self) -> None:
        session = self.session
        before = session.read_open_feeders()
        request_id = session.check_command("accepted", "/restore")["request_id"]
        session.check_command("accepted", "/abort")
        time.sleep(ORDER_LIFETIME_S)
        after = session.read_open_feeders()
        session.check_true("an accepted restore has closed a feeder", after < before, after)
        session.check_command("accepted", "/restore", request_id=request_id)
        time.sleep(12)
        name = "nothing closes after an abort, even if the restore's request is repeated"
        session.check_equal(name, session.read_open_feeders(), after)

    def check_full_restore(self, tagged: str) -> None:
        session = self.session
        session.inject_event("heal")
        self.isolated_feeders = set()
        time.sleep(FAILOVER_S)
        session.check_command("accepted", "/restore")
        session.wait_for_program("restore")
        session.check_equal("only the tagged feeder stays open", self.list_open_feeders(), [tagged])
        session.check_command("accepted", "/tags", feeders=[tagged], is_tagged=False)
        session.check_command("accepted", "/restore")
        session.wait_for_program("restore")
        session.check_equal("it closes once its tag is removed", self.list_open_feeders(), [])

    def check_manual_shed(self) -> None:
        session = self.session
        time.sleep(FAILOVER_S)
        session.wait_for_fleet()
        self.armed_rows = self.list_armed_rows()
        request_id = session.check_command("accepted", "/shed", mw=MANUAL_SHED_MW)["request_id"]
        session.check_command("accepted", "/shed", mw=MANUAL_SHED_MW, request_id=request_id)
        session.wait_for_program("manual_shed")
        self.check_cut("a repeated manual shed", MANUAL_SHED_MW, MAX_FEEDER_MW)


def check_switching(session: OperatorSession) -> None:
    check = SwitchingCheck(session)
    inhibited_feeder, release_s = check.check_settings()
    check.check_trip()
    check.check_inhibit_expiry(inhibited_feeder, release_s)
    check.check_field_check()
    tagged_feeder = check.check_selective_restores()
    check.check_abort()
    check.check_full_restore(tagged_feeder)
    check.check_manual_shed()

"""What the operators and the grid do during a run. Each phase is named in the history."""

import random
import threading
import time
from collections.abc import Callable

from cluster import SERVER_COUNT, Cluster, wait_until

ISLAND_LINES = ("L08", "L20")  # They divide the grid about 2 to 1.
SHED_SUBSTATIONS = ("S38", "S39", "S40")
ROTATION_MW = 15
ROTATION_SLOT_S = 22
ROTATION_SLOT_COUNT = 3
STEADY_HOLD_S = 30


class Workload:
    def __init__(self, cluster: Cluster, seed: int, relays_failed: threading.Event) -> None:
        self.cluster, self.relays_failed = cluster, relays_failed
        self.generator = random.Random(seed)
        self.tag_generator = random.Random(seed)
        cheapest = self.list_feeders("interruptible")
        self.protected, self.repriced, self.rejected = self.generator.sample(cheapest, 3)
        self.tagged, self.crew_opened, *self.named = self.generator.sample(
            self.list_feeders("commercial"), 5
        )

    def list_feeders(self, tariff: str) -> list[str]:
        return [row["feeder"] for row in self.cluster.feeders if row["tariff"] == tariff]

    def list_phases(self) -> list[Callable[[], None]]:
        return [
            self.change_settings,
            self.shed_by_name,
            self.trip_unit,
            self.rotate_outage,
            self.trip_two_units,
            self.split_grid,
        ]

    def write_tag(self) -> None:
        """One thread repeats this. Each command is sent again after its outcome."""
        feeder = self.tag_generator.choice(self.list_feeders("critical"))
        entry = self.cluster.send_command("/tags", feeders=[feeder], is_tagged=True, note="probe")
        self.cluster.retry_request("/tags", entry["body"], "operator", timeout_s=3)
        units = [f"G0{self.tag_generator.randint(1, 5)}"]
        coordinator = self.tag_generator.randrange(SERVER_COUNT)
        self.cluster.send_request(coordinator, "/what-if", {"units": units}, timeout_s=3)
        time.sleep(1)

    def change_settings(self) -> None:
        send_command = self.cluster.send_command
        send_command("/settings", feeders=[self.rejected], is_protected=True, note="no engineer")
        for is_approved, change in (
            (True, {"feeders": [self.protected], "is_protected": True}),
            (True, {"feeders": [self.repriced], "continuity_price": 99}),
            (False, {"feeders": [self.rejected], "continuity_price": 98}),
        ):
            send_command("/settings", "engineer", note="contract", **change)
            time.sleep(0.5)
            self.cluster.get_resource("/settings?limit=1000")
            (proposal,) = self.cluster.get_resource("/proposals")["proposals"]
            path = f"/proposals/{proposal['id']}/decision"
            send_command(path, "engineer", is_approved=True, note="own change")
            send_command(path, "approver", is_approved=is_approved, note="reviewed")

    def shed_by_name(self) -> None:
        self.cluster.switch_locally(self.crew_opened, True)
        self.cluster.repeat_until_accepted("/shed", feeders=[self.tagged, *self.named])
        self.cluster.wait_for_program("manual_shed")
        self.cluster.repeat_until_accepted("/tags", feeders=[self.tagged], is_tagged=True)
        self.cluster.repeat_until_accepted("/shed", substations=SHED_SUBSTATIONS, mw=4)
        self.cluster.wait_for_program("manual_shed")
        self.cluster.repeat_until_accepted("/shed", mw=6)
        self.cluster.wait_for_program("manual_shed")

    def trip_units(self, outputs_mw: dict[str, int]) -> None:
        """Trip them 2 s apart as relays fail, ask for a restore too early, and start them again."""
        self.relays_failed.clear()
        self.relays_failed.wait()
        for unit in outputs_mw:
            self.cluster.disturb_plant("trip", unit)
            time.sleep(2)
        time.sleep(3)
        self.cluster.send_command("/restore")
        time.sleep(7)
        for unit, output_mw in outputs_mw.items():
            self.cluster.disturb_plant("start", unit, str(output_mw), "--duration", "20")

    def restore_all(self) -> None:
        """Restore by name what lost its cause with a relay's disk."""
        self.cluster.repeat_until_accepted("/restore")
        self.cluster.wait_for_program("restore")
        rows = self.cluster.get_resource("/restore?limit=1000")["items"]
        feeders = [row["feeder"] for row in rows if row["exclusion"] in ("none", "cause_unknown")]
        if feeders := sorted(set(feeders) - {self.crew_opened}):
            self.cluster.send_command("/restore", feeders=feeders)
            self.cluster.wait_for_program("restore")

    def trip_unit(self) -> None:
        self.trip_units({"G02": 95})
        self.restore_all()

    def rotate_outage(self) -> None:
        def has_ended() -> bool:
            plan = self.cluster.get_resource("/rotating-outage")["plan"]
            return plan is not None and plan["status"] not in ("scheduled", "running")

        duration_s = ROTATION_SLOT_S * ROTATION_SLOT_COUNT
        self.cluster.repeat_until_accepted(
            "/rotating-outage",
            mw=ROTATION_MW,
            duration_s=duration_s,
            slot_duration_s=ROTATION_SLOT_S,
            tariffs=["residential_plus"],
        )
        wait_until(has_ended, "the end of the rotating outage", duration_s + 90)

    def trip_two_units(self) -> None:
        self.trip_units({"G03": 85, "G04": 70})
        self.cluster.repeat_until_accepted("/restore", mw=20)
        self.cluster.wait_for_program("restore")

    def split_grid(self) -> None:
        """One island may be restored while the other has an incident."""
        time.sleep(5)
        self.cluster.disturb_plant("open-line", *ISLAND_LINES)
        time.sleep(STEADY_HOLD_S)
        self.cluster.disturb_plant("trip", "G02")
        time.sleep(5)
        self.cluster.repeat_until_accepted("/restore", mw=8)
        self.cluster.wait_for_program("restore")

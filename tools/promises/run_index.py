"""Look-ups into a history. The plant's rows are the truth that every answer is compared with."""

import math
from collections import defaultdict
from dataclasses import dataclass, field

from history import Document

RECOVERY_S = 2.0  # A node may take this long to rejoin after a fault.
INCIDENT_GAP_S = 10.0
MODES = ("adaptive", "fallback", "operator")


@dataclass
class Operation:
    """A movement of a breaker in the plant."""

    time_s: float
    command_s: float
    feeder: str
    is_opening: bool
    count: int
    mw: float
    mode: str  # One of MODES, or "external".
    table_version: int

    @property
    def key(self) -> tuple[str, int]:
        return self.feeder, self.count

    @property
    def is_automatic(self) -> bool:
        return self.is_opening and self.mode in ("adaptive", "fallback")


@dataclass
class Incident:
    start_s: float
    last_s: float
    loss_mw: float
    end_s: float = math.inf
    openings: list[Operation] = field(default_factory=list)


@dataclass
class Command:
    """Every attempt with one request_id."""

    attempts: list[Document]

    def __post_init__(self) -> None:
        first = self.attempts[0]
        self.path, self.body, self.account = first["path"], first["body"], first["account"]
        self.answers = [row for row in self.attempts if row["status"] in (200, 403, 409)]
        self.is_accepted = any(row["status"] == 200 for row in self.answers)
        self.sent_s = first["sent_s"]
        self.answered_s = self.answers[0]["time_s"] if self.answers else math.inf


class RunIndex:
    def __init__(self, history: list[Document]) -> None:
        self.entries: defaultdict[str, list[Document]] = defaultdict(list)
        for entry in history:
            self.entries[entry["type"]].append(entry)
        (start,), (end,) = self.entries["start"], self.entries["end"]
        self.start_s, self.end_s = start["time_s"], end["time_s"]
        self.feeders = {row["feeder"]: row for row in start["feeders"]}
        self.names = list(self.feeders)
        self.substations = sorted({row["substation"] for row in start["feeders"]})
        self.final = self.entries["final_lists"][0]
        self.faults = defaultdict(list)
        for fault in self.entries["fault"]:
            for node in fault["nodes"]:
                role, index = node.split(":")
                self.faults[self.names[int(index)] if role == "relay" else role].append(fault)
        attempts = defaultdict(list)
        for entry in self.entries["request"]:
            if "request_id" in (entry["body"] or {}):
                attempts[entry["body"]["request_id"]].append(entry)
        self.commands = [Command(rows) for rows in attempts.values()]
        self.index_plant_rows()
        self.index_incidents()

    def list_plant_rows(self, name: str) -> list[Document]:
        """Each row gains `time_s`."""
        rows = [row for entry in self.entries["plant"] for row in entry[name]]
        return [{**row, "time_s": row.get("frequency", row)["time"] / 1e9} for row in rows]

    def index_plant_rows(self) -> None:
        self.frequency = self.list_plant_rows("frequency")
        self.island_frequency = self.list_plant_rows("island_frequency")
        self.islands = self.list_plant_rows("islands")
        self.unit_commands = self.list_plant_rows("unit_commands")
        self.split_s = self.islands[0]["time_s"] if self.islands else math.inf
        self.operations: list[Operation] = []
        self.feeder_operations = defaultdict(list)
        for row in self.list_plant_rows("breakers"):
            feeder, time_s = self.names[row["feeder"]], row["time_s"]
            is_external = any(
                crew["feeder"] == feeder and -0.1 < time_s - crew["time_s"] < 1
                for crew in self.entries["crew"]
            )
            operation = Operation(
                time_s,
                row["command_time"] / 1e9,
                feeder,
                row["operation"] == 0,
                row["operation_count"],
                row["mw"],
                "external" if is_external else MODES[row["mode"]],
                row["table_version"],
            )
            self.operations.append(operation)
            self.feeder_operations[feeder].append(operation)
        self.openings = {row.key: row for row in self.operations if row.is_opening}
        self.closings = {row.key: row for row in self.operations if not row.is_opening}

    def index_incidents(self) -> None:
        losses = [(row["time_s"], row["mw"]) for row in self.list_plant_rows("losses")]
        importers = [row for row in self.islands if row["import_mw"] > 0]
        losses += [(row["time_s"], row["import_mw"]) for row in importers]
        self.incidents: list[Incident] = []
        for time_s, mw in sorted(losses):
            if not self.incidents or time_s - self.incidents[-1].last_s >= INCIDENT_GAP_S:
                if self.incidents:
                    self.incidents[-1].end_s = time_s
                self.incidents.append(Incident(time_s, time_s, 0))
            self.incidents[-1].last_s = time_s
            self.incidents[-1].loss_mw += mw
        for incident in self.incidents:
            incident.openings = [
                row
                for row in self.operations
                if row.is_automatic and incident.start_s <= row.time_s < incident.end_s
            ]

    def format_time(self, time_s: float) -> str:
        return f"{time_s - self.start_s:.3f} s"

    def list_reads(self, path: str) -> list[Document]:
        return [
            entry
            for entry in self.entries["request"]
            if entry["path"].partition("?")[0] == path
            and entry["body"] is None
            and entry["status"] == 200
            and entry["sent_s"] > self.start_s
        ]

    def list_accepted(self, path: str) -> list[Command]:
        return [row for row in self.commands if row.path == path and row.is_accepted]

    def list_faults(self, node: str, start_s: float, end_s: float) -> list[Document]:
        """`node` is a feeder, or a role for any server of it."""
        return [
            fault
            for fault in self.faults[node]
            if fault["start_s"] <= end_s and start_s <= fault["time_s"] + RECOVERY_S
        ]

    def has_server_fault(self, start_s: float, end_s: float) -> bool:
        roles = ("store", "coordinator", "concentrator")
        return any(self.list_faults(role, start_s, end_s) for role in roles)

    def get_longest_sync_s(self, start_s: float, end_s: float) -> float:
        rows = [row for row in self.entries["sync"] if start_s < row["time_s"] < end_s + 1]
        return max((row["duration_s"] for row in rows), default=math.nan)

    def is_open(self, feeder: str, time_s: float) -> bool:
        earlier = [row for row in self.feeder_operations[feeder] if row.time_s <= time_s]
        return bool(earlier) and earlier[-1].is_opening

    def get_island(self, feeder: str, time_s: float) -> int:
        bus = self.substations.index(self.feeders[feeder]["substation"])
        rows = [row for row in self.islands if row["time_s"] <= time_s and bus in row["buses"]]
        return rows[-1]["island"] if rows else 0

    def get_frequency_range(self, start_s: float, end_s: float, island: int) -> tuple[float, float]:
        """Before the split, every island has the whole grid's frequency."""
        joined_end_s = min(end_s, self.split_s)
        rows = [row for row in self.frequency if start_s <= row["time_s"] < joined_end_s]
        rows += [
            row["frequency"]
            for row in self.island_frequency
            if row["island"] == island and start_s <= row["time_s"] < end_s
        ]
        return min(row["min_hz"] for row in rows), max(row["max_hz"] for row in rows)

    def sum_battery_mw(self, time_s: float) -> float:
        rows = [row for row in self.unit_commands if row["time_s"] <= time_s]
        return sum({row["unit"]: row["delivered_mw"] for row in rows}.values())

    def summarize_run(self) -> str:
        counts = {
            "requests": len(self.entries["request"]),
            "commands": len(self.commands),
            "views": len(self.list_reads("/view")),
            "faults": len(self.entries["fault"]),
            "incidents": len(self.incidents),
            "openings": len(self.openings),
            "closings": len(self.closings),
            "webhook requests": len(self.entries["webhook"]),
            "IEC 104 events": len(self.entries["iec104"]),
        }
        figures = ", ".join(f"{count} {name}" for name, count in counts.items())
        return f"{self.end_s - self.start_s:.0f} s: {figures}"

#!/usr/bin/env python3
"""Print a random scenario for a testbed of the built-in grid whose hosts fail from outside.

The scenario leaves room in the fault budget for one server host and one relay host: it fails no
server, and only relays of the plant's host. It shares no code with `zomara sweep`.
"""

import argparse
import json
import random
from collections import Counter
from pathlib import Path
from typing import Any

from host_files import SERVER_ROLES, Document, read_csv, read_node_hosts

RECOVERY_S = 10.2  # A run must last this long after a loss.
MAX_LOSS_MW = 170
MAX_INCIDENT_SHARE = 0.36  # Of generation: the two largest units at peak.


def format_table(header: str, fields: Document) -> str:
    rounded = {k: round(v, 3) if isinstance(v, float) else v for k, v in fields.items()}
    return header + "".join(f"{key} = {json.dumps(value)}\n" for key, value in rounded.items())


class ScenarioDraft:
    def __init__(self, plant_directory: Path, seed: int, duration_s: float) -> None:
        self.seed = seed
        self.duration_s = duration_s
        self.random = random.Random(seed)
        self.node_hosts = read_node_hosts(plant_directory)
        self.feeders = read_csv(plant_directory / "grid/feeders.csv")
        self.dispatch = self.random.choice(["peak", "day", "night"])
        self.outputs_mw = {
            row["unit"]: float(row["output_mw"])
            for row in read_csv(plant_directory / "grid/dispatch.csv")
            if row["dispatch"] == self.dispatch
        }
        self.loss_budget_mw = MAX_INCIDENT_SHARE * sum(self.outputs_mw.values())
        self.tripped_outputs_mw: dict[str, float] = {}
        self.events: list[Document] = []

    def draw_bernoulli(self, probability: float) -> bool:
        return self.random.random() < probability

    def add_event(self, at_s: float, event_type: str, **fields: Any) -> None:
        if at_s < self.duration_s - 1:
            self.events.append({"at_s": max(at_s, 0.0), "type": event_type, **fields})

    def add_loss(self, at_s: float) -> None:
        units = [unit for unit, mw in self.outputs_mw.items() if mw <= self.loss_budget_mw]
        if not units:
            return
        if self.draw_bernoulli(0.2):
            mw = self.random.uniform(10, min(MAX_LOSS_MW, self.loss_budget_mw))
            substation = self.random.choice(self.feeders)["substation"]
            self.add_event(at_s, "generation_loss", substation=substation, mw=mw)
        else:
            unit = self.random.choices(units, [self.outputs_mw[unit] for unit in units])[0]
            mw = self.tripped_outputs_mw[unit] = self.outputs_mw.pop(unit)
            self.add_event(at_s, "unit_trip", unit=unit)
        self.loss_budget_mw -= mw

    def add_incident(self, loss_s: float) -> float:
        """Return the time of the last loss."""
        self.add_loss(loss_s)
        second_loss_s = loss_s + self.random.uniform(0.2, 4)
        if self.draw_bernoulli(0.7) or second_loss_s + RECOVERY_S > self.duration_s:
            return loss_s
        self.add_loss(second_loss_s)
        return second_loss_s

    def add_background_conditions(self, loss_s: float) -> None:
        uniform = self.random.uniform
        if self.draw_bernoulli(0.4):
            self.add_event(uniform(0, loss_s), "report_storm", factor=10)
        if self.draw_bernoulli(0.3):
            delay_ms = uniform(0, 20)
            conditions = {"delay_ms": delay_ms, "jitter_ms": uniform(0, 20 - delay_ms)}
            self.add_event(0, "network", loss_percent=uniform(0, 5), **conditions)
        if self.draw_bernoulli(0.6):
            relays = "tariff:" + self.random.choice(self.feeders)["tariff"]
            ramp = {"factor": uniform(0.7, 1.1), "duration_s": uniform(60, 120)}
            self.add_event(0, "load_ramp", relays=relays, **ramp)

    def draw_faulty_relays(self) -> list[str]:
        """Return random relays, the cheapest, or those of whole substations."""
        plant_host = self.node_hosts["plant:0"]
        relay_counts = Counter(self.node_hosts[row["feeder"]] for row in self.feeders)
        relay_counts[plant_host] = 0
        budget = max(0, len(self.feeders) // 10 - max(relay_counts.values()))
        rows = [row for row in self.feeders if self.node_hosts[row["feeder"]] == plant_host]
        self.random.shuffle(rows)
        if self.draw_bernoulli(0.4):
            rows.sort(key=lambda row: float(row["continuity_price"]))
        elif self.draw_bernoulli(0.4):
            substations = [row["substation"] for row in rows]
            rows.sort(key=lambda row: substations.index(row["substation"]))
        return [row["feeder"] for row in rows[:budget]]

    def add_relay_faults(self, loss_s: float) -> None:
        uniform, choice = self.random.uniform, self.random.choice
        names = self.draw_faulty_relays()
        group_count = min(self.random.randint(1, 3), len(names))
        for index in range(group_count):
            relays = "feeder:" + ",".join(names[index::group_count])
            at_s = max(0, choice([loss_s, loss_s + uniform(-0.1, 0.4), uniform(0, loss_s)]))
            while at_s < self.duration_s:
                fault_type = choice(["crash", "crash", "pause", "isolate", "breaker_stuck"])
                duration_s = choice([uniform(0.05, 3), uniform(3, 20)])
                fields = {"disk": choice(["keep", "empty"])} if fault_type == "crash" else {}
                self.add_event(at_s, fault_type, relays=relays, duration_s=duration_s, **fields)
                at_s += duration_s + uniform(0.05, 15)

    def add_operator_commands(self, loss_s: float) -> None:
        uniform = self.random.uniform
        if self.draw_bernoulli(0.3):
            relays = f"rank:1-{self.random.randint(1, 40)}"
            self.add_event(uniform(0, loss_s + 5), "set_price", relays=relays, continuity_price=6.5)
        for unit, mw in self.tripped_outputs_mw.items():
            if self.draw_bernoulli(0.7):
                ramp = {"mw": mw, "duration_s": uniform(12, 18)}
                self.add_event(loss_s + uniform(11, 14), "unit_start", unit=unit, **ramp)
        if self.draw_bernoulli(0.3):
            self.add_event(loss_s + uniform(12, 28), "manual_shed", mw=uniform(2, 8))
        for delay_s in (uniform(1, 20), uniform(28, 32), uniform(34, 38), uniform(42, 50)):
            self.add_event(loss_s + delay_s, "restore")

    def format_toml(self) -> str:
        roles = Counter(node.partition(":")[0] for node in self.node_hosts)
        settings = {"seed": self.seed, "duration_s": self.duration_s, "dispatch": self.dispatch}
        servers = {f"{role}_count": roles[role] for role in SERVER_ROLES}
        tables = [format_table("", settings), format_table("[servers]\n", servers)]
        for event in sorted(self.events, key=lambda event: event["at_s"]):
            tables.append(format_table("[[event]]\n", event))
        return "\n".join(tables)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("plant_directory", type=Path, help="the directory of the plant's host")
    parser.add_argument("--seed", type=int, required=True)
    parser.add_argument("--duration-s", type=float, default=60)
    parser.add_argument("--earliest-loss-s", type=float, default=2)
    parser.add_argument("--latest-loss-s", type=float, default=9)
    parser.add_argument("--no-commands", action="store_true", help="for a long outage of the API")
    arguments = parser.parse_args()
    draft = ScenarioDraft(arguments.plant_directory, arguments.seed, arguments.duration_s)
    loss_s = draft.random.uniform(arguments.earliest_loss_s, arguments.latest_loss_s)
    last_loss_s = draft.add_incident(loss_s)
    draft.add_background_conditions(loss_s)
    draft.add_relay_faults(loss_s)
    if not arguments.no_commands:
        draft.add_operator_commands(last_loss_s)
    print(draft.format_toml(), end="")


if __name__ == "__main__":
    main()

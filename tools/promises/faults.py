"""Fails random nodes throughout a run, and stays within the promises' fault budget."""

import random
import threading
import time

from cluster import (
    DISKS,
    SERVER_COUNT,
    SET_NETWORK,
    SET_STORM,
    SNAPSHOT_DISKS,
    Cluster,
    encode_node,
    wait_until,
)

MAX_FAULTY_RELAY_COUNT = 46
STORM_FACTOR = 10
FAULT_DURATION_S = (1.0, 7.0)
RECOVERY_S = 3.0  # The promises give a node 2 s to rejoin.


class FaultInjector:
    """Each `fail_` method injects one fault and ends it. One thread calls each repeatedly."""

    def __init__(self, cluster: Cluster, seed: int, stop: threading.Event) -> None:
        self.cluster, self.stop = cluster, stop
        self.relays_failed = threading.Event()
        self.generators = {
            role: random.Random(f"{seed} {role}")
            for role in ("relay", "concentrator", "coordinator", "store", "network")
        }

    def start_storm(self) -> None:
        """Also copies the disks that a later restart reverts to."""
        nodes = [f"relay:{index}" for index in range(len(self.cluster.feeders))]
        nodes += [f"store:{index}" for index in range(SERVER_COUNT)]
        self.cluster.send_host_actions(
            [
                (SNAPSHOT_DISKS, {"nodes": list(map(encode_node, nodes))}),
                (SET_STORM, {"factor": STORM_FACTOR}),
            ]
        )

    def inject_fault(self, nodes: list[str], kind: str, disk: str, duration_s: float) -> None:
        first, last = {"crash": ("kill", "start"), "pause": ("pause", "resume")}.get(
            kind, ("set_isolation", "set_isolation")
        )
        start_s = time.time()
        self.cluster.control_nodes(nodes, first, is_isolated=True)
        if nodes[0].startswith("relay"):
            self.relays_failed.set()
        self.stop.wait(duration_s)
        self.cluster.control_nodes(nodes, last, disk)
        self.cluster.history.add_entry("fault", start_s=start_s, nodes=nodes, kind=kind, disk=disk)
        self.stop.wait(RECOVERY_S)

    def fail_nodes(self, nodes: list[str], kinds: tuple[str, ...], disks: tuple[str, ...]) -> None:
        generator = self.generators[nodes[0].split(":")[0]]
        kind = generator.choice(kinds)
        disk = generator.choice(disks) if kind == "crash" else "keep"
        self.inject_fault(nodes, kind, disk, generator.uniform(*FAULT_DURATION_S))

    def fail_relays(self) -> None:
        """Fail random relays, the cheapest ones, or those of three substations."""
        generator = self.generators["relay"]
        rows = list(enumerate(self.cluster.feeders))
        generator.shuffle(rows)
        selection = generator.choice(("random", "cheapest", "substations"))
        if selection == "cheapest":
            rows.sort(key=lambda row: float(row[1]["continuity_price"]))
        elif selection == "substations":
            substations = {row["substation"] for _, row in rows[:3]}
            rows = [row for row in rows if row[1]["substation"] in substations]
        nodes = [f"relay:{index}" for index, _ in rows[:MAX_FAULTY_RELAY_COUNT]]
        self.fail_nodes(nodes, ("crash", "crash", "pause", "isolate"), DISKS)
        self.stop.wait(generator.uniform(0, 6))  # A restore waits for unreachable relays.

    def fail_concentrator(self) -> None:
        index = self.generators["concentrator"].randrange(SERVER_COUNT)
        self.fail_nodes([f"concentrator:{index}"], ("crash", "pause", "isolate"), ("keep", "empty"))

    def fail_coordinator(self) -> None:
        """Fail the leader two times in three."""
        leader = self.cluster.get_resource("/status")["leader"] or 0
        index = (leader + self.generators["coordinator"].choice((0, 0, 1))) % SERVER_COUNT
        self.fail_nodes([f"coordinator:{index}"], ("crash", "pause"), ("keep",))
        self.stop.wait(RECOVERY_S)

    def fail_store_member(self) -> None:
        """The manual permits a restart only while `zomara store status` exits 0."""
        index = self.generators["store"].randrange(SERVER_COUNT)
        self.fail_nodes([f"store:{index}"], ("crash", "crash", "pause"), DISKS)
        wait_until(lambda: self.cluster.is_store_healthy(index), "a healthy store", 60)

    def impair_network(self) -> None:
        generator = self.generators["network"]
        link = dict.fromkeys(("kbit_s", "queue_ms", "loss_percent", "burst_ms"), 0)
        for loss_percent, delay_ms in ((5, 20), (0, 0)):
            conditions = {"loss_percent": loss_percent, "delay_ms": delay_ms, "link": link}
            start_s = time.time()
            self.cluster.send_host_actions(
                [(SET_NETWORK, {"duplicate_percent": 0, "jitter_ms": 0, **conditions})]
            )
            self.stop.wait(generator.uniform(10, 30))
            self.cluster.history.add_entry("network", start_s=start_s, delay_ms=delay_ms)

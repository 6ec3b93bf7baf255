"""Turn the heartbeat gaps of directed links into faults of hosts."""

import itertools
from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass, replace

from host_files import SERVER_ROLES
from monitor_hosts import MIN_GAP_S

Link = tuple[int, int]  # The sender's and the receiver's host index.


@dataclass(frozen=True, order=True)
class Gap:
    """An interval in which `receiver` got no heartbeat from `sender`."""

    start_s: float
    end_s: float
    sender: int
    receiver: int
    type: str


@dataclass(frozen=True, order=True)
class HostFault:
    start_s: float
    end_s: float
    host: int
    type: str
    direction: str = ""


class Topology:
    def __init__(self, node_hosts: dict[str, int]) -> None:
        self.node_hosts = node_hosts
        self.plant_host = node_hosts["plant:0"]
        roles = ((node.partition(":")[0], host) for node, host in node_hosts.items())
        self.servers = [(role, host) for role, host in roles if role in SERVER_ROLES]

    def exclude_hosts(self, hosts: set[int]) -> "Topology":
        return Topology({node: host for node, host in self.node_hosts.items() if host not in hosts})

    def count_servers(self, hosts: set[int]) -> int:
        """Return the largest number of servers of one role on `hosts`."""
        counts = Counter(role for role, host in self.servers if host in hosts)
        return max(counts.values(), default=0)

    def find_direction(self, host: int, isolated_hosts: set[int], links: set[Link]) -> str:
        """Return the direction in which the lost `links` isolate `host`, or "" if they do not."""
        receivers = {receiver for sender, receiver in links if sender == host}
        senders = {sender for sender, receiver in links if receiver == host}
        concentrators = {other for role, other in self.servers if role == "concentrator"}

        def is_isolating(peers: set[int]) -> bool:
            if not peers or self.count_servers({host}):
                return bool(peers)
            return self.plant_host in peers or peers >= concentrators - isolated_hosts

        if is_isolating(receivers):
            return "both" if is_isolating(senders) else "outbound"
        return "inbound" if is_isolating(senders) else ""

    def find_isolated_hosts(self, links: set[Link]) -> set[int]:
        """Return hosts that explain every lost link: the fewest servers, then the fewest hosts.

        The side of a split that has a majority of the servers is therefore the healthy one.
        """
        suspects = sorted({host for link in links for host in link} - {self.plant_host})
        explanations = (
            hosts
            for host_count in range(len(suspects) + 1)
            for hosts in map(set[int], itertools.combinations(suspects, host_count))
            if all(hosts.intersection(link) for link in links)
            if all(self.find_direction(host, hosts, links) for host in hosts)
        )
        hosts = min(explanations, key=self.count_servers)
        core_hosts = {self.plant_host, *(host for _, host in self.servers)}
        affected_hosts = {host for link in links if core_hosts.issuperset(link) for host in link}
        # Servers that lost only relay hosts must not put a run outside the fault budget.
        if self.count_servers(hosts) > max(1, self.count_servers(hosts & affected_hosts)):
            raise ValueError(f"no faults of whole hosts describe the lost links {sorted(links)}")
        return hosts


def list_stable_intervals(gaps: list[Gap]) -> Iterator[tuple[float, list[Gap]]]:
    """Yield the end of each interval in which no link changes, and the gaps that cover it.

    A partition starts and heals link by link. Those short transitions are left out.
    """
    times_s = sorted({time_s for gap in gaps for time_s in (gap.start_s, gap.end_s)})
    for start_s, end_s in itertools.pairwise(times_s):
        if end_s - start_s >= MIN_GAP_S:
            yield end_s, [gap for gap in gaps if gap.start_s <= start_s < gap.end_s]


def infer_partition(gaps: list[Gap], end_s: float, topology: Topology) -> Iterator[HostFault]:
    """Yield the network faults behind concurrent `gaps`. Each starts at its host's first gap."""
    stopped_hosts = {gap.sender for gap in gaps if gap.type != "isolate"}
    topology = topology.exclude_hosts(stopped_hosts)
    gaps = [gap for gap in gaps if not stopped_hosts & {gap.sender, gap.receiver}]
    links = {(gap.sender, gap.receiver) for gap in gaps}
    hosts = topology.find_isolated_hosts(links)
    for host in hosts:
        start_s = min(gap.start_s for gap in gaps if host in (gap.sender, gap.receiver))
        # An `isolate` leaves the process bus intact, which the link to the plant's host carries.
        plant_links = {(host, topology.plant_host), (topology.plant_host, host)}
        fault_type = "disconnect" if links & plant_links else "isolate"
        direction = topology.find_direction(host, hosts, links)
        yield HostFault(start_s, end_s, host, fault_type, direction)


def infer_faults(gaps: list[Gap], topology: Topology) -> list[HostFault]:
    """A partition ends when the first of its links heals, because traffic can then cross it."""
    faults = {
        HostFault(gap.start_s, gap.end_s, gap.sender, gap.type)
        for gap in gaps
        if gap.type != "isolate"
    }
    previous_end_s = float("-inf")
    for end_s, concurrent_gaps in list_stable_intervals(gaps):
        for fault in infer_partition(concurrent_gaps, end_s, topology):
            earlier_parts = {
                other
                for other in faults
                if other == replace(fault, start_s=other.start_s, end_s=previous_end_s)
            }
            start_times_s = [part.start_s for part in earlier_parts]
            start_s = min(start_times_s, default=max(fault.start_s, previous_end_s))
            faults = faults - earlier_parts | {replace(fault, start_s=start_s)}
        previous_end_s = end_s
    return sorted(faults)

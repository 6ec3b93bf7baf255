"""The fault tools must find a lost write, and must excuse no host that was healthy."""

import itertools
import unittest

from check_writes import find_violations
from fault_inference import Gap, HostFault, Topology, infer_faults
from host_files import SERVER_ROLES
from monitor_hosts import classify_gap

SERVER_HOSTS = (0, 1, 2)
PLANT_HOST = 3
RELAY_HOST = 4
SERVERS = {f"{role}:{host}": host for role in SERVER_ROLES for host in SERVER_HOSTS}
TOPOLOGY = Topology({**SERVERS, "plant:0": PLANT_HOST, "F001": RELAY_HOST})
WRITES = [{"received_s": 1.0, "request_id": "a"}, {"received_s": 2.0, "request_id": "b"}]


def make_read(sent_s, number, request_ids):
    audit = {"audit_count": len(request_ids), "audit_offset": 0, "request_ids": request_ids}
    return {"sent_s": sent_s, "coordinator": 0, "number": number, **audit}


def check_reads(*reads):
    return "\n".join(find_violations(WRITES, list(reads)))


def make_gaps(senders, receivers, start_s=1, end_s=5):
    return [Gap(start_s, end_s, *link, "isolate") for link in itertools.product(senders, receivers)]


def make_partition(first_side, second_side, start_s=1, end_s=5):
    times_s = (start_s, end_s)
    return make_gaps(first_side, second_side, *times_s) + make_gaps(
        second_side, first_side, *times_s
    )


class WriteCheck(unittest.TestCase):
    def test_accepts_a_read_that_is_under_two_seconds_old(self):
        self.assertEqual(check_reads(make_read(3.9, 1, ["a"]), make_read(5, 2, ["a", "b"])), "")

    def test_finds_a_lost_tag(self):
        self.assertIn("lacks", check_reads(make_read(4.1, 1, ["a", "b"])))

    def test_finds_a_lost_audit_entry(self):
        self.assertIn("lacks", check_reads(make_read(5, 2, ["b"])))

    def test_finds_a_request_that_was_applied_twice(self):
        self.assertIn("2 times", check_reads(make_read(5, 2, ["a", "b", "a"])))

    def test_finds_a_changed_audit_entry(self):
        self.assertIn("changed", check_reads(make_read(1, 0, ["c"]), make_read(5, 2, ["a", "b"])))

    def test_rejects_a_history_without_reads(self):
        self.assertIn("at least one", check_reads())


class FaultInference(unittest.TestCase):
    def test_classifies_a_gap_by_boot_id_and_sequence(self):
        previous = {"boot_id": "a", "sequence": 5}
        self.assertEqual(classify_gap(previous, {"boot_id": "b", "sequence": 6}), "crash")
        self.assertEqual(classify_gap(previous, {"boot_id": "a", "sequence": 6}), "pause")
        self.assertEqual(classify_gap(previous, {"boot_id": "a", "sequence": 60}), "isolate")

    def assert_faults(self, gaps, *expected):
        self.assertEqual(infer_faults(gaps, TOPOLOGY), [HostFault(*fields) for fields in expected])

    def test_attributes_a_partition_to_the_minority(self):
        self.assert_faults(make_partition([1], [0, 2]), (1, 5, 1, "isolate", "both"))

    def test_attributes_an_even_split_to_the_side_without_a_quorum(self):
        for host in SERVER_HOSTS:
            gaps = make_partition([host, RELAY_HOST], set(SERVER_HOSTS) - {host})
            expected = [(1, 5, isolated, "isolate", "both") for isolated in (host, RELAY_HOST)]
            self.assert_faults(gaps, *expected)

    def test_ends_a_partition_when_its_first_link_heals(self):
        gaps = make_partition([0], [1, 2]) + make_partition([RELAY_HOST], [1, 2], 1.1, 5.15)
        self.assert_faults(
            gaps, (1, 5, 0, "isolate", "both"), (1.1, 5, RELAY_HOST, "isolate", "both")
        )

    def test_does_not_excuse_relays_that_reach_a_healthy_concentrator(self):
        self.assert_faults(make_partition([RELAY_HOST], [2]), (1, 5, 2, "isolate", "both"))

    def test_does_not_blame_two_servers_for_the_links_of_one_relay_host(self):
        with self.assertRaisesRegex(ValueError, "lost links"):
            infer_faults(make_partition([RELAY_HOST], [1, 2]), TOPOLOGY)

    def test_records_the_direction(self):
        gaps = make_gaps(SERVER_HOSTS, [RELAY_HOST])
        self.assert_faults(gaps, (1, 5, RELAY_HOST, "isolate", "inbound"))

    def test_distinguishes_the_loss_of_the_process_bus(self):
        gaps = make_gaps([PLANT_HOST], [RELAY_HOST])
        self.assert_faults(gaps, (1, 5, RELAY_HOST, "disconnect", "inbound"))

    def test_separates_a_crash_from_the_partition_before_it(self):
        gaps = make_gaps([RELAY_HOST], SERVER_HOSTS, 1, 9)
        gaps.append(Gap(6, 9, RELAY_HOST, PLANT_HOST, "crash"))
        self.assert_faults(
            gaps, (1, 6, RELAY_HOST, "isolate", "outbound"), (6, 9, RELAY_HOST, "crash")
        )

    def test_continues_a_partition_through_the_pause_of_another_host(self):
        gaps = make_partition([RELAY_HOST], SERVER_HOSTS, 1, 9) + make_partition([0], [1, 2], 3, 6)
        gaps.append(Gap(3.02, 5.98, 0, PLANT_HOST, "pause"))
        self.assert_faults(gaps, (1, 9, RELAY_HOST, "isolate", "both"), (3.02, 5.98, 0, "pause"))

    def test_does_not_excuse_the_time_between_two_partitions(self):
        gaps = make_partition([1], [0, 2]) + make_partition([1], [0, 2], 6, 9)
        self.assert_faults(gaps, (1, 5, 1, "isolate", "both"), (6, 9, 1, "isolate", "both"))


if __name__ == "__main__":
    unittest.main()

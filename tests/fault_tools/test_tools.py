"""The fault tools must find a lost write, and must excuse no host that was healthy."""

import unittest

from check_writes import find_violations
from merge_faults import Gap, HostFault, infer_faults
from monitor_hosts import classify_gap

PLANT_HOST = 3
WRITES = [{"received_s": 1.0, "request_id": "a"}, {"received_s": 2.0, "request_id": "b"}]


def make_read(sent_s, number, request_ids):
    audit = {"audit_count": len(request_ids), "audit_offset": 0, "request_ids": request_ids}
    return {"sent_s": sent_s, "coordinator": 0, "number": number, **audit}


def check_reads(*reads):
    return "\n".join(find_violations(WRITES, list(reads)))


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

    def test_attributes_a_partition_to_the_minority(self):
        gaps = [Gap(1, 5, *link, "isolate") for link in [(0, 1), (1, 0), (1, 2), (2, 1)]]
        self.assertEqual(infer_faults(gaps, PLANT_HOST), [HostFault(1, 5, 1, "isolate")])

    def test_distinguishes_the_loss_of_the_process_bus(self):
        gaps = [Gap(1, 5, PLANT_HOST, 4, "isolate")]
        self.assertEqual(infer_faults(gaps, PLANT_HOST), [HostFault(1, 5, 4, "disconnect")])

    def test_separates_a_crash_from_the_partition_before_it(self):
        gaps = [Gap(1, 9, 4, server, "isolate") for server in range(3)]
        gaps.append(Gap(6, 9, 4, PLANT_HOST, "crash"))
        expected = [HostFault(1, 6, 4, "isolate"), HostFault(6, 9, 4, "crash")]
        self.assertEqual(infer_faults(gaps, PLANT_HOST), expected)


if __name__ == "__main__":
    unittest.main()

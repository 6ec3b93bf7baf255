#!/usr/bin/env python3
"""Write tags through random faults and recoveries of the store, and check that none is lost.

Only a restore or `start-without --accept-data-loss` may lose one, and must raise the alarm. It
mounts disk images, so run it as root. It exits 1 at the first violation.
"""

import argparse
import itertools
import json
import random
import sys
import threading
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from api_client import make_clients
from host_files import Document, print_log_entry, read_csv
from store_testbed import SERVER_HOSTS, StoreTestbed, wait_until

ALARM_ID = "store_rolled_back"
GRID_DIRECTORY = Path(__file__).resolve().parents[2] / "examples/small-island"


def is_tag(request_id: str) -> bool:
    """The number of tags is limited, so most requests only add an audit entry."""
    return request_id.endswith("00")


def list_written_ids(audit_entries: list[Document]) -> list[str]:
    return [row["request_id"] for row in audit_entries if row["request_id"].startswith("note-")]


class TagWriter:
    """Repeats each request until it is accepted. It sends none while `lock` is held."""

    def __init__(self, config_path: Path) -> None:
        self.clients = itertools.cycle(make_clients(config_path, 2))
        self.confirmed_ids: list[str] = []
        self.lock = threading.Lock()
        threading.Thread(target=self.write_tags, daemon=True).start()

    def write_tags(self) -> None:
        feeders = [row["feeder"] for row in read_csv(GRID_DIRECTORY / "feeders.csv")]
        client = next(self.clients)
        for number in itertools.count():
            name = f"note-{number}"
            body = {"request_id": name, "feeders": feeders[:1], "is_tagged": True, "note": name}
            if not is_tag(name):
                body |= {"feeders": feeders[1:2], "is_tagged": False}
            with self.lock:
                while not (client.send_request("/tags", body) or {}).get("accepted"):
                    client = next(self.clients)
                    time.sleep(0.05)
                self.confirmed_ids.append(name)
            time.sleep(0.01)

    def wait_for_writes(self, write_count: int = 3) -> None:
        target = len(self.confirmed_ids) + write_count
        wait_until("a confirmed write", lambda: len(self.confirmed_ids) >= target)


class StoreHistory:
    def __init__(self, testbed: StoreTestbed, generator: random.Random) -> None:
        self.testbed = testbed
        self.members = testbed.store_hosts
        self.random = generator
        self.clients = make_clients(testbed.config_path, 2)
        self.writer = TagWriter(testbed.config_path)
        self.lost_ids: set[str] = set()
        self.archived_ids: set[str] = set()
        self.backups: list[tuple[str, set[str]]] = []
        # After an accepted loss: the writes that must survive it.
        self.retained_ids: set[str] | None = None
        # A minority's start is abandoned, with no loss, if a later log returns before it serves.
        self.may_avoid_loss = False

    def send_request(self, path: str, body: Document | None = None) -> Document:
        responses: list[Document] = []
        clients = itertools.cycle(self.clients)

        def try_next_client() -> bool:
            responses[:] = filter(None, [next(clients).send_request(path, body)])
            return bool(responses)

        wait_until(path, try_next_client)
        return responses[0]

    def get_expected_ids(self) -> set[str]:
        return set(self.writer.confirmed_ids) - self.lost_ids

    def draw_minority(self) -> list[str]:
        return self.random.sample(self.members, self.random.randint(1, len(self.members) // 2))

    def crash_members(self, hosts: list[str]) -> None:
        loses_power = self.random.random() < 0.7
        print_log_entry(type="crash", hosts=hosts, loses_power=loses_power, time=time.ctime())
        self.testbed.crash_hosts(hosts, loses_power)

    def interrupt_recovery(self) -> None:
        self.testbed.start_hosts(self.testbed.hosts)
        while self.random.random() < 0.5:
            time.sleep(self.random.uniform(0, 2.5))
            count = self.random.randint(1, len(self.members))
            self.crash_members(self.random.sample(self.members, count))
            self.testbed.start_hosts(self.members)

    def let_members_lag(self) -> None:
        if self.random.random() < 0.4:
            self.crash_members(self.draw_minority())
            self.writer.wait_for_writes(self.random.choice([3, 300]))

    def damage_stopped_disks(self) -> None:
        self.let_members_lag()
        hosts = self.draw_minority()
        self.crash_members(self.members if self.random.random() < 0.8 else hosts)
        self.testbed.disks[self.random.choice(hosts)].save_files()
        for host in hosts:
            disk = self.testbed.disks[host]
            fault = self.random.choice(["old", "empty", "full", "flipped", "flipped", "flipped"])
            description = {
                "old": lambda: disk.roll_back_files(self.random),
                "empty": disk.erase_files,
                "full": disk.fill_space,
                "flipped": lambda: disk.flip_bits(self.random),
            }[fault]()
            print_log_entry(type=fault, host=host, description=description)
        self.interrupt_recovery()

    def damage_running_disks(self) -> None:
        hosts = self.draw_minority()
        for host in hosts:
            description = self.testbed.disks[host].flip_bits(self.random)
            print_log_entry(type="flipped", host=host, description=description)
        self.crash_members(self.random.sample(self.members, 1))
        self.interrupt_recovery()
        self.wait_for_members()
        self.check_records()
        self.crash_members(hosts)  # Damage that nothing has read must not add to the next round's.
        self.interrupt_recovery()

    def block_disk(self) -> None:
        host, *others = self.random.sample(self.members, len(self.members))
        index = self.members.index(host)

        def is_reported() -> bool:
            lines = self.testbed.run_store_command(others[0], "status").stdout.splitlines()
            return ", serving" not in lines[index]

        with self.testbed.disks[host].block_writes():
            wait_until("status reports the blocked disk", is_reported)
            self.crash_members(others[:1])
            self.testbed.start_hosts(others[:1])
            self.testbed.run_store_command(others[0], "start-without", str(index))
            self.writer.wait_for_writes()

    def start_without_members(self) -> None:
        self.let_members_lag()
        self.crash_members(self.members)
        omitted, options = self.draw_minority(), []
        if self.random.random() < 0.3:
            omitted, options = sorted(set(self.members) - set(omitted)), ["--accept-data-loss"]
            self.retained_ids, self.may_avoid_loss = set(), True
        remaining = sorted(set(self.members) - set(omitted))
        print_log_entry(type="start-without", hosts=omitted, options=options)
        self.testbed.start_hosts(remaining)
        indexes = [str(self.members.index(host)) for host in omitted]
        result = self.testbed.run_store_command(remaining[0], "start-without", *indexes, *options)
        assert result.returncode == 0, result.stdout
        if not options:
            self.writer.wait_for_writes()
            self.crash_members(self.random.sample(remaining, self.random.randint(0, 2)))
        self.interrupt_recovery()

    def back_up_store(self) -> None:
        name, expected_ids = f"backup-{uuid.uuid4()}.db", self.get_expected_ids()
        result = self.testbed.run_store_command(self.random.choice(self.members), "backup", name)
        assert result.returncode == 0, result.stdout
        self.backups.append((name, expected_ids))

    def restore_backup(self) -> None:
        self.back_up_store()
        self.writer.wait_for_writes()
        name, self.retained_ids = self.random.choice(self.backups)
        self.crash_members(self.members + SERVER_HOSTS)
        host = self.random.choice(self.members)
        result = self.testbed.run_store_command(host, "restore", name, "--accept-data-loss")
        assert result.returncode == 0, result.stdout
        self.testbed.disks[host].save_files()
        self.interrupt_recovery()

    def archive_records(self) -> None:
        names = [f"archive-{uuid.uuid4()}.json" for _ in range(2)]
        with ThreadPoolExecutor() as executor:
            for name in names:
                executor.submit(self.testbed.run_command, "archive", name, "--keep-days", "0")
                time.sleep(self.random.uniform(0, 0.3))
            self.crash_members(self.random.sample(self.members, 1))
            self.interrupt_recovery()
        for path in filter(Path.exists, (self.testbed.directory / name for name in names)):
            self.archived_ids.update(list_written_ids(json.loads(path.read_text())["audit"]))

    def wait_for_members(self) -> None:
        self.writer.wait_for_writes()
        for disk in self.testbed.disks.values():
            disk.free_space()

        def are_all_serving() -> bool:
            status = self.testbed.run_store_command(self.members[0], "status").stdout
            return status.count(", serving") == len(self.members)

        wait_until("every member serves", are_all_serving)

    def check_records(self) -> None:
        # A coordinator's memory could hide a loss.
        self.testbed.crash_hosts(SERVER_HOSTS)
        self.testbed.start_hosts(SERVER_HOSTS)
        self.writer.wait_for_writes()
        with self.writer.lock:
            time.sleep(0.5)  # A follower may lag by 0.4 s.
            rows: list[Document] = []
            while page := self.send_request(f"/audit?limit=1000&offset={len(rows)}")["items"]:
                rows += page
            ids = list_written_ids(rows)
            numbers = [int(name.removeprefix("note-")) for name in ids]
            assert numbers == sorted(set(numbers)), "the audit trail repeats or reorders a write"
            found_ids = {name for name in set(ids) | self.archived_ids if not is_tag(name)}
            found_ids |= {tag["note"] for tag in self.send_request("/tags")["items"]}
            assert found_ids <= set(self.writer.confirmed_ids), "a note was never written"
            expected_ids = self.retained_ids
            if expected_ids is None:
                expected_ids = self.get_expected_ids()
            assert expected_ids <= found_ids, f"lost {sorted(expected_ids - found_ids)[:10]}"
            has_avoided_loss = self.may_avoid_loss and self.get_expected_ids() <= found_ids
            self.lost_ids = set(self.writer.confirmed_ids) - found_ids
        self.check_alarm(has_avoided_loss)

    def check_alarm(self, has_avoided_loss: bool) -> None:
        def has_alarm() -> bool:
            return any(alarm["id"] == ALARM_ID for alarm in self.send_request("/alarms")["items"])

        if self.retained_ids is None:
            assert not has_alarm(), f"{ALARM_ID} without an accepted loss"
            return
        self.retained_ids, self.may_avoid_loss = None, False
        try:
            wait_until(f"{ALARM_ID} after an accepted loss", has_alarm, 5)
        except TimeoutError:
            if has_avoided_loss:
                return
            raise
        command = ["alarms", "--acknowledge", ALARM_ID]
        wait_until("the alarm ends", lambda: self.testbed.run_command(*command) and not has_alarm())

    def run_round(self) -> None:
        step = self.random.choice(
            [self.damage_stopped_disks] * 5
            + [self.damage_running_disks, self.start_without_members] * 2
            + [self.block_disk, self.back_up_store, self.restore_backup, self.archive_records]
        )
        print_log_entry(type="round", step=step.__name__, time=time.ctime())
        step()
        self.wait_for_members()
        self.check_records()
        print_log_entry(type="checked", confirmed_count=len(self.writer.confirmed_ids))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", type=Path, help="the path of zomara")
    parser.add_argument("output_directory", type=Path, help="a new directory for disks and logs")
    parser.add_argument("--member-count", type=int, choices=[3, 5], default=3)
    parser.add_argument("--round-count", type=int, default=30)
    parser.add_argument("--seed", type=int, default=1)
    arguments = parser.parse_args()
    directory = arguments.output_directory.resolve()
    directory.mkdir(parents=True)
    program = arguments.program.resolve()
    testbed = StoreTestbed(program, GRID_DIRECTORY, directory, arguments.member_count)
    try:
        testbed.start_hosts(testbed.hosts)
        history = StoreHistory(testbed, random.Random(arguments.seed))
        history.wait_for_members()
        for _ in range(arguments.round_count):
            history.run_round()
    except (AssertionError, TimeoutError) as error:
        status = testbed.run_store_command(testbed.store_hosts[0], "status").stdout
        sys.exit(f"violation: {error}\n{status}")
    finally:
        testbed.stop_all_hosts()


if __name__ == "__main__":
    main()

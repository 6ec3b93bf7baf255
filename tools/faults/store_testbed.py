"""Run a deployment on loopback whose store members have disks that can lose power or fill up."""

import contextlib
import fcntl
import os
import random
import shutil
import signal
import struct
import subprocess
import time
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path

DISK_BYTES = 600 << 20
PAGE_BYTES = 4096
# EXT4_IOC_SHUTDOWN with EXT4_GOING_FLAGS_NOLOGFLUSH discards everything that was not synced.
SHUTDOWN_REQUEST = 0x8004587D
SHUTDOWN_FLAGS = struct.pack("I", 2)
SERVER_HOSTS = ["server-0", "server-1", "server-2"]


def wait_until(goal: str, is_done: Callable[[], object], timeout_s: float = 60) -> None:
    deadline_s = time.monotonic() + timeout_s
    while not is_done():
        if time.monotonic() > deadline_s:
            raise TimeoutError(f"timeout after {timeout_s} s: {goal}")
        time.sleep(0.1)


def list_process_tree(pid: int) -> list[int]:
    """Pause `pid` and its descendants, so that none starts another, and return their ids."""
    pids = [pid]
    with contextlib.suppress(OSError):
        os.kill(pid, signal.SIGSTOP)
        for path in Path(f"/proc/{pid}/task").glob("*/children"):
            for child in path.read_text().split():
                pids += list_process_tree(int(child))
    return pids


class StoreDisk:
    """An ext4 image that is mounted on a host's data directory."""

    def __init__(self, directory: Path, image_path: Path) -> None:
        self.directory = directory
        self.image_path = image_path
        self.saved_directories: list[Path] = []
        with image_path.open("wb") as image:
            image.truncate(DISK_BYTES)
        subprocess.run(["mkfs.ext4", "-q", "-m0", "-d", directory, image_path], check=True)
        self.mount_image()
        self.save_files()

    def mount_image(self) -> None:
        subprocess.run(["mount", "-o", "loop", self.image_path, self.directory], check=True)

    def unmount_image(self) -> None:
        command = ["umount", str(self.directory)]
        wait_until("umount", lambda: subprocess.run(command, capture_output=True).returncode == 0)

    def drop_unsynced_writes(self) -> None:
        descriptor = os.open(self.directory, os.O_RDONLY)
        fcntl.ioctl(descriptor, SHUTDOWN_REQUEST, SHUTDOWN_FLAGS)
        os.close(descriptor)

    @contextlib.contextmanager
    def block_writes(self) -> Iterator[None]:
        subprocess.run(["fsfreeze", "--freeze", self.directory], check=True)
        try:
            yield
        finally:
            subprocess.run(["fsfreeze", "--unfreeze", self.directory], check=True)

    def save_files(self) -> None:
        path = self.image_path.with_suffix(f".{len(self.saved_directories)}")
        path.mkdir()
        for source in self.directory.glob("store-*"):
            subprocess.run(["cp", "-a", "--sparse=always", source, path], check=True)
        self.saved_directories.append(path)

    def erase_files(self) -> None:
        for path in self.directory.glob("store-*"):
            shutil.rmtree(path)

    def roll_back_files(self, generator: random.Random) -> None:
        self.erase_files()
        for source in generator.choice(self.saved_directories).iterdir():
            subprocess.run(["cp", "-a", source, self.directory], check=True)
        subprocess.run(["sync", "-f", self.directory], check=True)

    def fill_space(self) -> None:
        with (self.directory / "filler").open("wb") as file, contextlib.suppress(OSError):
            os.posix_fallocate(file.fileno(), 0, DISK_BYTES)

    def free_space(self) -> None:
        (self.directory / "filler").unlink(missing_ok=True)

    def flip_bits(self, generator: random.Random) -> str:
        """Damage one file, most often the database, and return a description."""
        pattern = generator.choice(["db"] * 6 + ["*.wal", "*.wal", "*.snap", "member.toml"])
        paths = sorted(self.directory.rglob(pattern))
        content = (path := generator.choice(paths)).read_bytes().rstrip(b"\0") if paths else b""
        if not content:
            return "nothing"
        kinds = ["header", "count", "note", "index"] if pattern == "db" else []
        kind = generator.choice(["any"] + kinds)
        pages = range(2 * PAGE_BYTES, len(content) - 32, PAGE_BYTES)
        text, distance = (b"note-", 5) if kind == "note" else (b"consistent_index", 23)
        page_step = generator.randint(1, 9)
        offsets = {
            "any": generator.choices(range(len(content)), k=generator.choice([1, 20])),
            "header": [page + generator.randrange(32) for page in pages[::page_step]],
            "count": [page + 10 for page in pages if content[page + 8] == 2],
        }.get(kind) or [
            min(offset + distance, len(content) - 1)
            for offset in range(len(content))
            if content.startswith(text, offset)
        ]
        mask = 1 << generator.randrange(4)
        with path.open("r+b", buffering=0) as file:
            for offset in offsets:
                os.pwrite(file.fileno(), bytes([content[offset] ^ mask]), offset)
            os.fsync(file.fileno())
        return f"{path.name}: {kind}, {len(offsets)} bits"


class StoreTestbed:
    """One host for each store member, three for the other servers, and one for the relays."""

    def __init__(self, program: Path, grid: Path, directory: Path, member_count: int) -> None:
        self.program = program
        self.directory = directory
        self.config_path = directory / "hosts/client/operator.toml"
        self.supervisors: dict[str, subprocess.Popen[bytes]] = {}
        self.store_hosts = [f"store-{index}" for index in range(member_count)]
        roles = {host: '"store"' for host in self.store_hosts}
        roles |= {host: '"coordinator", "concentrator"' for host in SERVER_HOSTS}
        roles["field"] = '"plant", "relay"'
        self.hosts = list(roles)
        subnet = f"127.{random.randint(1, 254)}.{random.randint(0, 255)}"
        text = f'grid = "{grid}"\n'
        for index, host in enumerate(self.hosts):
            text += f'[[host]]\nname = "{host}"\naddress = "{subnet}.{index + 1}"\n'
            text += f"roles = [{roles[host]}]\n"
        (directory / "deployment.toml").write_text(text)
        self.run_command("init", "deployment.toml", "--output", "hosts").check_returncode()
        self.disks = {
            host: StoreDisk(directory / "hosts" / host / "data", directory / f"{host}.img")
            for host in self.store_hosts
        }

    def run_command(self, *arguments: str) -> subprocess.CompletedProcess[str]:
        return subprocess.run(
            [self.program, *arguments],
            cwd=self.directory,
            env={**os.environ, "ZOMARA_CONFIG": str(self.config_path)},
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
        )

    def run_store_command(self, host: str, *arguments: str) -> subprocess.CompletedProcess[str]:
        return self.run_command("store", *arguments, "--node", f"hosts/{host}/nodes/{host}.toml")

    def start_hosts(self, hosts: Iterable[str]) -> None:
        for host in sorted(set(hosts) - set(self.supervisors)):
            with (self.directory / f"{host}.log").open("a") as log:
                self.supervisors[host] = subprocess.Popen(
                    [self.program, "up", "--config", self.directory / "hosts" / host],
                    stdin=subprocess.DEVNULL,
                    stdout=log,
                    stderr=log,
                )

    def crash_hosts(self, hosts: Iterable[str], loses_power: bool = False) -> None:
        running = {host: self.supervisors.pop(host) for host in hosts if host in self.supervisors}
        pids = [pid for process in running.values() for pid in list_process_tree(process.pid)]
        disks = [self.disks[host] for host in running if host in self.disks]
        for disk in disks if loses_power else []:
            disk.drop_unsynced_writes()
        for pid in pids:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGKILL)
        for process in running.values():
            process.wait()
        for disk in disks:
            disk.unmount_image()
            disk.mount_image()

    def stop_all_hosts(self) -> None:
        self.crash_hosts(self.hosts)
        for disk in self.disks.values():
            disk.unmount_image()

"""Read the files that `zomara init` writes for a host, and the logs of the other tools here."""

import csv
import json
import tomllib
from pathlib import Path
from typing import Any

FORMAT_VERSION = 1
SERVER_ROLES = ("store", "coordinator", "concentrator")

Document = dict[str, Any]


def read_toml(path: Path) -> Document:
    return tomllib.loads(path.read_text())


def read_csv(path: Path) -> list[dict[str, str]]:
    with path.open(newline="") as file:
        return list(csv.DictReader(file))


def print_log_entry(**fields: Any) -> None:
    """Write one line to standard output with one call, so that threads do not interleave."""
    print(json.dumps({"format_version": FORMAT_VERSION, **fields}) + "\n", end="", flush=True)


def read_log(path: Path) -> list[Document]:
    entries = [json.loads(line) for line in path.read_text().splitlines()]
    if any(entry["format_version"] != FORMAT_VERSION for entry in entries):
        raise ValueError(f"{path}: format_version must be {FORMAT_VERSION}")
    return entries


def read_peers(plant_directory: Path) -> dict[str, Document]:
    """Return each node's address and host. A relay is named by its feeder, as in faults.csv."""
    feeders = read_csv(plant_directory / "grid/feeders.csv")
    peers = {}
    for peer in read_toml(plant_directory / "nodes/plant-0.toml")["peer"]:
        role, index = peer["id"].split(":")
        peers[feeders[int(index)]["feeder"] if role == "relay" else peer["id"]] = peer
    return peers


def read_node_hosts(plant_directory: Path) -> dict[str, int]:
    return {node: peer["host_index"] for node, peer in read_peers(plant_directory).items()}

#!/usr/bin/env python3
"""Check the operator's manual against a test deployment of the built-in grid.

It trips units and opens breakers, so the deployment needs `fault_injection = true`. Run it on the
plant's host. Standard output records each request and response. It exits 1 if a check fails.
"""

import argparse
import sys
from collections.abc import Callable
from pathlib import Path

from access_checks import check_access
from host_files import read_toml
from operator_session import OperatorSession
from recovery_checks import check_rollback, compare_snapshot, save_snapshot
from switching_checks import check_switching

# Each step's function, the name of its path argument, and its help text.
STEPS: dict[str, tuple[Callable[..., None], str | None, str]] = {
    "switching": (check_switching, None, "settings, a trip, restores and a manual shed; run first"),
    "access": (check_access, "VIEWER_TOML", "tokens, TLS and invalid datagrams"),
    "save": (save_snapshot, "SNAPSHOT", "save what the API serves"),
    "compare": (compare_snapshot, "SNAPSHOT", "check that nothing saved is lost"),
    "rollback": (check_rollback, "SNAPSHOT", "check the recovery from a backup"),
}


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("plant_directory", type=Path, help="the directory of the plant's host")
    subparsers = parser.add_subparsers(dest="step", required=True)
    for name, (run_step, path_name, help_text) in STEPS.items():
        subparser = subparsers.add_parser(name, help=help_text)
        subparser.set_defaults(run_step=run_step, paths=[])
        if path_name:
            subparser.add_argument("paths", metavar=path_name, type=Path, nargs=1)
    arguments = parser.parse_args()
    if not read_toml(arguments.plant_directory / "host.toml").get("fault_injection"):
        parser.error(f"{arguments.plant_directory}: fault_injection must be true")
    session = OperatorSession(arguments.plant_directory)
    session.wait_for_fleet()
    arguments.run_step(session, *arguments.paths)
    session.check_records()
    return 1 if session.failure_count else 0


if __name__ == "__main__":
    sys.exit(main())

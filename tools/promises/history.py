"""The record of a run: one JSON object for each request, fault, notification and plant row."""

import json
import threading
import time
from pathlib import Path
from typing import Any

Document = dict[str, Any]


class HistoryWriter:
    """It is thread-safe. Times are Unix seconds, which one machine's sample clock follows."""

    def __init__(self, path: Path) -> None:
        self.file = path.open("w", buffering=1)
        self.lock = threading.Lock()

    def add_entry(self, entry_type: str, **fields: Any) -> Document:
        entry = {"type": entry_type, "time_s": time.time(), **fields}
        with self.lock:
            self.file.write(json.dumps(entry) + "\n")
        return entry


def read_history(path: Path) -> list[Document]:
    return [json.loads(line) for line in path.read_text().splitlines()]

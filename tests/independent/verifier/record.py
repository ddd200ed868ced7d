"""The record of a run: JSON Lines files whose entries each have a type, a subject and a time."""

import json
import time
from collections import defaultdict
from pathlib import Path
from typing import Any, Callable

Entry = dict[str, Any]
WriteEntry = Callable[[Entry], None]


def open_record_file(record_directory: Path, name: str) -> WriteEntry:
    """Returns a function that appends an entry to a new file. Each entry reaches the kernel at once."""
    file = (record_directory / f"{name}.{time.monotonic_ns():020}.jsonl").open("xb", buffering=0)

    def write_entry(entry: Entry) -> None:
        file.write(json.dumps(entry, separators=(",", ":")).encode() + b"\n")

    return write_entry


class Record:
    """Entries by subject (a machine, feed, subscription or replay), in the order in which they were written."""

    def __init__(self) -> None:
        self.entries: dict[str, list[Entry]] = defaultdict(list)

    def add_entry(self, entry: Entry) -> None:
        self.entries[entry["subject"]].append(entry)

    def find_entries(self, subject: str, entry_type: str) -> list[Entry]:
        return [entry for entry in self.entries[subject] if entry["type"] == entry_type]


def load_record(record_directory: Path) -> Record:
    """Also reads the warnings of a small MTU from any log in the directory. They have the time zero."""
    record = Record()
    for path in sorted(record_directory.rglob("*.jsonl")):
        with path.open() as file:
            for line in file:
                if line.endswith("\n"):
                    record.add_entry(json.loads(line))
    for path in sorted(record_directory.rglob("*.log")):
        for line in path.read_text(errors="replace").splitlines():
            if "small MTU" in line:
                record.add_entry({"type": "mtu_warning", "subject": path.name, "time": 0, "line": line})
    return record

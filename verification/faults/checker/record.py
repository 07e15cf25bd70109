"""The record: everything sent, answered, reported and injected, one JSON object a line.

Each entry has a kind, and a start and an end on one machine's monotonic clock.
"""

import json
import threading
import time
from collections import defaultdict

now = time.monotonic

SIGNS_OF_PROGRESS = ("update", "read", "discover", "lease", "ledger", "pagerank")
# Where the load includes sharing.py.
SIGNS_OF_SHARING = ("update by http", "read by http", "lookup by http", "lookup by java")


def sign_of_progress(entry):
    """Which part of the load this entry shows to be working, if any."""
    if entry["kind"] == "event":
        return entry["code"] if entry["event"] in ("round", "done") else None
    if entry.get("outcome", "OK") != "OK":
        return None
    return f"{entry['kind']} by {entry['by']}" if "by" in entry else entry["kind"]


class Recorder:
    def __init__(self, path):
        self.signs = SIGNS_OF_PROGRESS
        self._file = open(path, "a", buffering=1)
        self._lock = threading.Lock()
        self._latest = defaultdict(float)
        self._first_updates = {}

    def add(self, kind, start=None, **fields):
        end = now()
        self.append({"kind": kind, "start": start or end, "end": end, **fields})

    def append(self, entry):
        sign = sign_of_progress(entry)
        with self._lock:
            self._file.write(json.dumps(entry) + "\n")
            self._latest[sign] = max(self._latest[sign], entry["start"])
            if entry["kind"] == "update":
                self._first_updates.setdefault(entry["key"], entry["start"])

    def first_updates(self):
        """Each key of the counters so far, with the start of its first recorded update."""
        with self._lock:
            return list(self._first_updates.items())

    def claim(self, promise, held, what):
        """Something that a scenario observed directly."""
        self.add("claim", promise=promise, held=bool(held), what=what)

    def expect_progress(self, seconds, when):
        """Records that all of the load must move within this time, and waits for that."""
        start = now()
        self.add("expect_progress", start, seconds=seconds, when=when, signs=self.signs)
        return wait_until(lambda: all(self.moved(sign, start) for sign in self.signs), seconds)

    def moved(self, sign, since):
        return self._latest[sign] >= since


def read(path):
    """Returns the entries by kind."""
    with open(path) as lines:
        return by_field(map(json.loads, lines), "kind")


def by_field(entries, field):
    groups = defaultdict(list)
    for entry in entries:
        groups[entry[field]].append(entry)
    return groups


def wait_until(condition, seconds, interval=0.05):
    deadline = now() + seconds
    while not (result := condition()) and now() < deadline:
        time.sleep(interval)
    return result


def in_background(recorder, action, *arguments):
    """A crash of the check's own must fail the run, not thin it out."""

    def guarded():
        try:
            action(*arguments)
        except Exception as error:
            recorder.claim("check", False, f"the check itself failed: {error!r}")
            raise

    thread = threading.Thread(target=guarded, daemon=True)
    thread.start()
    return thread

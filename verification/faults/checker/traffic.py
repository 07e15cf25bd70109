"""A light load: the counters alone, over HTTP, which every release speaks.

It records as clients/Counting.java does, so that verdict/counters.py judges every answer.
"""

import itertools
import random
import threading

from .http_api import outcome
from .record import in_background, now, wait_until

TABLE = "jobs/counters/tables/counts"
SLOTS = 30
WRITERS = 4
READERS = 2
SECONDS_TO_START = 180
SECONDS_TO_RESUME = 60


class Traffic:
    """Runs inside a with block, at whose end it reads every key back."""

    def __init__(self, cluster, seed, *job_options):
        self.api = cluster.commands.api()
        self._cluster = cluster
        self._recorder = cluster.recorder
        self._seed = seed
        self._job_options = job_options
        self._numbers = itertools.count()
        self._keys = 1
        self._stopping = threading.Event()

    def __enter__(self):
        commands = self._cluster.commands
        commands.run("run", "counters", "--name", "counters", "--detach", *self._job_options)
        wait_until(lambda: commands.job("counters").get("state") == "running", SECONDS_TO_START)
        self._recorder.signs = ("update", "read")
        actions = [self._update_next] * WRITERS + [self._read_some] * READERS
        self._threads = [
            in_background(self._recorder, self._repeat, action, random.Random(f"{self._seed} {i}"))
            for i, action in enumerate(actions)
        ]
        self._recorder.expect_progress(SECONDS_TO_START, "before any fault")
        return self

    def __exit__(self, *_):
        self._stopping.set()
        for thread in self._threads:
            thread.join()
        self.read_back()

    def expect_progress(self, when):
        return self._recorder.expect_progress(SECONDS_TO_RESUME, when)

    def read_back(self):
        deadline = now() + SECONDS_TO_RESUME
        for key in reversed(range(self._keys)):
            while not self._read(key) and now() < deadline:
                pass

    def _repeat(self, action, draw):
        while not self._stopping.wait(draw.uniform(0, 0.15)):
            action(draw)

    def _update_next(self, draw):
        key, slot = divmod(next(self._numbers), SLOTS)
        self._keys = max(self._keys, key + 1)
        # Some are given up, to leave outcomes that stay unknown.
        while not self._update(key, slot) and draw.random() < 0.9 and not self._stopping.wait(0.1):
            pass

    def _update(self, key, slot):
        body, start = {"updates": [{"key": key, "value": 4**slot, "id": f"{key}-{slot}"}]}, now()
        status, answer = self.api.call("POST", f"{TABLE}/updates", body, seconds=3)
        result = "REFUSED" if status == 200 and not answer["saved"] else outcome(status)
        self._recorder.add("update", start, key=key, slot=slot, outcome=result, said=answer)
        return result == "OK"

    def _read_some(self, draw):
        self._read(draw.randrange(max(0, self._keys - draw.choice([2, 2, 1000])), self._keys))

    def _read(self, key):
        start = now()
        status, answer = self.api.call("GET", f"{TABLE}/keys/{key}", seconds=3)
        found = {"value": answer["value"] or 0} if status == 200 else {"said": answer}
        self._recorder.add("read", start, key=key, outcome=outcome(status), **found)
        return status == 200

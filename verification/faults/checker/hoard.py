"""One client that fills a crawl of the frontier, rewrites its URLs and deletes its queues.

Each order is repeated until all of it is acknowledged, and only then is the next sent. So every
state of the crawl is that after some orders and part of the next, as verdict/snapshots.py demands.
"""

import contextlib
import hashlib
import itertools
import json
import random
import shutil
import threading

from . import parquet
from .commands import CLIENTS
from .record import in_background, now

HOSTS = 2000
SECONDS_TO_INSIST = 180


def _url(number):
    return f"http://h{number % HOSTS}/{number}"


def _note(url, version):
    """A kilobyte that does not compress well, and names the order that wrote it."""
    return f"{version}-{hashlib.shake_128(f'{url} {version}'.encode()).hexdigest(500)}"


def _version(url, note):
    """Or None, if the note is none that was sent."""
    version = note.partition("-")[0]
    return int(version) if note == _note(url, version) else None


class Hoard:
    def __init__(self, commands, recorder, logs, addresses, credentials, seed):
        self._client = commands.start_client(CLIENTS / "Hoarding.java", logs, ",".join(addresses), credentials)
        self._recorder, self._draw = recorder, random.Random(seed)
        self._versions = itertools.count(1)
        self._count = 0
        # Each call goes to one of these, by its place among the addresses.
        self.gateways = range(len(addresses))
        # Patience does not run out while no cluster is meant to answer.
        self.served_since = 0

    def close(self):
        self._client.kill()

    def discover(self, count):
        self._put("discover", self._new_urls(count))

    def complete(self, count, among=None):
        self._put("complete", self._draw.sample(among or list(map(_url, range(self._count))), count))

    def delete(self):
        host, start = f"h{self._draw.randrange(min(HOSTS, self._count))}", now()
        done = self._ask("delete", host) == "done"
        self._recorder.add("order", start, verb="delete", host=host, done=done)

    def offer(self, count):
        """Sends new URLs until a gateway answers, and returns those that it took. No order is recorded."""
        return (self._ask("discover", *(f"{url}={_note(url, 0)}" for url in self._new_urls(count))) or "").split()

    def lease(self):
        return (self._ask("lease") or "").split()

    def list(self):
        """It is a snapshot, since no order is under way."""
        start = now()
        if (answer := self._ask("list", 10 + self._count // 500)) is None:
            return
        stored = [word.split("=") for word in answer.split()]
        self._recorder.add("snapshot", start, by="list", urls=[(url, _version(url, note)) for url, note in stored])

    def export(self, commands, directory):
        """Returns the URLs."""
        start = now()
        result = commands.run("frontier", "export", "frontier", "--output", directory)
        end, urls, others = now(), [], []
        self._recorder.claim("export-exact", not result.returncode, f"the export succeeds: {result.stderr[-300:]}")
        for part in directory.glob("part-*"):
            for url, crawl, _, state, _, metadata in parquet.rows(part.read_bytes()):
                if crawl == "hoard":
                    urls.append((url, _version(url, ",".join(json.loads(metadata).get("note", [])))))
                else:
                    others.append((url, state))
        if not result.returncode:
            self._recorder.append(dict(kind="snapshot", start=start, end=end, by="export", urls=urls, others=others))
        shutil.rmtree(directory, ignore_errors=True)
        return [url for url, _ in urls]

    @contextlib.contextmanager
    def busy(self, *more):
        """Gives orders in the background, and those too."""
        over = threading.Event()
        orders = [lambda: self.discover(100), lambda: self.complete(300), self.delete, *more]

        def repeat():
            while not over.wait(0.05):
                self._draw.choice(orders)()

        thread = in_background(self._recorder, repeat)
        try:
            yield
        finally:
            over.set()
        thread.join()

    def _new_urls(self, count):
        self._count += count
        return list(map(_url, range(self._count - count, self._count)))

    def _put(self, verb, urls):
        version, left, start = next(self._versions), set(urls), now()

        def send():
            left.difference_update(self._call(verb, *(f"{url}={_note(url, version)}" for url in sorted(left))).split())
            return not left

        done = self._insist(send)
        self._recorder.add("order", start, verb=verb, urls=urls, version=version, done=done)

    def _ask(self, *words):
        """The first answer, or None."""
        answer = None

        def answered():
            nonlocal answer
            answer = self._call(*words)
            return answer != "unanswered"

        return answer if self._insist(answered) else None

    def _insist(self, attempt):
        start = now()
        while not (done := attempt()) and now() < max(start, self.served_since) + SECONDS_TO_INSIST:
            pass
        if not done:
            self._recorder.claim("progress", False, f"the frontier answers within {SECONDS_TO_INSIST} s")
        return done

    def _call(self, *words):
        print(random.choice(self.gateways), *words, file=self._client.stdin, flush=True)
        if not (answer := self._client.stdout.readline()):
            raise OSError("the frontier's client has ended")
        return answer.strip()

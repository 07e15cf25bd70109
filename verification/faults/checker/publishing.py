"""Publishes editions of one table, reads them by HTTP and the command line, and records both."""

import base64
import random
import shutil
import time

from .batch import Events
from .record import now
from .references import editions

TABLE = "editions"
SECONDS_TO_PUBLISH = 600
KEYS = 5010


class Editions:
    def __init__(self, commands, recorder, logs, jar, job_options=()):
        self.latest = 0
        # Of the latest version: when its job began, and how many lost disks it survived at first.
        self.begun = 0
        self.survives = 0
        self._commands = commands
        self._recorder = recorder
        self._logs = logs
        self._jar = jar
        self._job_options = job_options
        self._number = 0

    def publish(self, cancel=False, abandoned=lambda: False):
        """Through the command line. Returns once the job has ended."""
        name, arguments, start = self._next()
        events = Events(self._recorder, self._logs / f"{name}.events", name, "edition")
        words = ("run", "--jar", self._jar, "Edition", *arguments, *self._job_options)
        process = self._commands.start(
            self._logs / f"{name}.log", *words, "--name", name, "--events", events.path
        )
        cancelled = False
        while process.poll() is None and now() < start + SECONDS_TO_PUBLISH and not abandoned():
            events.copy()
            if cancel and not cancelled and "round" in events.seen:
                cancelled = True
                self._commands.run("cancel", name)
            time.sleep(0.01)
        process.kill()
        status = process.wait()
        events.copy()
        self._record(start, status == 0, cancelled, events.copied)

    def publish_by_http(self, api, abandoned=lambda: False):
        """The submission is sent again after the job is done, which must start no second job."""
        name, arguments, start = self._next()
        body = {"code": "Edition", "arguments": arguments, "submission": random.getrandbits(62)}
        body["jar"] = base64.b64encode(self._jar.read_bytes()).decode()
        options = dict(zip(self._job_options[::2], self._job_options[1::2]))
        body |= {option[2:].replace("-", "_"): str(value) for option, value in options.items()}
        status, answer = api.insist("PUT", f"jobs/{name}", body)
        events, after, state = [], 0, None
        while status == 200 and state not in ("done", "failed", "cancelled") and not abandoned():
            status, answer = api.insist("GET", f"jobs/{name}/events?after={after}")
            events += answer.get("events", [])
            after, state = answer.get("after"), answer.get("state")
        self._record(start, state == "done", False, events, said=str(answer)[-300:])
        if state == "done":
            status, answer = api.insist("PUT", f"jobs/{name}", body)
            _, again = api.insist("GET", f"jobs/{name}/events?after={after}")
            once = status == 200 and again.get("state") == "done" and not again.get("events")
            self._recorder.claim("submits-once", once, f"{name}, sent again: {answer}, {again}")

    def read_by_http(self, api, draw, address=None):
        call, count, start = draw.choice(["get", "top"]), draw.randint(20, 200), now()
        first = draw.randrange(KEYS - count) if call == "get" else 0
        if call == "get":
            request = "POST", f"tables/{TABLE}/lookup", {"keys": list(range(first, first + count))}
        else:
            request = "GET", f"tables/{TABLE}/top?count={count}"
        status, answer = api.call(*request, address=address)
        if status == 200:
            self._record_rows(start, "http", call, answer["rows"], first, count)
        else:
            outcome = "NO_TABLE" if status in (400, 404) else "UNANSWERED"
            self._recorder.add("lookup", start, by="http", outcome=outcome, said=answer)

    def export(self, table=TABLE, start=None, by="export"):
        """Returns whether it was answered. A copy counts as read from when it was backed up."""
        directory, start = self._logs.parent / f"export-{time.monotonic_ns()}", start or now()
        result = self._commands.run("table", "export", table, "--output", directory)
        if result.returncode:
            outcome = "NO_TABLE" if result.returncode == 2 else "UNANSWERED"
            self._recorder.add("lookup", start, by=by, outcome=outcome, said=result.stderr[-300:])
        else:
            lines = (line for part in directory.glob("part-*") for line in part.open())
            self._record_rows(start, by, "scan", [[*map(int, line.split())] for line in lines])
        shutil.rmtree(directory, ignore_errors=True)
        return not result.returncode

    def _next(self):
        self._number += 1
        arguments = ["--edition", str(self._number), "--publish", TABLE]
        return f"edition-{self._number}", arguments, now()

    def _record(self, start, done, cancelled, events, **fields):
        published = [event for event in events if event["event"] == "published"]
        fields |= dict(edition=self._number, cancelled=cancelled, announced=bool(published))
        self._recorder.add("publication", start, outcome="OK" if done else "FAILED", **fields)
        if published:
            self.latest, self.begun = self._number, start
            self.survives = published[-1]["survives_lost_disks"]
        notes = [each["message"].split() for each in events if each["event"] == "note"]
        reads = [[*map(int, words[1:])] for words in notes if words[0] == "read"]
        self._recorder.claim("check", reads or not done, "the job noted what it read")
        for rows, checksum, least, greatest in reads:
            found = dict(editions=sorted({least, greatest}), rows=rows, checksum=checksum)
            found |= dict(call="scan", first=0, count=0)
            outcome = "OK" if rows else "NO_TABLE"
            self._recorder.add("lookup", start, by="job", outcome=outcome, **found)

    def _record_rows(self, start, by, call, rows, first=0, count=0):
        fields = dict(call=call, first=first, count=count, **editions.summary(call, rows))
        self._recorder.add("lookup", start, by=by, outcome="OK", **fields)

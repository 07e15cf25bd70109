"""Runs jobs over HTTP, which costs no JVM for each, so that a scenario can run hundreds."""

import base64
import itertools
import random
import shutil
from dataclasses import dataclass, field

from .record import now

SECONDS_TO_END = 240
ENDS = ("done", "failed", "cancelled")


@dataclass
class Run:
    """Its state is one of ENDS, "refused", or whatever it was when patience ran out."""

    name: str
    words: list
    state: str = "submitted"
    failure: dict | None = None
    events: list = field(default_factory=list)
    rows: list | None = None

    @property
    def done(self):
        return self.state == "done"

    def of(self, kind):
        return [event for event in self.events if event["event"] == kind]

    def __str__(self):
        why = {key: value for key, value in (self.failure or {}).items() if key != "stack"}
        return f"{self.name} ({' '.join(self.words)}) is {self.state} {why or ''}"


class HttpJobs:
    def __init__(self, cluster, files):
        self.api = cluster.commands.api()
        self._recorder = cluster.recorder
        self._files = files
        self._numbers = itertools.count()

    @staticmethod
    def own_jar(cluster):
        return base64.b64encode(cluster.commands.own_jar(cluster.directory).read_bytes()).decode()

    def submit(self, code, *arguments, **members):
        run = Run(f"job-{next(self._numbers)}", [code, *map(str, arguments)])
        body = {"code": code, "arguments": run.words[1:], "submission": random.getrandbits(62)}
        status, answer = self.api.insist("PUT", f"jobs/{run.name}", body | members)
        run.words += [f"{key}={value}" for key, value in members.items() if key != "jar"]
        if status != 200:
            run.state, run.failure = "refused", answer
        return run

    def follow(self, run):
        start, after = now(), 0
        while run.state not in (*ENDS, "refused") and now() < start + SECONDS_TO_END:
            status, answer = self.api.insist("GET", f"jobs/{run.name}/events?after={after}")
            if status != 200:
                run.failure = answer
                break
            after, run.state, run.failure = answer["after"], answer["state"], answer.get("failure")
            run.events += answer["events"]
        rare = [event for event in run.events if event["event"] not in ("round", "checkpoint")]
        self._recorder.add("http_job", start, said=str(run), failure=run.failure, events=rare)
        if run.state not in ("done", "refused"):
            self.api.insist("POST", f"jobs/{run.name}/cancel")
        return run

    def run(self, *words, **members):
        return self.follow(self.submit(*words, **members))

    def output(self, *words, **members):
        """Runs it with an output, and leaves the fields of its lines in the run's rows."""
        files, name = self._files, f"output-{next(self._numbers)}"
        run = self.run(*words, "--output", files.location(name), "--output-format", "tsv", **members)
        if run.done:
            parts = [part for part in files.names(name) if not part.startswith(("_", "."))]
            text = "".join(files.read(f"{name}/{part}").decode() for part in parts)
            run.rows = [line.split("\t") for line in text.split("\n")[:-1]]
        shutil.rmtree(files.location(name), ignore_errors=True)
        return run

    def expect(self, promise, judge, *words, **members):
        """Claims that the job ends well, and that the judge finds nothing wrong in its rows."""
        run = self.output(*words, **members)
        wrong = list(itertools.islice(judge(run.rows), 3)) if run.done else []
        self._recorder.claim(promise if run.done else "tolerated", run.done and not wrong, f"{run}: {wrong}")
        return run

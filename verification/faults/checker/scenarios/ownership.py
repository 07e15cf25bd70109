"""Jobs of one cluster and of two compete for one output, under different names for it."""

import itertools
import json
import random
import time
from dataclasses import replace

from ..faults import Faults
from ..record import wait_until
from ..references.ledger import Ledger

RACES = 16
SECONDS_TO_END = 180
REFUSED = 2


def rival_jobs(setting):
    (other := setting.directory / "other").mkdir()
    with setting.cluster(workers=2, controllers=1) as first:
        first.expect_everyone()
        with replace(setting, directory=other).cluster(workers=2, controllers=1) as second:
            second.expect_everyone()
            rivals = Rivals(setting)
            for number in range(RACES):
                clusters = [first, second, rivals.draw.choice([first, second])]
                rivals.race(clusters, overwrite=number % 2 == 0)
            for wakes_first in (False, True):
                rivals.take_over(first, second, wakes_first)


class Contender:
    """A ledger job whose lines, and number of parts, differ from those of its rivals."""

    def __init__(self, cluster, number, output, rounds, *options):
        self.name = f"job-{number}"
        self.cluster = cluster
        self.reference = Ledger(rounds, 2, 10 + number, 40)
        self.events = cluster.logs / f"{self.name}.events"
        self.log = cluster.logs / f"{self.name}.log"
        options += ("--partitions", 3 + number % 5, "--events", self.events, "--output", output)
        words = ("run", *self.reference.words(output), "--name", self.name, *options)
        self._process = cluster.commands.start(self.log, *words)

    def has_run(self):
        return self.events.exists() and '"round"' in self.events.read_text()

    def wait(self):
        wait_until(lambda: self._process.poll() is not None, SECONDS_TO_END)
        return self._process.poll()


class Rivals:
    def __init__(self, setting):
        self.draw = random.Random(setting.seed)
        self._recorder = setting.recorder
        self._numbers = itertools.count()
        self._real = setting.directory / "real"
        self._real.mkdir()
        (link := setting.directory / "link").symlink_to(self._real)
        self._aliases = [f"{self._real}/{{}}", f"{link}/{{}}/", f"{link}/../real/./{{}}"]

    def race(self, clusters, overwrite):
        name, jobs = f"out-{next(self._numbers)}", []
        for cluster, alias in zip(clusters, self.draw.sample(self._aliases, 3)):
            options = ("--overwrite",) if overwrite else ()
            jobs.append(Contender(cluster, next(self._numbers), alias.format(name), 2, *options))
            time.sleep(self.draw.choice([0, 0, self.draw.uniform(0, 1)]))
        statuses = {job.name: job.wait() for job in jobs}
        winners = [job for job in jobs if statuses[job.name] == 0]
        what = f"for {name}, a job succeeds or is refused, and one wins: {statuses}"
        one_wins = len(winners) >= 1 if overwrite else len(winners) == 1
        self._recorder.claim("one-owner", one_wins and {*statuses.values()} <= {0, REFUSED}, what)
        owner = self._expect_one_of(name, winners)
        for job in winners:
            status = job.cluster.commands.run("resume", job.name).returncode
            what = f"resume of {job.name} succeeds only if {name} is its own: {status}"
            self._recorder.claim("one-owner", (status == 0) == (job is owner), what)

    def take_over(self, silent, other, wakes_first):
        """A whole cluster is paused, until another's job has begun there, or has published."""
        name = f"out-{next(self._numbers)}"
        old = Contender(silent, next(self._numbers), self._aliases[0].format(name), 600)
        self._recorder.claim("check", wait_until(old.has_run, 60), "the first job runs")
        with Faults(silent).pause(silent.machines):
            new = Contender(other, next(self._numbers), self._aliases[1].format(name), 300)
            started = wait_until(new.has_run, 60)
            self._recorder.claim("one-owner", started, "a silent cluster's claim is taken over")
            if not wakes_first:
                new.wait()
        statuses = {job: job.wait() for job in (old, new)}
        winners = [job for job, status in statuses.items() if status == 0]
        held = len(winners) == 1 and None not in statuses.values()
        self._recorder.claim("one-owner", held, f"one wins {name}: {list(statuses.values())}")
        self._expect_one_of(name, winners if wakes_first else [new])

    def _expect_one_of(self, name, jobs):
        """Returns the job that _SUCCESS names."""
        output = self._real / name
        marker = output / "_SUCCESS"
        named = json.loads(marker.read_text())["job"] if marker.exists() else None
        owner = next((job for job in jobs if job.name == named), None)
        lines = [line for part in output.glob("[!_.]*") for line in part.read_text().splitlines()]
        wrong = owner.reference.differences(lines)[:3] if owner else ["it did not succeed"]
        self._recorder.claim("one-owner", not wrong, f"{name} is the output of {named}: {wrong}")
        return owner

"""A store that is down for minutes, and an error or an interrupt at each step of a commit."""

import itertools
import os
import random
import subprocess
import time
from pathlib import Path

from ..commands import shell
from ..counters import Counters
from ..faults import Faults, hold
from ..listings import Listings
from ..record import wait_until
from ..references.ledger import Ledger

SOURCE = Path(__file__).parent.with_name("failing-store.c")
SECONDS_OF_OUTAGE = 130
# Longer than a command waits for its temporary cluster to stop.
SECONDS_OF_STALL = 8
LEAST_STEPS = 5


def failing_store(setting):
    """Returns the variables that make a process obey the files that SOURCE describes."""
    (root := setting.directory / "files").mkdir(exist_ok=True)
    shell("cc", "-shared", "-fPIC", "-o", library := setting.directory / "store.so", SOURCE, "-ldl")
    return {"LD_PRELOAD": str(library), "CHECK_STORE": f"{root}/"}


def store_down_for_minutes(setting):
    """It holds the job's checkpoints, and a worker's death makes the job need them."""
    cluster, files = setting.cluster(workers=3, controllers=1), setting.files()
    cluster.environment |= failing_store(setting)
    with cluster:
        cluster.expect_everyone()
        draw, code = random.Random(setting.seed), ("--checkpoints", files.location("saved"))
        counters = Counters(cluster.commands, cluster.recorder, ("counters", *code))
        files.write("saved.down", b"")
        hold(Faults(cluster).kill([draw.choice(cluster.workers)], draw), 0)
        time.sleep(SECONDS_OF_OUTAGE)
        counters.expect_no_saving("acknowledged-is-saved", "while the store is down")
        os.remove(files.location("saved.down"))
        counters.expect_working("tolerated", "once the store is back")


class Commit:
    """The replacement of an old output, with a fault that begins after some steps."""

    OLD, NEW = Ledger(1, 2, 10, 30), Ledger(2, 2, 10, 30)

    def __init__(self, setting, fault, steps):
        self.name = f"after-{steps}-steps"
        self._recorder, self._files, self._steps = setting.recorder, setting.files(), steps
        self._fault = f"{self.name}.{fault}"
        for part in range(3):
            lines = sorted(self.OLD.lines)[part::3]
            self._files.write(f"{self.name}/part-{part:05}", "\n".join(lines).encode())
        self._files.write(f"{self.name}/_SUCCESS", b"")
        self._files.write(f"{self.name}.steps", b"")
        self._files.write(self._fault, bytes(steps))
        self._listings = Listings(setting.recorder, self._files, self.name)
        self.words = ("run", *self.NEW.words(None), "--partitions", 2, "--overwrite")
        self.words += ("--output", self._files.location(self.name))

    def is_struck(self, process):
        """Waits until it is, or the command has ended with fewer steps."""

        def struck():
            return len(self._files.read(f"{self.name}.steps")) > self._steps

        wait_until(lambda: struck() or process.poll() is not None, 120)
        return struck()

    def end_fault(self):
        os.remove(self._files.location(self._fault))

    def expect_whole(self, succeeded):
        self._listings.close()
        names = self._files.names(self.name)
        parts = [self._files.read(f"{self.name}/{n}") for n in names if n.startswith("part-")]
        lines = [line for part in parts for line in part.decode().splitlines()]
        allowed = [self.NEW] if succeeded else [self.OLD, self.NEW]
        whole = "_SUCCESS" in names and any(not each.differences(lines) for each in allowed)
        self._recorder.claim("output-whole", whole, f"after {self._fault}, it is whole: {names}")


def _at_each_step(setting, fault, start):
    """Yields each commit and its command as the fault strikes."""
    for steps in itertools.count():
        commit = Commit(setting, fault, steps)
        if not commit.is_struck(process := start(commit)):
            commit.expect_whole(succeeded=True)
            setting.recorder.claim("check", steps >= LEAST_STEPS, f"a commit has {steps} steps")
            return
        yield commit, process


def errors_in_commits(setting):
    """Each lasts until its job has ended. The operator cancels the job, or else resumes it."""
    cluster = setting.cluster(workers=1, controllers=1)
    cluster.environment |= failing_store(setting)
    commands = cluster.commands

    def start(commit):
        log = cluster.logs / f"{commit.name}.log"
        return commands.start(log, *commit.words, "--name", commit.name)

    with cluster:
        cluster.expect_everyone()
        for commit, process in list(_at_each_step(setting, "error", start)):
            wait_until(lambda: process.poll() is not None, 60)
            commit.end_fault()
            succeeded = process.wait(120) == 0
            if not succeeded and commands.run("cancel", commit.name).returncode:
                succeeded = commands.run("resume", commit.name).returncode == 0
                cluster.recorder.claim("store-down", succeeded, f"resume finishes {commit.name}")
            commit.expect_whole(succeeded)


def interrupts_in_commits(setting):
    """Without --cluster, the command's end is that of the cluster too."""
    environment = {**os.environ, **failing_store(setting), "TESSERA_HEAP": "256m"}

    def start(commit):
        line = map(str, (setting.package / "tessera", *commit.words, "--workers", 1))
        with open(setting.directory / f"{commit.name}.log", "w") as log:
            return subprocess.Popen(line, stdout=log, stderr=log, env=environment)

    for commit, process in _at_each_step(setting, "stall", start):
        process.terminate()
        wait_until(lambda: process.poll() is not None, SECONDS_OF_STALL)
        commit.end_fault()
        commit.expect_whole(process.wait(120) == 0)

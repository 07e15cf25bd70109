"""Moves are prepared beside the rounds, and a machine's network, power or disk fails meanwhile."""

import contextlib
import itertools

from ..references import undisturbed
from ..strikes import KINDS, Strikes

ROUNDS = ("--damping", 0.99, "--iterations", 400)
SECONDS_TO_MOVE = 20
MOST_JOBS = 8


def reserves_on_bad_hardware(setting):
    _run(setting, undisturbed.ranks(setting, urls=True, rounds=ROUNDS))


def reserves_with_a_store(setting):
    _run(setting, undisturbed.ranks(setting, rounds=ROUNDS), "--store", setting.files().location("store"))


def _run(setting, reference, *options):
    with setting.cluster(workers=5, isolated=True, controllers=3) as cluster:
        moves = Moves(cluster, setting.seed)
        causes = itertools.cycle([moves.newcomers, moves.slow_worker, moves.leaver, moves.former_owner])
        for number in range(MOST_JOBS):
            if moves.aimed >= len(KINDS):
                break
            job = cluster.batch_job(setting.files(), f"{reference.code}-{number}", reference)
            job.start("--partitions", 20, *options)
            while moves.aimed < len(KINDS) and _goes_on(job):
                next(causes)(job)
                cluster.expect_everyone()
            job.finish()
            _expect_no_repeat(cluster, job)
        cluster.recorder.claim("check", moves.aimed >= len(KINDS), f"{moves.aimed} faults struck a move")


class Moves:
    """Each method gives a job a reason to move partitions, and strikes while status shows the move."""

    def __init__(self, cluster, seed):
        self.aimed = 0
        self._cluster = cluster
        self._strikes = Strikes(cluster, seed)
        self._faults, self._draw = self._strikes.faults, self._strikes.draw

    def newcomers(self, job):
        """They first join as reserves, and a second move gives them partitions."""
        newcomers = self._draw.sample(self._cluster.workers, 2)
        with self._faults.notice(newcomers, erased=True):
            _goes_on(job)
        if self._draw.random() < 0.7:
            self._await_moved(job)
        self._strike(job, self._draw.choice(newcomers + self._cluster.workers))

    def slow_worker(self, job):
        with contextlib.ExitStack() as slowness:
            slow = self._draw.choice(self._cluster.workers)
            slowness.enter_context(self._faults.slow(slow, 0.1))
            self._strike(job, self._draw.choice([slow, *self._cluster.workers]), slowness.close)

    def leaver(self, job):
        """Notice ends a process, so the drain stands in for it."""
        leaver = self._draw.choice(self._cluster.workers)
        drain = self._cluster.commands.start(self._cluster.logs / "drain.log", "drain", leaver.name)
        self._strike(job, self._draw.choice([leaver, *self._cluster.workers]))
        drain.kill()
        drain.wait()
        with self._faults.kill([leaver], self._draw):
            pass

    def former_owner(self, job):
        """A slow worker gives its partitions up, and keeps what it has loaded. Later it must take some back."""
        slow, *others = self._draw.sample(self._cluster.workers, 3)
        with self._faults.slow(slow, 0.1):
            self._await_moved(job)
        if _goes_on(job):
            with self._faults.power_loss(others):
                _goes_on(job)

    def _await_moved(self, job):
        job.events.copy()
        since = len(job.events.copied)
        job.wait(lambda: job.events.of("moved", since), SECONDS_TO_MOVE)

    def _strike(self, job, worker, before=lambda: None):
        def cause():
            job.wait(seconds=0.03)
            return "moving partitions" in str(self._strikes.job(job.name))

        seen = []
        job.wait(lambda: seen.append(cause()) or seen[-1], SECONDS_TO_MOVE)
        before()
        if any(seen):
            job.wait(seconds=self._draw.random() ** 2)
            self._cluster.recorder.add("cut_move", job=self._strikes.job(job.name))
            self._strikes.at(worker)
            self.aimed += 1


def _goes_on(job):
    job.events.copy()
    since = len(job.events.copied)
    return job.wait(lambda: len(job.events.of("round", since)) >= 3) and job.events.of("round", since)


def _expect_no_repeat(cluster, job):
    """Only a fault takes a job back to an earlier round."""
    reached, repeats = 0, []
    for event in job.events.copied:
        if event["event"] in ("fault", "recovery"):
            reached = 0
        elif event["event"] == "round":
            repeats += [event["round"]] * (event["round"] <= reached)
            reached = event["round"]
    moves = len(job.events.of("moved"))
    cluster.recorder.claim("moves", not repeats, f"the {moves} moves of {job.name} repeat no round: {repeats}")

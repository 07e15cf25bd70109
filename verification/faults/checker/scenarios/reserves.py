"""Moves are prepared beside the rounds, and a machine's network, power or disk fails meanwhile."""

import contextlib
import itertools

from ..faults import hold
from ..record import wait_until
from ..references import undisturbed
from ..strikes import KINDS, Strikes

ROUNDS = ("--damping", 0.99, "--iterations", 400)
SECONDS_TO_MOVE = 20
MOST_JOBS = 8


def reserves_on_bad_hardware(setting):
    _run(setting, urls=True)


def reserves_with_a_store(setting):
    _run(setting, urls=False, options=("--store", setting.files().location("store")))


def _run(setting, urls, options=()):
    cluster = setting.cluster(workers=5, isolated=True, controllers=3)
    reference = undisturbed.ranks(setting, urls, ROUNDS)
    with cluster:
        moves = Moves(cluster, setting.seed)
        causes = itertools.cycle([moves.newcomers, moves.slow_worker, moves.leaver, moves.former_owner])
        for number in range(MOST_JOBS):
            if moves.aimed >= len(KINDS):
                break
            job = cluster.batch_job(setting.files(), f"{reference.code}-{number}", reference)
            job.start("--partitions", 20, *options)
            while moves.aimed < len(KINDS) and job.await_next("round", 3):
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
            job.await_next("round", 3)
        if self._draw.random() < 0.7:
            self._await_moved(job)
        self._strike(job, self._draw.choice(newcomers + self._cluster.workers))

    def slow_worker(self, job):
        with contextlib.ExitStack() as slowness:
            slow = self._draw.choice(self._cluster.workers)
            slowness.enter_context(self._faults.slow(slow, 0.1))
            self._strike(job, self._draw.choice([slow, *self._cluster.workers]), slowness.close)

    def leaver(self, job):
        """It is drained, and then restarted so that it gets work again."""
        leaver = self._draw.choice(self._cluster.workers)
        drain = self._cluster.commands.start(self._cluster.logs / "drain.log", "drain", leaver.name)
        self._strike(job, self._draw.choice([leaver, *self._cluster.workers]))
        drain.kill()
        drain.wait()
        hold(self._faults.kill([leaver], self._draw), 0)

    def former_owner(self, job):
        """A slow worker gives its partitions up, and keeps what it has loaded. Later it must take some back."""
        slow, *others = self._draw.sample(self._cluster.workers, 3)
        with self._faults.slow(slow, 0.1):
            self._await_moved(job)
        if job.await_next("round", 3):
            with self._faults.power_loss(others):
                job.await_next("round", 3)

    def _await_moved(self, job):
        job.events.copy()
        since = len(job.events.copied)
        job.wait(lambda: job.events.of("moved", since), SECONDS_TO_MOVE)

    def _strike(self, job, worker, before=lambda: None):
        def moves():
            return "moving partitions" in str(self._strikes.job(job.name))

        seen = wait_until(lambda: moves() or job.status() is not None, SECONDS_TO_MOVE)
        before()
        if seen and job.status() is None:
            job.wait(seconds=self._draw.random() ** 2)
            self._cluster.recorder.add("cut_move", job=self._strikes.job(job.name))
            self._strikes.at(worker)
            self.aimed += 1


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

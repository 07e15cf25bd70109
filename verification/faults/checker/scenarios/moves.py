"""Workers get notice and others join, and the moves that follow are cut off at any point."""

import itertools
import random
import signal
import time
from functools import partial

from .. import local
from ..faults import SECONDS_TO_EXIT, Faults, hold
from ..record import now, wait_until
from ..references import undisturbed
from ..references.ledger import Ledger
from ..traffic import Traffic

# Long enough to be given up for dead.
SECONDS_OF_PAUSE = 5
STRIKES_FOR_EACH_JOB = 5


class Moves:
    """Each strike begins a move, and lands at a drawn share of the time that a whole one took."""

    def __init__(self, cluster, seed):
        self._cluster = cluster
        self._faults = Faults(cluster)
        self._draw = random.Random(seed)
        self._seconds = 1

    def strikes(self):
        strikes = [self.giver_dies, self.giver_sleeps, self.second_signal, self.newcomer_fails]
        strikes += [
            partial(self.other_fails, fault)
            for fault in (
                lambda taker: self._faults.kill([taker], self._draw),
                lambda taker: self._faults.pause([taker]),
                lambda taker: self._faults.signal_role(taker, "executor", signal.SIGKILL),
                lambda _: self._faults.kill([self._cluster.leader], self._draw),
                lambda _: self._faults.pause([self._cluster.leader]),
                lambda _: self._faults.signal_role(self._cluster.leader, "driver", signal.SIGKILL),
            )
        ]
        return self._draw.sample(strikes, len(strikes))

    def leave(self, count):
        start = now()
        with self._faults.notice(self._draw.sample(self._cluster.workers, count), erased=True):
            self._seconds = min(3, now() - start)

    def all_leave(self):
        hold(self._faults.notice(self._cluster.workers), 0)

    def giver_dies(self):
        hold(self._faults.kill([self._begin()], self._draw), 0)

    def giver_sleeps(self):
        """A former owner wakes after its partitions have gone to others."""
        hold(self._faults.pause([giver := self._begin()]), SECONDS_OF_PAUSE)
        self._replace(giver)

    def second_signal(self):
        (giver := self._begin()).process.terminate()
        ended = wait_until(lambda: giver.process.poll() is not None, SECONDS_TO_EXIT)
        self._cluster.recorder.claim("notice", ended, f"a second SIGTERM ends {giver.name}")
        hold(self._faults.kill([giver], self._draw), 0)

    def other_fails(self, fault):
        giver = self._begin()
        taker = self._draw.choice([each for each in self._cluster.workers if each is not giver])
        hold(fault(taker), self._draw.choice([1, SECONDS_OF_PAUSE]))
        self._replace(giver)

    def newcomer_fails(self):
        newcomer, owner = self._draw.sample(self._cluster.workers, 2)
        hold(self._faults.notice([newcomer], erased=True), 0)
        self._cluster.expect_everyone()
        time.sleep(self._draw.uniform(0, 2 * self._seconds))
        with self._faults.pause([owner]):
            hold(self._faults.kill([newcomer], self._draw), SECONDS_OF_PAUSE)

    def _begin(self):
        giver = self._draw.choice(self._cluster.workers)
        giver.process.terminate()
        time.sleep(delay := 0.02 + self._draw.random() * self._seconds)
        gone = giver.process.poll() is not None
        self._cluster.recorder.add("cut_move", giver=giver.name, after=delay, too_late=gone)
        return giver

    def _replace(self, giver):
        self._faults.expect_exit([giver])
        giver.start()


def notice_under_load(setting):
    """The whole load. Half of the workers leave together, and their disks go with them."""
    with setting.cluster(workers=6, isolated=True, controllers=3) as cluster:
        moves = Moves(cluster, setting.seed)
        steps = [partial(moves.leave, 1), partial(moves.leave, 3), *moves.strikes()]
        steps += [moves.all_leave, partial(moves.leave, 3)]
        local.play(cluster, setting.seed, steps, ("--partitions", 12), others=True, shared=True)


def moves_of_the_ledger(setting):
    _cut_moves(setting, [Ledger(300, 12, 100, 5000)] * 3)


def moves_of_ranks(setting):
    _cut_moves(setting, [undisturbed.ranks(setting), undisturbed.ranks(setting, urls=True)] * 2)


def moves_of_changes_and_centroids(setting):
    references = [undisturbed.ranks_with_tolerance(setting), undisturbed.centroids(setting)]
    _cut_moves(setting, references * 2)


def moves_of_cleaned_links(setting):
    _cut_moves(setting, [undisturbed.ranks_of_cleaned_links(setting)] * 4)


def _cut_moves(setting, references):
    """The first two jobs meet their first move among the rounds, and the others in the load."""
    with setting.cluster(workers=5, controllers=3) as cluster:
        cluster.expect_everyone()
        moves, strikes, struck = Moves(cluster, setting.seed), [], 0
        with Traffic(cluster, setting.seed, "--min-workers", 5) as traffic:
            for number, reference in enumerate(itertools.cycle(references)):
                # A job that ends before it has met its faults leaves the rest to another.
                if struck >= STRIKES_FOR_EACH_JOB * len(references):
                    break
                job = cluster.batch_job(setting.files(), f"{reference.code}-{number}", reference)
                job.start("--partitions", 15)
                if number < 2:
                    job.wait(lambda: "round" in job.events.seen)
                    _expect_no_repeat(cluster, job, partial(moves.leave, number + 1))
                else:
                    time.sleep(1.5)
                for _ in range(STRIKES_FOR_EACH_JOB):
                    cluster.expect_everyone()
                    (strikes := strikes or moves.strikes()).pop()()
                    struck += 1
                    if not _next_round(job):
                        break
                job.finish()
                cluster.expect_everyone()
                traffic.expect_progress(f"after {job.name}")


def _next_round(job):
    job.events.copy()
    since = len(job.events.copied)
    return job.wait(lambda: job.events.of("round", since))


def _expect_no_repeat(cluster, job, leave):
    since = len(job.events.copied)
    leave()
    _next_round(job)
    recoveries = job.events.of("recovery", since)
    moved = job.events.of("moved", since) and not recoveries
    cluster.recorder.claim("notice", moved, f"{job.name} moves, with no recovery: {recoveries}")

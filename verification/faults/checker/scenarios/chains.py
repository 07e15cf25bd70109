"""PageRank saves large partitions after every round. Faults strike at any link of that chain of checkpoints."""

import random

from ..faults import Faults, hold
from ..references import undisturbed
from .stores import expect_in_store

# Few, so that each is large enough to be packed in several pieces.
PARTITIONS = 5
LONGEST_CHAIN = 6
ROUNDS = ("--damping", 0.998, "--iterations", 700)


def chains_on_disks(setting):
    _break_chains(setting)


def chains_with_a_store(setting):
    _break_chains(setting, "--store", setting.files().location("store"))


def chains_in_checkpoints(setting):
    _break_chains(setting, "--checkpoints", setting.files().location("saved"))


def _break_chains(setting, *options):
    references = [undisturbed.ranks(setting, urls=True, rounds=ROUNDS)]
    references += [undisturbed.ranks_with_tolerance(setting, ROUNDS)]
    with setting.cluster(workers=5, controllers=3) as cluster:
        draw, faults = random.Random(setting.seed), Faults(cluster)
        strikes = [
            lambda: faults.kill(draw.sample(cluster.workers, 2), draw, "empty"),
            lambda: faults.kill(draw.sample(cluster.workers, 2), draw, "rotten"),
            lambda: faults.kill(cluster.machines, draw),
            lambda: faults.notice(draw.sample(cluster.workers, 2), erased=True),
        ]

        def erase_all():
            # A batch job's checkpoints do not wait for the store, so its first copy comes later.
            if "--store" in options:
                expect_in_store(cluster, job.name, "current", "older")
            return faults.kill(cluster.workers, draw, "empty")

        strikes += [erase_all] * bool(options)
        for reference in references:
            # A job that ends before it has met every fault leaves the rest to another.
            left = draw.sample(strikes, len(strikes))
            while left:
                cluster.expect_everyone()
                job = cluster.batch_job(setting.files(), f"{reference.code}-{len(left)}", reference)
                job.start("--checkpoint-every", 1, "--partitions", PARTITIONS, *options)
                _strike(cluster, job, left, draw)


def _strike(cluster, job, strikes, draw):
    claim, before = cluster.recorder.claim, len(strikes)
    while strikes and _await_checkpoints(job, draw.randint(2, LONGEST_CHAIN)):
        hold(strikes.pop()(), 0)
        cluster.expect_everyone()
    job.finish()
    if len(strikes) == before:
        raise RuntimeError(f"{job.name} ended before any fault")
    kept = "checkpoint_lost" not in job.events.seen
    claim("saved-means-saved", kept, f"{job.name} never starts again")


def _await_checkpoints(job, count):
    """They are of rounds that the job had not reached, and survive two lost disks."""
    job.events.copy()
    reached = max((event["round"] for event in job.events.of("round")), default=0)

    def saved():
        later = [each for each in job.events.of("checkpoint") if each["round"] > reached]
        return len(later) >= count and later[-1].get("survives_lost_disks", 2) >= 2

    return job.wait(saved)

"""Hardware fails as a job gives way to one of a higher priority, and owners outlast faults."""

import itertools

from ..counters import Counters
from ..faults import hold
from ..references import undisturbed
from ..references.ledger import Ledger
from ..strikes import KINDS, Strikes
from ..traffic import Traffic

SECONDS_TO_GIVE_WAY = 60
MOST_JOBS = 6


class Night(Ledger):
    """The verdict compares the bits of all outputs with one code, and these are other than the lower ledger's."""

    code = "night"

    def words(self, output):
        return [Ledger.code, *self.options]


def giving_way_on_bad_hardware(setting):
    """The counters serve throughout, at the lowest priority."""
    cluster = setting.cluster(workers=4, isolated=True, controllers=3)
    references = itertools.cycle([Ledger(200, 12, 100, 5000), undisturbed.ranks(setting, urls=True)])
    with cluster:
        rivals = Rivals(setting, cluster)
        with Traffic(cluster, setting.seed, "--priority", -1) as traffic:
            for number in range(MOST_JOBS):
                if rivals.struck >= len(KINDS):
                    break
                reference = next(references)
                low = cluster.batch_job(setting.files(), f"{reference.code}-{number}", reference)
                # The first saves only when it gives way.
                low.start(*("--checkpoint-every", 0) * (number == 0))
                calm = number == 0
                while rivals.struck < len(KINDS) and low.await_next("round"):
                    rivals.interrupt(low, traffic, calm)
                    calm = False
                low.finish()
        cluster.recorder.claim("check", rivals.struck >= len(KINDS), f"{rivals.struck} faults struck a job that gave way")


class Rivals:
    def __init__(self, setting, cluster):
        self.struck = 0
        self._cluster, self._files = cluster, setting.files()
        self._strikes = Strikes(cluster, setting.seed)
        self._numbers = itertools.count()
        self._reference = Night(40, 12, 100, 500)

    def interrupt(self, low, traffic, calm):
        cluster, strikes, draw = self._cluster, self._strikes, self._strikes.draw
        strikes.await_safety()
        high = cluster.batch_job(self._files, f"night-{next(self._numbers)}", self._reference)
        high.start("--priority", 10)
        moment = None if calm else ("stops", "waits", "goes on")[self.struck % 3]
        if moment == "stops":
            low.wait(lambda: strikes.job(high.name), SECONDS_TO_GIVE_WAY)
            low.wait(seconds=draw.uniform(0, 1))
            self._strike(low)
        elif high.await_next("round"):
            self._expect_waiting(low, high)
            if moment == "waits":
                self._strike(low)
            else:
                traffic.expect_progress("beside a job of a higher priority")
        high.finish()
        if moment == "goes on":
            low.wait(seconds=draw.uniform(0, 1.5))
            self._strike(low)
        cluster.expect_everyone()

    def _expect_waiting(self, low, high):
        """One answer of status shows both jobs, so it cannot be blamed on the higher having ended."""
        jobs = {job["name"]: job for job in (self._strikes.status() or {}).get("jobs", ())}
        lower, higher = jobs.get(low.name, {}), jobs.get(high.name, {})
        if higher.get("state") == "running" and lower.get("state") != "done":
            waits = lower.get("state") == "waiting" and high.name in str(lower)
            self._cluster.recorder.claim("gives-way", waits, f"{low.name} waits for {high.name}: {lower}")

    def _strike(self, low):
        self.struck += low.status() is None
        self._strikes.at(self._strikes.draw.choice(self._cluster.workers))


def owners_outlast_faults(setting):
    """Bob may not cancel Ann's job or drop her table unasked, whoever leads and whatever was lost."""
    with setting.cluster(workers=3, isolated=True, controllers=3) as cluster:
        strikes, claim = Strikes(cluster, setting.seed), cluster.recorder.claim
        ann, bob = (cluster.commands.grant("submit", setting.directory / name) for name in ("ann", "bob"))
        counters = Counters(ann, cluster.recorder)
        publish = ("run", "ledger", *Ledger(1, 1, 10, 10).options, "--publish", "ranks")
        claim("check", not ann.run(*publish).returncode, "Ann publishes a table")
        mistakes = [("cancel", "counters"), ("table", "drop", "ranks"), publish]
        faults = strikes.faults
        for fault in (
            lambda: faults.power_loss(cluster.machines),
            lambda: faults.kill([cluster.leader, cluster.workers[0]], strikes.draw, "empty"),
            lambda: faults.pause([cluster.leader]),
        ):
            strikes.await_safety()
            hold(fault(), 5)
            for words in mistakes:
                result = bob.run(*words)
                refused = result.returncode and "belongs to ann" in result.stderr
                claim("owners", refused, f"{words[:3]} is refused: {result.stderr[-200:]}")
            counters.expect_working("owners", "after Bob's mistakes")
        claim("owners", not ann.run(*publish).returncode, "Ann replaces her own table")
        for words in mistakes[:2]:
            claim("owners", not bob.run(*words, "--any-owner").returncode, f"{words} succeeds with --any-owner")

"""Jobs over HTTP, each of which meets drawn faults at drawn moments."""

import contextlib
import random
import signal
import time

from .faults import Faults, both_ways, hold, paths_between
from .http_jobs import HttpJobs
from .record import in_background, wait_until

SECONDS_TO_COPY = 90


class Ambush(HttpJobs):
    """Only a job's first fault destroys disks, two at most, and only when status calls that safe."""

    ISOLATED = False

    def __init__(self, cluster, files, seed, strikes=(1, 1, 2)):
        super().__init__(cluster, files)
        self.strikes = strikes
        self._cluster, self._faults, self._draw = cluster, Faults(cluster), random.Random(seed)
        for worker in cluster.workers:
            worker.pause()
            worker.keep_copy()
            worker.wake()

    def submit(self, *words, **members):
        self.await_saved(lambda each: each["survives_lost_disks"] >= 2, "survives two lost disks")
        return super().submit(*words, **members)

    def follow(self, run):
        following = in_background(self._recorder, super().follow, run)
        for number in range(self._draw.choice(self.strikes)):
            if kind := self._draw.choice([None, None, "loaded", "round", "pass", "pass"]):
                seen = len(run.of(kind)) * (kind != "loaded")
                wait_until(lambda: len(run.of(kind)) > seen or not following.is_alive(), 60, 0.002)
            time.sleep(self._draw.random() ** 2 * (0.4 if kind == "pass" else 2))
            if number == 0 or following.is_alive():
                self._recorder.add("ambush", job=run.name, after=kind, too_late=run.done)
                self.strike(may_destroy=number == 0)
        following.join()
        self._cluster.expect_everyone()
        return run

    def await_saved(self, test, what):
        def lacking():
            status, answer = self.api.insist("GET", "status")
            return [each for each in answer["saved"] if not test(each)] if status == 200 else [answer]

        held = wait_until(lambda: not lacking(), SECONDS_TO_COPY, 0.2)
        self._recorder.claim("saved-means-saved", held, f"all that is saved {what}: {held or lacking()}")

    def strike(self, may_destroy):
        cluster, faults, draw = self._cluster, self._faults, self._draw
        one, other, third = draw.sample(cluster.workers, 3)

        def killed_during_notice():
            one.process.terminate()
            time.sleep(draw.random() / 2)
            return faults.kill([one, draw.choice([other, cluster.leader])][: draw.randint(1, 2)], draw)

        choices = [
            lambda: faults.kill([one], draw),
            lambda: faults.kill([one, other, third], draw),
            lambda: faults.kill([cluster.leader], draw),
            lambda: faults.kill(draw.choice([[cluster.leader, one], cluster.machines]), draw),
            lambda: faults.pause([one]),
            lambda: faults.pause([cluster.leader]),
            lambda: faults.slow(one),
            lambda: faults.signal_role(one, "executor", signal.SIGKILL),
            lambda: faults.signal_role(cluster.leader, "driver", signal.SIGKILL),
            killed_during_notice,
        ]
        choices += [
            lambda: faults.kill([one, other], draw, "empty"),
            lambda: faults.kill([one, other], draw, "old"),
            lambda: faults.kill([one, other], draw, "corrupt"),
            lambda: faults.notice([one, other], erased=True),
        ] * may_destroy
        hold(draw.choice(choices)(), draw.choice([0.2, 1, 5]))


class HardwareAmbush(Ambush):
    """The faults are those of networks, power and disks, and drains. Power is also lost as jobs end."""

    ISOLATED = True

    def follow(self, run):
        super().follow(run)
        if self._draw.random() < 0.25:
            hold(self._faults.power_loss(self._cluster.machines), 0)
            self._cluster.expect_everyone()
        return run

    def strike(self, may_destroy):
        cluster, faults, draw = self._cluster, self._faults, self._draw
        one, other = draw.sample(cluster.workers, 2)

        def around(*machines):
            rest = [each for each in cluster.machines if each not in machines]
            return both_ways(paths_between(machines, rest))

        def power_loss_during_notice():
            one.process.terminate()
            time.sleep(draw.random() / 2)
            return faults.power_loss([one, draw.choice([other, cluster.leader])])

        @contextlib.contextmanager
        def two_full_disks():
            with faults.full_disk(one), faults.full_disk(draw.choice([other, cluster.leader])):
                yield

        @contextlib.contextmanager
        def power_loss_with_two_disks():
            with faults.power_loss(cluster.machines):
                faults.damage(one, "empty")
                faults.damage(other, "empty")
                yield

        @contextlib.contextmanager
        def drained_and_erased():
            drain = cluster.commands.start(cluster.logs / "drain.log", "drain", one.name, "--timeout", 120)
            cluster.recorder.claim("drain", drain.wait() == 0, f"{one.name} is drained")
            with faults.kill([one, other], draw, "empty"):
                yield

        choices = [
            lambda: faults.cut("cut", [one], around(one)),
            lambda: faults.cut("split", [cluster.leader, one, other], around(cluster.leader, one, other)),
            lambda: faults.cut("one-way cut", [one], paths_between([one], cluster.workers)),
            lambda: faults.cut("cut path", [one, other], both_ways(paths_between([one], [other]))),
            lambda: faults.resets(one, [each for each in cluster.machines if each is not one]),
            lambda: faults.power_loss(cluster.machines),
            lambda: faults.power_loss([one, other]),
            lambda: faults.hung_disk(one),
            two_full_disks,
            two_full_disks,
            power_loss_during_notice,
        ]
        choices += [
            lambda: faults.dead_disk(one),
            power_loss_with_two_disks,
            drained_and_erased,
            drained_and_erased,
        ] * may_destroy
        hold(draw.choice(choices)(), draw.choice([1, 5, 10]))

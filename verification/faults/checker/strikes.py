"""Faults of networks, power and disks, each aimed at a worker that a scenario names."""

import random

from .faults import Faults, both_ways, hold, paths_between
from .record import wait_until

SECONDS_TO_COPY = 90


class Strikes:
    """Every kind is dealt once before any is dealt again. Each destroys at most one disk."""

    def __init__(self, cluster, seed):
        self.faults, self.draw = Faults(cluster), random.Random(seed)
        self._cluster = cluster
        self._api = cluster.commands.api()
        self._deck = []
        cluster.expect_everyone()
        self.keep_old_disks()

    def keep_old_disks(self):
        """An old disk goes back to this moment."""
        for worker in self._cluster.workers:
            worker.pause()
            worker.keep_copy()
            worker.wake()

    def status(self):
        status, answer = self._api.call("GET", "status")
        return answer if status == 200 else None

    def job(self, name):
        return next((job for job in (self.status() or {}).get("jobs", ()) if job["name"] == name), {})

    def await_safety(self):
        """For data that cannot be worked out again: waits until it survives two lost disks."""

        def safe():
            status = self.status()
            return status and all(each["survives_lost_disks"] >= 2 for each in status["saved"])

        self._cluster.expect_everyone()
        held = wait_until(safe, SECONDS_TO_COPY, 0.2)
        self._cluster.recorder.claim("saved-means-saved", held, "all that is saved survives two lost disks")

    def at(self, worker):
        """Returns once the fault is undone. The longer ones outlast the wait for a silent worker."""
        self._deck = self._deck or self.draw.sample(KINDS, len(KINDS))
        hold(self._deck.pop()(self, worker), self.draw.choice([1, 5, 5]))

    def _cut(self, worker):
        return self.faults.cut("cut", [worker], self._around(worker))

    def _one_way_cut(self, worker):
        return self.faults.cut("one-way cut", [worker], paths_between([worker], self._cluster.workers))

    def _split(self, worker):
        side = self._cluster.leader, worker
        return self.faults.cut("split", side, self._around(*side))

    def _power_loss(self, worker):
        return self.faults.power_loss([worker])

    def _power_loss_everywhere(self, _):
        return self.faults.power_loss(self._cluster.machines)

    def _pause(self, worker):
        return self.faults.pause([worker])

    def _empty_disk(self, worker):
        return self.faults.kill([worker], self.draw, "empty")

    def _old_disk(self, worker):
        return self.faults.kill([worker], self.draw, "old")

    def _around(self, *machines):
        rest = [each for each in self._cluster.machines if each not in machines]
        return both_ways(paths_between(machines, rest))


KINDS = [
    *(Strikes._cut, Strikes._one_way_cut, Strikes._split, Strikes._pause),
    *(Strikes._power_loss, Strikes._power_loss_everywhere, Strikes._empty_disk, Strikes._old_disk),
]

"""A kill in each phase of the jobs that send messages and build graphs."""

import random
import signal
import time

from ..ambush import Ambush
from ..faults import hold
from ..record import in_background, wait_until
from .built import new_jobs

KILLS_A_RUN = 4


def _ends(run):
    return sorted(run.of("loaded") + run.of("round") + run.of("pass"), key=lambda event: event["at"])


def _name(event):
    return event.get("kernel", "loaded")


class _Marksman(Ambush):
    """Strikes as each named phase first ends, and so in the phase that follows."""

    phases = ()

    def follow(self, run):
        following = in_background(self._recorder, super(Ambush, self).follow, run)
        for number, phase in enumerate(self.phases):
            wait_until(lambda: phase in map(_name, _ends(run)) or not following.is_alive(), 60, 0.001)
            time.sleep(self._draw.random() / 200)
            worker = self._draw.choice(self._cluster.workers)
            self._recorder.add("ambush", job=run.name, after=phase, too_late=run.done)
            if number == 0:
                hold(self._faults.kill([worker], self._draw, "empty"), 0.2)
            else:
                hold(self._faults.signal_role(worker, "executor", signal.SIGKILL), 0)
        following.join()
        self._cluster.expect_everyone()
        return run


def kill_in_each_phase(setting):
    """Each job must agree with its reference, and give the lines that it gives without faults."""
    with setting.cluster(workers=4, controllers=3, threads=1) as cluster:
        cluster.expect_everyone()
        jobs = _Marksman(cluster, setting.files(), setting.seed)
        for judge, *words in new_jobs(setting.files(), random.Random(setting.seed)):
            if words[0] not in ("leiden", "kcore", "walks", "dedup"):
                continue
            jobs.phases = ()
            calm = jobs.expect("documented-results", judge, *words, partitions=3)
            phases = list(dict.fromkeys(map(_name, _ends(calm))))
            runs = -(-len(phases) // KILLS_A_RUN)
            for first in range(runs):
                jobs.phases = phases[first::runs]
                struck = jobs.expect("exactly-once", judge, *words, checkpoint_every=5)
                held = sorted(calm.rows or []) == sorted(struck.rows or [])
                cluster.recorder.claim("identical", held, f"the same lines: {calm}, {struck}")

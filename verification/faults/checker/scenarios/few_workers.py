"""Jobs that cannot spare a worker, and workers that come back late, in part, or again and again."""

import random
import time

from ..counters import Counters
from ..faults import Faults, hold
from ..record import wait_until

SECONDS_BETWEEN_BOOTS = 20
FLAPS = 14


def _full_cluster(setting):
    cluster = setting.cluster(workers=3, controllers=1)
    cluster.environment["TESSERA_HEAP"] = "200m"
    return cluster


def _fill(cluster):
    """The tables take three fifths of three heaps, so they do not fit on two."""
    cluster.expect_everyone()
    jar = cluster.commands.own_jar(cluster.directory)
    code = ("--jar", jar, "Bulky", "--min-workers", 3, "--partitions", 18)
    return Counters(cluster.commands, cluster.recorder, code)


def job_needs_every_worker(setting):
    with _full_cluster(setting) as cluster:
        counters, draw = _fill(cluster), random.Random(setting.seed)
        hold(Faults(cluster).pause([draw.choice(cluster.workers)]), 10)
        counters.expect_working("tolerated", "after the pause of a worker that it needs")


def uneven_boot(setting):
    with _full_cluster(setting) as cluster:
        counters, draw, faults = _fill(cluster), random.Random(setting.seed), Faults(cluster)
        late = draw.choice(cluster.workers)
        with faults.kill([late], draw):
            hold(faults.kill([each for each in cluster.machines if each is not late], draw), 0)
            time.sleep(SECONDS_BETWEEN_BOOTS)
        counters.expect_working("tolerated", "after machines booted far apart")


def missing_mount(setting):
    """The job's checkpoints are there. It is made to recover once that worker is back."""
    with setting.cluster(workers=4, isolated=True, controllers=1) as cluster:
        cluster.expect_everyone()
        draw, faults = random.Random(setting.seed), Faults(cluster)
        (shared := setting.directory / "shared").mkdir()
        code = ("counters", "--checkpoints", shared / "saved")
        counters = Counters(cluster.commands, cluster.recorder, code)
        worker, other = draw.sample(cluster.workers, 2)
        with faults.missing_mount(worker, shared):
            cluster.expect_everyone()
            hold(faults.kill([other], draw), 0)
            cluster.expect_everyone()
            counters.expect_working("faulty-machine", f"while {worker.name} lacks its mount")


def flapping_workers(setting):
    """Two workers pause in turn, more often than the job's one round takes."""
    with setting.cluster(workers=6, controllers=1) as cluster:
        cluster.expect_everyone()
        faults, commands = Faults(cluster), cluster.commands
        flapping = random.Random(setting.seed).sample(cluster.workers, 2)
        words = ("--jar", commands.own_jar(setting.directory), "LongRound", "--min-workers", 6)
        commands.run("run", *words, "--name", "long", "--detach")
        wait_until(lambda: commands.job("long").get("state") == "running", 60, 0.5)
        for turn in range(FLAPS):
            hold(faults.pause([flapping[turn % 2]]), 4)
            time.sleep(5)
            if (state := commands.job("long").get("state")) == "done":
                break
        cluster.recorder.claim("progress", state == "done", f"it ends beside them: {state}")

"""Disks that fail under live nodes, and the pairs of lost disks that random draws seldom make."""

import contextlib
import random
import signal
import time

from ..counters import Counters
from ..faults import Faults, hold
from ..publishing import Editions
from ..record import wait_until
from ..references.crawl import TextPageRank
from .saved_data import SECONDS_TO_REPAIR

# The leader has each new copy verified once, 10 s after it was written.
SECONDS_UNTIL_VERIFIED = 15
SECONDS_TO_NOTICE = 5


def dead_disk(setting):
    """A disk gives I/O errors under a live worker. Once that is repaired, two more are lost."""
    with setting.cluster(workers=4, isolated=True, controllers=1) as cluster:
        cluster.expect_everyone()
        draw, faults, commands = random.Random(setting.seed), Faults(cluster), cluster.commands
        jar = commands.own_jar(setting.directory)
        editions = Editions(commands, cluster.recorder, cluster.logs, jar)
        editions.publish()
        counters = Counters(commands, cluster.recorder)
        time.sleep(SECONDS_UNTIL_VERIFIED)
        dead, *lost = draw.sample(cluster.workers, 3)
        with faults.dead_disk(dead):
            time.sleep(SECONDS_TO_NOTICE + SECONDS_TO_REPAIR)
            hold(faults.kill(lost, draw, "empty"), 0)
        cluster.expect_everyone()
        when = "after a dead disk, and two more later"
        cluster.recorder.claim("published-is-saved", editions.export(), f"it is whole {when}")
        counters.expect_working("acknowledged-is-saved", when)


def two_full_disks_in_a_load(setting):
    _load_beside(setting, Faults.full_disk, disks=2)


def hung_disk_in_a_load(setting):
    _load_beside(setting, Faults.hung_disk, disks=1)


def two_hung_disks_in_a_load(setting):
    _load_beside(setting, Faults.hung_disk, disks=2)


def _load_beside(setting, fault, disks):
    """A load of text ids writes temporary files on every worker."""
    reference = TextPageRank(setting.seed, pages=50_000, links=300_000, iterations=2)
    reference.write_input(files := setting.files(), "links")
    with setting.cluster(workers=6, isolated=True, controllers=1) as cluster:
        cluster.expect_everyone()
        faults, job = Faults(cluster), cluster.batch_job(files, "pagerank", reference)
        bad = random.Random(setting.seed).sample(cluster.workers, disks)
        job.start("--min-workers", 6)
        job.wait(lambda: all(map(_is_in_a_job, bad)))
        with _on_each(faults, fault, bad):
            cluster.recorder.claim("check", "loaded" not in job.events.seen, "it is still loading")
            job.wait()
            job.end()


def _is_in_a_job(worker):
    return "epoch" in (worker.disk.state / "tessera.log.0").read_text()


@contextlib.contextmanager
def _on_each(faults, fault, machines):
    with contextlib.ExitStack() as stack:
        for machine in machines:
            stack.enter_context(fault(faults, machine))
        yield


def two_hung_disks(setting):
    """Among six workers, every second one holds a copy of the same files."""
    with setting.cluster(workers=6, isolated=True, controllers=1) as cluster:
        cluster.expect_everyone()
        counters = Counters(cluster.commands, cluster.recorder, ("counters", "--min-workers", 6))
        first = random.Random(setting.seed).randrange(4)
        with _on_each(Faults(cluster), Faults.hung_disk, cluster.workers[first::2][:2]):
            saved = all(cluster.commands.update(key, 1, None, 60) == 0 for key in range(100, 112))
            cluster.recorder.claim("progress", saved, "updates are saved beside two hung disks")
        counters.expect_working("acknowledged-is-saved", "after two disks hung")


def full_disk_and_a_restart(setting):
    """Of four disks one is full, so the job needs the worker that restarts."""
    with setting.cluster(workers=4, isolated=True, controllers=1) as cluster:
        cluster.expect_everyone()
        draw, faults = random.Random(setting.seed), Faults(cluster)
        counters = Counters(cluster.commands, cluster.recorder, ("counters", "--min-workers", 4))
        full, restarted = draw.sample(cluster.workers, 2)
        with faults.full_disk(full):
            counters.add()
            with faults.kill([restarted], draw):
                cluster.commands.update(99, 1, "meanwhile", 3)
            counters.expect_working("full-disk", "with three good disks again")


def hung_disk_of_the_leader(setting):
    """On three controllers, whose writes wait for every disk that is up."""
    """A worker dies meanwhile, which gives the leader something to log."""
    with setting.cluster(workers=4, isolated=True, controllers=3) as cluster:
        cluster.expect_everyone()
        draw, faults = random.Random(setting.seed), Faults(cluster)
        counters = Counters(cluster.commands, cluster.recorder)
        with faults.hung_disk(cluster.leader), faults.kill([draw.choice(cluster.workers)], draw):
            counters.expect_working("takeover", "while the leader's disk hangs")
        cluster.expect_everyone()


def two_controller_disks(setting):
    """Two of five controllers slept through the last update. Two of the others lose their disks."""
    _lose_two_controller_disks(setting, controllers=5, asleep=2)


def two_of_three_controller_disks(setting):
    _lose_two_controller_disks(setting, controllers=3, asleep=0)


def only_two_controller_disks(setting):
    """Of three controllers, the two that have the last update lose it. The cluster must stop."""
    _lose_two_controller_disks(setting, controllers=3, asleep=1)


def _lose_two_controller_disks(setting, controllers, asleep):
    with setting.cluster(workers=3, controllers=controllers) as cluster:
        cluster.expect_everyone()
        draw, faults, commands = random.Random(setting.seed), Faults(cluster), cluster.commands
        counters, api = Counters(commands, cluster.recorder), commands.api()
        behind = draw.sample(cluster.followers(), asleep)
        address = cluster.addresses[cluster.controllers.index(cluster.leader)]
        lost = [cluster.leader, next(each for each in cluster.followers() if each not in behind)]
        for machine in behind:
            machine.pause()
        # By HTTP, since the workers would hear of the update while a command was still exiting.
        body = {"updates": [{"key": 99, "value": 1, "id": "last"}]}
        _, answer = api.call("POST", "jobs/counters/tables/counts/updates", body, 30, address)
        with faults.kill([each for each in cluster.machines if each not in lost], draw):
            hold(faults.kill(lost, draw, "empty"), 0)
        claim = cluster.recorder.claim
        claim("progress", answer.get("saved") == 1, f"it is saved: {answer}")
        if controllers == 3 and not asleep:
            # The third restarted too, and so cannot show that it missed nothing.
            claim("controllers-forget", commands.get(99, 20) is None, "an operator is awaited")
            claim("progress", commands.accept_records(), "the records are accepted")
        value = commands.get(99, 60)
        if controllers - asleep < 3:
            claim("controllers-forget", value is None, f"no older value is given: {value}")
            counters.expect_no_saving("controllers-forget", "without the last update")
        else:
            claim("acknowledged-is-saved", value == 1, f"the update is there: {value}")
            counters.expect_working("acknowledged-is-saved", "after two controllers' disks went")


def two_disks_of_a_smaller_job(setting):
    """The job has left out one of three workers, and then loses the disks of the other two."""
    with setting.cluster(workers=3, controllers=1) as cluster:
        cluster.expect_everyone()
        draw, faults, commands = random.Random(setting.seed), Faults(cluster), cluster.commands
        counters = Counters(commands, cluster.recorder)
        left_out, *lost = draw.sample(cluster.workers, 3)
        with faults.failing_executors(left_out, signal.SIGKILL):
            told = wait_until(lambda: "left out" in str(commands.job("counters")), 60, 0.5)
            cluster.recorder.claim("check", told, f"{left_out.name} is left out")
            counters.add()
            hold(faults.kill(lost, draw, "empty"), 0)
        counters.expect_working("acknowledged-is-saved", "after both of its disks were lost")

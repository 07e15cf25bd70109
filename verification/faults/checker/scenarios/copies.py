"""Faults that could talk a cluster into fewer copies. Two disks are lost while each is in force.

Clients update and read the counters throughout, and a table is published during the fault.
"""

import contextlib
import itertools
import random
import time

from ..faults import Faults, both_ways, hold, paths_between
from ..publishing import Editions
from ..record import in_background
from ..traffic import SECONDS_TO_RESUME, Traffic
from .saved_data import SECONDS_TO_REPAIR

# A worker stops counting once it has been dead for 10 s.
SECONDS_OF_BRIEF_ABSENCE = 8


def copies_on_three_workers(setting):
    _lose_two_during_faults(setting, workers=3)


def copies_on_four_workers(setting):
    _lose_two_during_faults(setting, workers=4)


def _lose_two_during_faults(setting, workers):
    with setting.cluster(workers=workers, isolated=True, controllers=3) as cluster:
        cluster.expect_everyone()
        draw, faults = random.Random(setting.seed), Faults(cluster)
        editions = _editions(setting, cluster)
        editions.publish()

        def cut(name, machines, peers):
            return faults.cut(name, machines, both_ways(paths_between(machines, peers)))

        @contextlib.contextmanager
        def slow_links(machines):
            with contextlib.ExitStack() as stack:
                for machine in machines:
                    stack.enter_context(faults.slow_link(machine, "200kbit"))
                yield

        brief, lasting = SECONDS_OF_BRIEF_ABSENCE, 25
        troubles = [
            (slow_links, lasting),
            (lambda sick: faults.resets(cluster.leader, sick), lasting),
            (lambda sick: faults.resets(cluster.leader, cluster.workers), lasting),
            (lambda sick: cut("cut from the workers", sick, cluster.workers), lasting),
            (lambda sick: cut("cut from the controllers", sick, cluster.controllers), brief),
            (lambda sick: cut("isolation", sick, cluster.machines), brief),
            (lambda sick: faults.flap(sick, paths_between(sick, cluster.machines), 5, 2), lasting),
            (lambda sick: faults.kill(sick, draw), brief),
        ]
        with Traffic(cluster, setting.seed, "--min-workers", workers) as traffic:
            for trouble, seconds in draw.sample(troubles, len(troubles)):
                first, second, *sick = draw.sample(cluster.workers, workers)
                publishing = in_background(cluster.recorder, editions.publish)
                with trouble(sick):
                    time.sleep(seconds)
                    hold(faults.kill([first, second], draw, "empty"), 0)
                if not _expect_whole(cluster, traffic, editions, publishing):
                    break


def copies_through_the_leader(setting):
    """One of three workers reaches no other. Once updates are saved again, the others are erased."""
    with setting.cluster(workers=3, isolated=True, controllers=3) as cluster:
        cluster.expect_everyone()
        draw, faults = random.Random(setting.seed), Faults(cluster)
        with Traffic(cluster, setting.seed, "--min-workers", 3) as traffic:
            alone, *lost = draw.sample(cluster.workers, 3)
            with faults.cut("cut from the workers", [alone], both_ways(paths_between([alone], lost))):
                time.sleep(1)
                traffic.expect_progress("while a worker reaches no other")
                time.sleep(5)
                hold(faults.kill(lost, draw, "empty"), 0)
            cluster.expect_everyone()
            traffic.expect_progress("after two lost disks")


def copies_after_deaths_and_drains(setting):
    """The cluster shrinks from five workers to three, or to two and back, under changing leaders."""
    with setting.cluster(workers=5, isolated=True, controllers=3) as cluster:
        cluster.expect_everyone()
        draw, faults = random.Random(setting.seed), Faults(cluster)
        editions = _editions(setting, cluster)
        editions.publish()
        with Traffic(cluster, setting.seed, "--min-workers", 5) as traffic:
            for down_to_two in draw.sample([False, True] * 2, 4):
                drained, dead, third, *rest = draw.sample(cluster.workers, 5)
                log = cluster.logs / "drain.log"
                drain = cluster.commands.start(log, "drain", drained.name, "--timeout", 120)
                time.sleep(draw.uniform(0, 2))
                with faults.kill([dead], draw, "empty"):
                    hold(faults.kill([cluster.leader], draw), 0)
                    cluster.recorder.claim("drain", drain.wait() == 0, f"{drained.name} is drained")
                    with faults.kill([drained], draw, "empty"):
                        traffic.expect_progress("on three workers")
                        time.sleep(SECONDS_TO_REPAIR)
                        if down_to_two:
                            with faults.kill([third], draw, "empty"):
                                time.sleep(1)
                                traffic.expect_progress("on two workers")
                                editions.publish()
                            time.sleep(2 * SECONDS_TO_REPAIR)
                        hold(faults.kill(rest, draw, "empty"), 0)
                if not _expect_whole(cluster, traffic, editions):
                    break


def copies_after_notice(setting):
    """The moment that workers have exited on notice, their disks and two others are erased."""
    with setting.cluster(workers=6, controllers=3) as cluster:
        cluster.expect_everyone()
        draw, faults = random.Random(setting.seed), Faults(cluster)
        editions = _editions(setting, cluster)
        editions.publish()
        with Traffic(cluster, setting.seed, "--min-workers", 6) as traffic:
            for count, anew in draw.sample(list(itertools.product([1, 2, 3], [False, True])), 6):
                first, second, *others = draw.sample(cluster.workers, 6)
                publishing = in_background(cluster.recorder, editions.publish) if anew else None
                time.sleep(draw.uniform(0, 2))
                with faults.notice(others[:count], erased=True):
                    hold(faults.kill([first, second], draw, "empty"), 0)
                if not _expect_whole(cluster, traffic, editions, publishing):
                    break


def _editions(setting, cluster):
    jar = cluster.commands.own_jar(setting.directory)
    return Editions(cluster.commands, cluster.recorder, cluster.logs, jar)


def _expect_whole(cluster, traffic, editions, publishing=None):
    """Returns whether all is there, and leaves time to make the lost copies again."""
    whole = cluster.expect_everyone() and traffic.expect_progress("after two lost disks")
    if publishing:
        publishing.join(SECONDS_TO_RESUME * 3)
    exported = editions.export()
    cluster.recorder.claim("published-is-saved", exported, "the table is whole")
    time.sleep(SECONDS_TO_REPAIR)
    return whole and exported

"""A worker of three or four is away, or its disk is bad, and then two disks are lost.

The Java clients load the counters, which come from a jar, and the frontier. Each node has a boot
id, so that Tessera sees separate machines.
"""

from __future__ import annotations

import contextlib
import itertools
import random
import time
import uuid
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager
from typing import TYPE_CHECKING

from ..cluster import Machine
from ..commands import make_frontier_credentials, shell
from ..faults import Faults, both_ways, hold, paths_between
from ..load import Load
from ..local import SECONDS_TO_RESUME, SECONDS_TO_START
from ..record import now, wait_until
from .saved_data import SECONDS_TO_REPAIR

if TYPE_CHECKING:
    from . import Setting

Fault = Callable[[list[Machine]], AbstractContextManager[object]]
# A worker counts as lost after 10 s, and after 33 s under a controller that has just started.
SECONDS_UNTIL_LOST = 14


class Trial:
    """A cluster of three controllers under load."""

    def __init__(self, setting: Setting, workers: int, shared_machines: bool = False) -> None:
        # A disk that loses power must be unmounted in the nodes' namespaces too.
        shell("mount", "--bind", "--make-shared", setting.directory, setting.directory)
        self.cluster = setting.cluster(workers=workers, isolated=True, controllers=3)
        self.draw, self.faults = random.Random(setting.seed), Faults(self.cluster)
        self.recorder = setting.recorder
        self._setting = setting
        for machine in self.cluster.machines:
            name = machine.name.split("-")[1] if shared_machines else machine.name
            boot_id = setting.directory / f"boot-id-{name}"
            boot_id.write_text(f"{uuid.uuid5(uuid.NAMESPACE_DNS, name)}\n")
            machine.boot_on(boot_id)

    @contextlib.contextmanager
    def under_load(self, *job_options: object) -> Iterator[None]:
        cluster, setting = self.cluster, self._setting
        load = Load(cluster.commands, self.recorder, setting.files(), cluster.logs, setting.seed)
        with cluster, contextlib.ExitStack() as stack:
            stack.callback(load.abandon)
            cluster.expect_everyone()
            make_frontier_credentials(credentials := setting.directory / "frontier")
            jar = cluster.commands.own_jar(setting.directory, "FragileCounters")
            hosts = [machine.host for machine in cluster.controllers]
            load.start_services(hosts, cluster.frontier_port, credentials, job_options, jar)
            self.recorder.signs = ("update", "read", "discover", "lease")
            self.recorder.expect_progress(SECONDS_TO_START, "before any fault")
            yield
            load.finish()

    def absences(self) -> list[Fault]:
        faults, everyone = self.faults, self.cluster.machines
        return [
            lambda away: faults.kill(away, self.draw),
            lambda away: faults.cut("isolation", away, both_ways(paths_between(away, everyone))),
            faults.pause,
            faults.notice,
            faults.power_loss,
        ]

    def erase(self, machines: list[Machine]) -> None:
        hold(self.faults.kill(machines, self.draw, "empty"), 0)

    def change_leader(self) -> None:
        self.cluster.find_leader()
        hold(self.faults.kill([self.cluster.leader], self.draw), 0)

    def stand_in(self) -> Machine:
        """The controller whose disk has the most copies."""

        def copies(machine: Machine) -> int:
            return len(list((machine.disk.state / "checkpoint-files").glob("*/*")))

        return max(self.cluster.controllers, key=copies)

    def expect_progress(self, when: str) -> bool:
        return self.recorder.expect_progress(SECONDS_TO_RESUME, when)

    def expect_reads(self, when: str) -> None:
        start = now()
        answered = wait_until(
            lambda: all(self.recorder.moved(sign, start) for sign in ("read", "count")),
            SECONDS_TO_RESUME,
        )
        what = f"both services answer reads {when}, after {now() - start:.1f} s"
        self.recorder.claim("reads-go-on", answered, what)

    def recovers(self) -> bool:
        """Returns whether all is back, and leaves time to make the lost copies again."""
        whole = self.cluster.expect_everyone() and self.expect_progress("after two lost disks")
        time.sleep(SECONDS_TO_REPAIR / 2)
        return whole


def third_copy_on_a_controller(setting: Setting) -> None:
    _lose_two_beside_an_absent_worker(Trial(setting, workers=3), 10)


def third_copy_in_a_store(setting: Setting) -> None:
    store = setting.files().location("store")
    _lose_two_beside_an_absent_worker(Trial(setting, workers=3), 5, "--store", store)


def fourth_copy(setting: Setting) -> None:
    _lose_two_beside_an_absent_worker(Trial(setting, workers=4), 5)


def _lose_two_beside_an_absent_worker(trial: Trial, times: int, *job_options: object) -> None:
    """The disks go while it is away, or just as it has returned and takes its copies."""
    cluster, draw = trial.cluster, trial.draw
    turns = list(itertools.product(trial.absences(), [False, True]))
    with trial.under_load(*job_options):
        for absence, returns_first in draw.sample(turns, times):
            away, *others = draw.sample(cluster.workers, len(cluster.workers))
            with absence([away]):
                time.sleep(draw.choice([1, 4, SECONDS_UNTIL_LOST]))
                trial.expect_progress(f"without {away.name}")
                if draw.random() < 0.4:
                    trial.change_leader()
                    trial.expect_progress("under a new leader")
                time.sleep(draw.uniform(0, 3))
                lost = [others[0], others[1] if draw.random() < 0.7 else trial.stand_in()]
                if not returns_first:
                    trial.erase(lost)
            if returns_first:
                time.sleep(draw.uniform(0, 5))
                trial.erase(lost)
            if not trial.recovers():
                break


def reads_beside_a_bad_disk(setting: Setting) -> None:
    """An update that cannot be saved is undone, so no read may have shown it."""
    trial = Trial(setting, workers=3)
    cluster, draw, faults = trial.cluster, trial.draw, trial.faults
    turns = list(itertools.product([faults.full_disk, faults.hung_disk], [False, True]))
    with trial.under_load():
        for fault, new_leader in draw.sample(turns, len(turns)):
            sick, *others = draw.sample(cluster.workers, 3)
            with fault(sick):
                time.sleep(3)
                trial.expect_reads(f"beside the bad disk of {sick.name}")
                if new_leader:
                    trial.change_leader()
                    trial.expect_reads("under a new leader")
                time.sleep(draw.uniform(5, 20))
                trial.erase(others)
            if not trial.recovers():
                break


def three_shared_machines(setting: Setting) -> None:
    """Each runs a controller and a worker, so there is no third disk while one is away."""
    trial = Trial(setting, workers=3, shared_machines=True)
    cluster, draw, claim = trial.cluster, trial.draw, trial.recorder.claim
    machines = [list(pair) for pair in zip(cluster.controllers, cluster.workers)]
    kill, isolation, pause, _, power_loss = trial.absences()
    with trial.under_load():
        for absence in (kill, isolation, pause, power_loss):
            away, *others = draw.sample(machines, 3)
            with absence(away):
                start = now()
                time.sleep(SECONDS_UNTIL_LOST)
                trial.expect_reads("with no third disk")
                details = [job.get("detail", "") for job in cluster.commands.status(30)["jobs"]]
                named = details and all(away[1].name in detail for detail in details)
                claim("reads-go-on", named, f"status names {away[1].name}: {details}")
                waited = not trial.recorder.moved("update", start)
                claim("acknowledged-is-saved", waited, "no update is acknowledged on two disks")
                trial.erase([worker for _, worker in others])
            if not trial.recovers():
                return
        _drain_a_dead_machine(trial, draw.choice(machines))


def _drain_a_dead_machine(trial: Trial, machine: list[Machine]) -> None:
    with trial.faults.kill(machine, trial.draw):
        time.sleep(3 * SECONDS_UNTIL_LOST)
        result = trial.cluster.commands.run("drain", machine[1].name, "--timeout", 60)
        what = f"a dead worker is drained: {result.stderr}"
        trial.recorder.claim("drain", result.returncode == 0, what)
        trial.expect_progress("once the dead worker is drained")
    trial.recovers()

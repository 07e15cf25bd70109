"""Faults aimed at the short phases that random ones miss: loading, output and publishing."""

import contextlib
import itertools
import random
import time

from .. import servers
from ..commands import shell
from ..disks import OwnDisk
from ..faults import Faults, hold
from ..files import Directory
from ..listings import Listings
from ..references.pagerank import Continued, PageRank

ITERATIONS = 3
TRIES = 4
SECONDS_FOR_THE_STALE = 2
# Less than the minute that Hadoop itself takes.
SECONDS_WITH_A_SILENT_DATANODE = 50
# Well over the 20 s after which a job gives up.
SECONDS_WITH_A_REFUSING_STORE = 90
PHASES = ("loading", "output", "publishing")


class Aimed:
    """Runs one job for each fault. A fault that misses its phase is judged too, and tried again."""

    def __init__(self, cluster, files, seed, *job_options, kind=PageRank):
        self.faults = Faults(cluster)
        self._cluster = cluster
        self._files = files
        self._draw = random.Random(seed)
        self._options = job_options
        self._reference = kind(seed, pages=150_000, links=400_000, iterations=ITERATIONS)
        self._reference.write_input(files, "links")
        self._count = 0
        self._output_seconds = 0
        # The second run is warm, and shows how long the output takes.
        for _ in range(2):
            self._try("output", lambda job: None)

    def strike(self, phase, fault, checkpoint_every=1):
        hit = any(self._try(phase, fault, checkpoint_every) for _ in range(TRIES))
        self._cluster.recorder.claim("check", hit, f"{fault.__name__} struck during {phase}")

    def _try(self, phase, fault, checkpoint_every=1):
        cluster, name = self._cluster, f"pagerank-{self._count}"
        self._count += 1
        cluster.expect_everyone()
        job = cluster.batch_job(self._files, name, self._reference)
        if self._draw.random() < 0.5 or self._reference.needs_old_output:
            job.leave_old_output()
        self.listings = Listings(cluster.recorder, self._files, name)
        partitions = self._draw.choice([24, 37, 64])
        job.start(
            *self._options, "--checkpoint-every", checkpoint_every, "--partitions", partitions
        )
        hit = getattr(self, f"_await_{phase}")(job)
        fault(job)
        job.wait()
        job.end()
        self.listings.close()
        if self._count == 2:
            self._output_seconds = job.events.of("pass")[-1]["seconds"]
        return hit

    def _await_loading(self, job):
        def total():
            return sum(map(bytes_read, self._cluster.workers))

        goal = total() + self._draw.uniform(1e6, 12e6)
        return job.wait(lambda: total() > goal) and "loaded" not in job.events.seen

    def _await_output(self, job):
        job.wait(lambda: any(each["round"] == ITERATIONS for each in job.events.of("round")))
        running = job.wait(seconds=self._output_seconds * self._draw.uniform(0.1, 0.8))
        kinds = [event["event"] for event in job.events.copied]
        since_last_round = itertools.takewhile(lambda kind: kind != "round", reversed(kinds))
        if not (hit := running and "pass" not in since_last_round):
            self._output_seconds /= 2
        return hit

    def _await_publishing(self, job):
        return self.listings.changed.wait(60) and "done" not in job.events.seen

    def killed_worker(self, job):
        hold(self.faults.kill([self._any_worker()], self._draw), 0.5)

    def workers_in_turn(self, job):
        """The second dies in the recovery from the first, or in the repeat of the phase."""
        first, second = self._draw.sample(self._cluster.workers, 2)
        with self.faults.kill([first], self._draw, "empty"):
            job.wait(lambda: "recovery" in job.events.seen)
            time.sleep(self._output_seconds * self._draw.random())
            hold(self.faults.kill([second], self._draw), 0.5)

    def stale_worker(self, job):
        self._asleep_to_the_end(job, self._any_worker())

    def killed_leader(self, job):
        hold(self.faults.kill([self._cluster.leader], self._draw), 0.5)

    def stale_leader(self, job):
        self._asleep_to_the_end(job, self._cluster.leader)

    def leader_stale_until_a_later_job(self, job):
        """It wakes while the output is being replaced, or afterwards."""
        with self.faults.pause([self._cluster.leader]):
            self._expect_end(job, self._cluster.leader)
            self.listings.close()
            job.inspect("before it is replaced")
            self.listings = Listings(self._cluster.recorder, self._files, job.name)
            later = job.successor(f"{job.name}-replaced")
            later.start(*self._options, "--partitions", 11)
            later.wait(self.listings.changed.is_set if self._draw.random() < 0.5 else lambda: False)
        later.wait()
        time.sleep(SECONDS_FOR_THE_STALE)
        later.end()

    def everyone_killed(self, job):
        hold(self.faults.kill(self._cluster.machines, self._draw), 0)

    def _asleep_to_the_end(self, job, machine):
        with self.faults.pause([machine]):
            self._expect_end(job, machine)
        time.sleep(SECONDS_FOR_THE_STALE)

    def _expect_end(self, job, asleep):
        what = f"{job.name} ends while {asleep.name} is paused"
        self._cluster.recorder.claim("progress", not job.wait(), what)

    def _any_worker(self):
        return self._draw.choice(self._cluster.workers)


def bytes_read(machine):
    """A process's count takes in those of its children once they have ended."""
    total = 0
    for pid in [machine.process.pid, *machine.children()]:
        with contextlib.suppress(OSError), open(f"/proc/{pid}/io") as counts:
            total += int(counts.readline().split()[1])
    return total


def _strike_all(aimed, phases):
    for phase in phases:
        faults = [aimed.killed_leader, aimed.stale_leader, aimed.everyone_killed]
        if phase != "publishing":
            faults += [aimed.killed_worker, aimed.stale_worker, aimed.workers_in_turn]
        else:
            faults += [aimed.leader_stale_until_a_later_job] * 2
        for fault in faults:
            aimed.strike(phase, fault)


def phases_on_files(setting):
    with setting.cluster(workers=5) as cluster:
        _strike_all(aimed := Aimed(cluster, setting.files(), setting.seed), PHASES)
        # The job starts again from its input, so parts that survivors keep may no longer fit.
        for fault in (aimed.killed_worker, aimed.workers_in_turn, aimed.killed_leader):
            aimed.strike("output", fault, checkpoint_every=0)


def ranks_replaced_in_place(setting):
    """The old ranks cannot be made again, and are the job's input until they are replaced."""
    with setting.cluster(workers=4) as cluster:
        aimed = Aimed(cluster, setting.files(), setting.seed, kind=Continued)
        aimed.strike("output", aimed.killed_worker, checkpoint_every=0)
        aimed.strike("output", aimed.everyone_killed, checkpoint_every=0)
        aimed.strike("publishing", aimed.killed_leader, checkpoint_every=0)
        aimed.strike("publishing", aimed.everyone_killed, checkpoint_every=0)
        aimed.strike("publishing", aimed.stale_leader)


def store_refuses(setting):
    """The output's directory takes no change for longer than is tolerated. Then it is resumed."""
    setting.recorder.add("beyond", scenario="store_refuses")
    disk = OwnDisk(setting.directory / "shared")
    files, failures = Directory(disk.root), []
    try:
        with setting.cluster(workers=3, isolated=True) as cluster:
            aimed = Aimed(cluster, files, setting.seed, kind=Continued)

            def refusal(job):
                cluster.leader.pause()
                shell("chattr", "+i", files.location(job.name))
                cluster.leader.wake()
                job.wait(seconds=SECONDS_WITH_A_REFUSING_STORE)
                shell("chattr", "-i", files.location(job.name))
                cluster.recorder.claim("store-down", job.status() in (0, 1), f"{job.name} ends")
                # If it ended well, the refusal came too late, and its output is judged as any.
                if job.status():
                    failures.append(job.name)
                    job.attach_again()
                    job.wait()
                    cluster.recorder.claim("store-down", job.status() == 0, "resume finishes it")

            for phase in PHASES[1:]:
                aimed.strike(phase, refusal)
            cluster.recorder.claim("check", failures, f"the refusals failed a job: {failures}")
    finally:
        disk.discard()


def phases_on_s3(setting):
    cluster = setting.cluster(workers=5)
    with servers.s3(cluster.commands, setting.directory / "s3", setting.s3) as files, cluster:
        aimed = Aimed(cluster, files, setting.seed, "--checkpoints", files.location("saved"))
        _strike_all(aimed, PHASES[1:])


def phases_on_hdfs(setting):
    with setting.cluster(workers=5, isolated=True) as cluster:
        with servers.Hdfs(cluster, setting.hdfs) as hdfs:
            _strike_all(Aimed(cluster, hdfs.files, setting.seed), PHASES[1:])


def dead_datanodes(setting):
    """A worker's machine falls silent, with its DataNode. The output is read without that."""
    with setting.cluster(workers=5, isolated=True) as cluster:
        with servers.Hdfs(cluster, setting.hdfs) as hdfs:
            saved = hdfs.files.location("saved")
            aimed = Aimed(cluster, hdfs.files, setting.seed, "--checkpoints", saved)
            machines = itertools.cycle(cluster.workers)

            def lose_machine(job, fault):
                hdfs.silence(machine := next(machines))
                with fault([machine]):
                    running = job.wait(seconds=SECONDS_WITH_A_SILENT_DATANODE)
                    what = f"{job.name} does not wait for a silent DataNode"
                    cluster.recorder.claim("silent-datanode", not running, what)
                    hdfs.kill(machine)
                job.wait()
                hdfs.await_gone(machine)
                job.inspect("without a DataNode")
                hdfs.start(machine)

            def paused_machine(job):
                lose_machine(job, aimed.faults.pause)

            def vanished_machine(job):
                lose_machine(job, aimed.faults.power_loss)

            for phase in PHASES[:2]:
                aimed.strike(phase, paused_machine)
                aimed.strike(phase, vanished_machine)


def output_loses_power(setting):
    """The file system of the input, the output and the checkpoints loses power with the cluster."""
    disk = OwnDisk(setting.directory / "shared")
    files = Directory(disk.root, synced=True)
    try:
        with setting.cluster(workers=4, isolated=True) as cluster:
            aimed = Aimed(cluster, files, setting.seed, "--checkpoints", files.location("saved"))

            def blackout(job):
                with aimed.faults.power_loss(cluster.machines, also=disk):
                    # The kernel tells no more of a directory that was unmounted.
                    aimed.listings.abandon()
                    job.inspect_if_published()

            def blackout_after_a_death(job):
                aimed.killed_worker(job)
                job.wait(lambda: "recovery" in job.events.seen)
                blackout(job)

            def blackout_afterwards(job):
                job.wait()
                blackout(job)

            for phase in ("output", "publishing", "publishing"):
                aimed.strike(phase, blackout)
            aimed.strike("output", blackout_after_a_death)
            for _ in range(2):
                aimed.strike("output", blackout_afterwards)
    finally:
        disk.discard()

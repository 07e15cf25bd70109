"""Processes die while a graph is loaded, afterwards, and while it is loaded again."""

import random
import signal
import time
from pathlib import Path

from ..commands import shell
from ..faults import Faults, hold
from ..references.crawl import Crawl, Ranks, TextComponents, TextPaths
from .aimed import bytes_read


def loading_numbers(setting):
    _run(setting, [("dense", False), ("hashed", True)])


def loading_text(setting):
    """The run with numbers has no faults. It gives the bits that those with text must have."""
    _run(setting, [("text", False), ("text", True)], calm=[("dense", True)])


def text_components_and_paths(setting):
    """Both need the dictionary after the recovery: for the source, and for other workers' ids."""
    files = setting.files()
    with setting.cluster(workers=5) as cluster:
        loads = Loads(cluster, files, setting.seed)
        for reference in (TextComponents(setting.seed), TextPaths(setting.seed)):
            reference.write_input(files, reference.name)
            for fault in (None, loads.two_workers, loads.workers_in_turn, loads.worker_then_leader):
                loads.run(reference, fault)


def loading_in_passes(setting):
    """Hashed and shuffled edges that do not fit in the heaps at once. Dense ids give the bits.

    An R-MAT graph has few vertices, so its rounds still fit when a worker is lost.
    """
    _load_into_small_heaps(setting, "rmat", "80M", least_reads=1.8)


def loading_into_full_heaps(setting):
    """The same with a web graph, whose many vertices leave little room for a lost worker's share.

    Whether it needs several passes depends on the number of partitions.
    """
    _load_into_small_heaps(setting, "web", "70M", least_reads=0.9)


def _load_into_small_heaps(setting, shape, edges, least_reads):
    cluster, files = setting.cluster(workers=5), setting.files()
    cluster.environment["TESSERA_HEAP"] = "384m"
    words = ("generate", "graph", "--shape", shape, "--links", edges, "--seed", setting.seed)
    words += ("--ids", "hashed", "--shuffle", "--compression", "zstd")
    shell(*cluster.commands.line(*words, "--output", files.location("hashed")), capture_output=True)
    size = sum(path.stat().st_size for path in Path(files.location("hashed")).iterdir())
    generated = f"generated:{shape}?links={edges}&seed={setting.seed}"
    dense = Ranks("dense", generated, "--memory", "512m")
    hashed = Ranks("hashed", files.location("hashed"))
    with cluster:
        loads = Loads(cluster, files, setting.seed, partitions=[20, 23])
        loads.run(dense)
        before = sum(map(bytes_read, cluster.workers))
        loads.run(hashed)
        times = (sum(map(bytes_read, cluster.workers)) - before) / size
        cluster.recorder.claim("check", times > least_reads, f"the input was read {times:.1f} times")
        for fault, during in (
            (loads.one_executor, True),
            (loads.one_worker, False),
            (loads.worker_then_leader, False),
        ):
            loads.run(hashed, fault, during)


def _run(setting, inputs, calm=()):
    crawl, files = Crawl(setting.seed), setting.files()
    with setting.cluster(workers=5) as cluster:
        loads = Loads(cluster, files, setting.seed)
        for spelling in calm:
            loads.run(crawl.written(files, *spelling))
        for spelling in inputs:
            reference = crawl.written(files, *spelling)
            loads.run(reference)
            for fault in loads.draw.sample(loads.faults, 5):
                loads.run(reference, fault, during=True)
            for fault in loads.draw.sample(loads.faults, 3):
                loads.run(reference, fault, during=False)
        cluster.recorder.claim("check", loads.hits >= 3, f"{loads.hits} faults struck a load")


class Loads:
    def __init__(self, cluster, files, seed, partitions=(3, 5, 10, 23)):
        self.draw = random.Random(seed)
        self.hits = 0
        self.faults = [self.one_worker, self.two_workers, self.workers_in_turn, self.one_executor]
        self.faults += [self.paused_worker, self.leader, self.driver, self.worker_then_leader]
        self._cluster = cluster
        self._files = files
        self._inject = Faults(cluster)
        self._partitions = partitions
        self._count = 0
        self._load_seconds = 0
        self._notes = {}

    def run(self, reference, fault=None, during=False):
        cluster, draw = self._cluster, self.draw
        cluster.expect_everyone()
        self._count += 1
        name = f"{reference.name}-{self._count}-{fault.__name__ if fault else 'calm'}"
        job = cluster.batch_job(self._files, name, reference)
        job.start("--checkpoint-every", 2, "--partitions", draw.choice(self._partitions))
        if fault and during:
            job.wait(lambda: self._is_reading(reference))
            job.wait(seconds=self._load_seconds * draw.uniform(0, 0.6))
            self.hits += "loaded" not in job.events.seen
        elif fault:
            rounds = draw.randrange(Crawl.ITERATIONS + 1)
            job.wait(lambda: job.events.of("loaded") and len(job.events.of("round")) >= rounds)
        if fault:
            fault(job)
        job.wait()
        job.end()
        if isinstance(reference, Crawl):
            self._judge(job, reference)
        if not fault and job.events.of("loaded"):
            self._load_seconds = job.events.of("loaded")[0]["seconds"]
        return job

    def _judge(self, job, reference):
        claim, counts = self._cluster.recorder.claim, reference.counts()
        told = [{key: event.get(key) for key in counts} for event in job.events.of("loaded")]
        right = told and all(each == counts for each in told)
        claim("bad-records", right, f"{job.name} reports {counts}: {told}")
        messages = {event["message"] for event in job.events.of("note")}
        notes = {each for each in messages if "part-" in each and not each.startswith("Loading ")}
        first = self._notes.setdefault(reference.name, notes)
        claim("bad-records", len(notes) == 20 and notes == first, f"{job.name} shows {notes}")

    def _is_reading(self, reference):
        time.sleep(0.01)
        directory = self._files.location(reference.name)
        return any(worker.has_open(directory) for worker in self._cluster.workers)

    def _workers(self, count):
        return self.draw.sample(self._cluster.workers, count)

    def _await_reload(self, job):
        job.wait(lambda: "fault" in job.events.seen, seconds=10)
        job.wait(seconds=self._load_seconds * self.draw.uniform(0, 0.5))

    def one_worker(self, job):
        with self._inject.kill(self._workers(1), self.draw, "empty"):
            job.wait()

    def two_workers(self, job):
        hold(self._inject.kill(self._workers(2), self.draw, "empty"), 0.5)

    def workers_in_turn(self, job):
        first, second = self._workers(2)
        with self._inject.kill([first], self.draw):
            self._await_reload(job)
            hold(self._inject.kill([second], self.draw), 0)

    def worker_then_leader(self, job):
        with self._inject.kill(self._workers(1), self.draw):
            self._await_reload(job)
            self.leader(job)

    def one_executor(self, job):
        hold(self._inject.signal_role(self._workers(1)[0], "executor", signal.SIGKILL), 0)

    def driver(self, job):
        hold(self._inject.signal_role(self._cluster.leader, "driver", signal.SIGKILL), 0)

    def paused_worker(self, job):
        """It wakes while the others read its files again."""
        with self._inject.pause(self._workers(1)):
            self._await_reload(job)

    def leader(self, job):
        hold(self._inject.kill([self._cluster.leader], self.draw), 0.5)

"""Input tables are too large for the heap, and the local files that hold them fail."""

import contextlib
import random
import time

from ..commands import shell
from ..faults import Faults
from ..large_input import Large
from ..record import wait_until
from ..references.crawl import Crawl

SECONDS_TO_REMOVE = 30


def _large(edges, seed):
    return Large("large", f"generated:rmat?links={edges}&seed={seed}")


class _Named(Large):
    """A crawl with URLs. The verdict compares them too, with those of the run without a fault."""

    code = "named"

    def lines_of(self, name, content):
        return content.decode().splitlines()

    def differences(self, lines):
        return super().differences([line.split()[1] for line in lines])


def _named(cluster, files, seed):
    location = files.location("named")
    shape = "--shape", "crawl", "--links", "40M", "--ids", "urls", "--rows", "--seed", seed
    words = "generate", "graph", *shape, "--compression", "zstd", "--output", location
    shell(*cluster.commands.line(*words), capture_output=True)
    return _Named("named", location, "--ids", "text", "--rows", iterations=20)


def _run(cluster, files, name, reference, during=lambda job: None):
    cluster.expect_everyone()
    job = cluster.batch_job(files, name, reference)
    job.start("--checkpoint-every", 2, "--partitions", 9)
    during(job)
    job.wait()
    job.end()
    _expect_no_files(cluster, f"{name} ended")
    return job


def _expect_no_files(cluster, when):
    def left():
        return [worker.name for worker in cluster.workers if worker.temporary_files()]

    wait_until(lambda: not left(), SECONDS_TO_REMOVE)
    cluster.recorder.claim("input-files-removed", not left(), f"after {when}, left on {left()}")


def damaged_input_files(setting):
    """Edges are damaged while loading and between rounds, and so are names."""
    cluster, files, draw = setting.cluster(workers=3), setting.files(), random.Random(setting.seed)
    cluster.environment["TESSERA_HEAP"] = "96m"
    faults, noticed = Faults(cluster), 0
    large = _large("72M", setting.seed)
    named = _named(cluster, files, setting.seed)
    # It fits the heaps, and so may have no file to damage. But its ranks are known.
    small = Crawl(setting.seed).written(files, "text", shuffled=True)

    def damage(job, rounds):
        worker = draw.choice(cluster.workers)
        if rounds:
            job.wait(lambda: len(job.events.of("round")) >= rounds)
        else:
            job.wait(worker.temporary_files)
            job.wait(lambda: "loaded" in job.events.seen, seconds=draw.uniform(0, 3))
        damaged = faults.damage_input(worker, draw)
        if rounds in (1, 3) and not job.name.startswith(small.name):
            cluster.recorder.claim("check", damaged, f"{job.name} has files in its rounds")

    with cluster:
        for reference in (large, named, small):
            _run(cluster, files, f"{reference.name}-calm", reference)
            for number, rounds in enumerate((0, 0, 1, 3, 6)):
                name = f"{reference.name}-{number}"
                job = _run(cluster, files, name, reference, lambda job: damage(job, rounds))
                noticed += reference is not small and "fault" in job.events.seen
        cluster.recorder.claim("check", noticed >= 3, f"{noticed} jobs met the damage")

        def cancel(job):
            job.wait(lambda: "round" in job.events.seen)
            job.cancel()

        _run(cluster, files, "cancelled", large, cancel)


def full_disks_under_input(setting):
    """One disk is full before or during loading. Then all are, and the job must say so."""
    cluster, files = setting.cluster(workers=5, isolated=True), setting.files()
    cluster.environment["TESSERA_HEAP"] = "96m"
    faults, draw = Faults(cluster), random.Random(setting.seed)
    reference = _large("24M", setting.seed)

    def fill_one(job, loading):
        worker = draw.choice(cluster.workers)
        if loading:
            job.wait(worker.temporary_files)
            time.sleep(draw.uniform(0, 1))
        with faults.full_disk(worker):
            job.wait()
        what = f"{job.name} ends while the disk of {worker.name} is full"
        cluster.recorder.claim("full-disk", job.status() == 0, what)

    with cluster:
        _run(cluster, files, "calm", reference)
        for number, loading in enumerate((False, True, True)):
            _run(cluster, files, f"one-{number}", reference, lambda job: fill_one(job, loading))
        with contextlib.ExitStack() as stack:
            for worker in cluster.workers:
                stack.enter_context(faults.full_disk(worker))
            words = (*reference.words(None), "--output", files.location("all"), "--name", "all")
            process = cluster.commands.start(log := cluster.logs / "all.log", "run", *words)
            wait_until(lambda: process.poll() is not None, 180)
            said = log.read_text().replace(str(setting.directory), "")
            told = process.poll() == 1 and ("full" in said or "space" in said)
            cluster.recorder.claim("full-disk", told, f"with every disk full: {said[-300:]}")
            process.kill()
        _expect_no_files(cluster, "a job failed")
        cluster.commands.run("cancel", "all")
        _run(cluster, files, "afterwards", reference)

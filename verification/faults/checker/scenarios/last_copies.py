"""Once saved data has been moved or redirected, two further disks are lost, and often the power.

A drain or a spare holder that left one copy too few goes unnoticed until then.
"""

import os
import random
import time

from ..commands import shell
from ..counters import Counters
from ..faults import Faults, hold
from ..record import wait_until
from ..references.pagerank import Generated
from .saved_data import SECONDS_TO_REPAIR

ROUNDS = 150


def _drain(cluster, worker):
    result = cluster.commands.run("drain", worker.name, "--timeout", 90)
    what = f"{worker.name} is drained: {result.stderr}"
    cluster.recorder.claim("drain", result.returncode == 0, what)


def _blackout(cluster, faults, erased):
    with faults.power_loss(cluster.machines):
        for machine in erased:
            faults.damage(machine, "empty")
    cluster.expect_everyone()


def _calm_run(cluster, files, reference):
    """It gives the bits that later runs must have."""
    job = cluster.batch_job(files, "calm", reference)
    job.start()
    job.wait()
    job.end()


def drains_outlast_leaders(setting):
    with setting.cluster(workers=6, isolated=True) as cluster:
        cluster.expect_everyone()
        draw, faults = random.Random(setting.seed), Faults(cluster)
        counters = Counters(cluster.commands, cluster.recorder)
        changes = {
            "the leader's disk was erased": lambda: faults.kill([cluster.leader], draw, "empty"),
            "the leader was paused": lambda: faults.pause([cluster.leader]),
            "all controllers lost power": lambda: faults.power_loss(cluster.controllers),
        }
        for change, fault in changes.items():
            drained, *lost = draw.sample(cluster.workers, 3)
            _drain(cluster, drained)
            hold(fault(), 5)
            cluster.expect_everyone()
            counters.expect_working("drain", f"after {change}")
            workers = cluster.commands.status(30)["workers"]
            entry = next(worker for worker in workers if worker["id"] == drained.name)
            idle = entry["partitions"] == 0 and "drained" in entry["excluded"]
            cluster.recorder.claim("drain", idle, f"after {change}, it is still drained: {entry}")
            with faults.kill([drained, *lost], draw, "empty"):
                counters.expect_working("drain", "without the drained worker and two others")
            cluster.expect_everyone()


def failed_jobs_keep_two_spares(setting):
    """A service with whole copies, and PageRank with stripes, which fails on a changed input."""
    with setting.cluster(workers=7, isolated=True) as cluster:
        cluster.expect_everyone()
        draw, faults, commands = random.Random(setting.seed), Faults(cluster), cluster.commands
        claim, files = cluster.recorder.claim, setting.files()
        links, flag = files.location("links"), setting.directory / "flag"
        words = ("generate", "graph", "--shape", "web", "--links", "14M", "--seed", setting.seed)
        shell(*commands.line(*words, "--output", links), capture_output=True)
        reference = Generated("web", "14M", ROUNDS, damping=0.999)
        reference.options[1] = links
        _calm_run(cluster, files, reference)

        code = ("--jar", commands.own_jar(setting.directory), "FragileCounters", "--flag", flag)
        counters = Counters(commands, cluster.recorder, code)
        job = cluster.batch_job(files, "pagerank", reference)
        job.start("--checkpoint-every", 3)
        job.wait(lambda: job.events.of("checkpoint"))
        flag.touch()
        _shift_times(links, 1)
        hold(faults.kill([draw.choice(cluster.workers)], draw), 0)
        for name in ("counters", "pagerank"):
            failed = wait_until(lambda: commands.job(name).get("state") == "failed", 60, 0.5)
            claim("check", failed, f"{name} has failed")
        saved = commands.job("pagerank").get("saved_round")

        for blackout in (False, True, True):
            cluster.expect_everyone()
            drained, *lost = draw.sample(cluster.workers, 3)
            _drain(cluster, drained)
            if blackout:
                _blackout(cluster, faults, [drained, *lost])
            else:
                hold(faults.kill([drained, *lost], draw, "empty"), 0)
                cluster.expect_everyone()
            time.sleep(SECONDS_TO_REPAIR)

        flag.unlink()
        _shift_times(links, -1)
        commands.run("resume", "counters", "--detach")
        counters.expect_working("drain", "after three drains, each with two more disks lost")
        events = setting.directory / "resumed.events"
        status = commands.run("resume", "pagerank", "--events", events).returncode
        kept = saved and "checkpoint_lost" not in events.read_text()
        claim("saved-means-saved", status == 0 and kept, f"PageRank goes on from round {saved}")
        job.inspect("when _SUCCESS appeared")
        claim("exactly-once", "_SUCCESS" in files.names("pagerank"), "PageRank has an output")


def _shift_times(directory, seconds):
    for entry in os.scandir(directory):
        nanos = entry.stat().st_mtime_ns + seconds * 10**9
        os.utime(entry, ns=(nanos, nanos))


def spare_holders(setting):
    """Nothing runs between the end of the disk's fault and the loss of power."""
    with setting.cluster(workers=7, isolated=True) as cluster:
        cluster.expect_everyone()
        draw, faults, claim = random.Random(setting.seed), Faults(cluster), cluster.recorder.claim
        reference = Generated("web", "14M", ROUNDS, damping=0.999)
        _calm_run(cluster, setting.files(), reference)
        counters = Counters(cluster.commands, cluster.recorder)
        for number, fault in enumerate([faults.full_disk, faults.hung_disk] * 2):
            job = cluster.batch_job(setting.files(), f"pagerank-{number}", reference)
            job.start("--checkpoint-every", 3)
            job.wait(lambda: job.events.of("checkpoint"))
            sick, *lost = draw.sample(cluster.workers, 3)
            with fault(sick):
                seen = len(job.events.copied)
                # The first checkpoint may have been written before the fault. Later ones avoid
                # the disk from the start, so the second is the most likely to have been redirected.
                running = job.wait(lambda: len(job.events.of("checkpoint", seen)) >= 2, seconds=60)
                saved = job.events.of("checkpoint", seen)
                held = len(saved) >= 2 and all(each["survives_lost_disks"] == 2 for each in saved)
                claim("full-disk", running and held, f"checkpoints go on in full: {saved}")
                if number >= 2:
                    counters.add()
                for machine in cluster.machines:
                    machine.pause()
            _blackout(cluster, faults, lost)
            counters.expect_working("saved-means-saved", "after two lost disks and a power loss")
            job.wait()
            job.end()
            claim("saved-means-saved", "checkpoint_lost" not in job.events.seen, "none is lost")


def full_and_hung_disks(setting):
    """Five of seven disks still take writes, so striped checkpoints must go on."""
    with setting.cluster(workers=7, isolated=True) as cluster:
        cluster.expect_everyone()
        draw, faults = random.Random(setting.seed), Faults(cluster)
        reference = Generated("web", "14M", 100_000, damping=0.999)
        for number in range(4):
            full, hung = draw.sample(cluster.workers, 2)
            job = cluster.batch_job(setting.files(), f"pagerank-{number}", reference)
            with faults.full_disk(full):
                job.start("--checkpoint-every", 3)
                job.wait(lambda: job.events.of("checkpoint"))
                with faults.hung_disk(hung):
                    seen = len(job.events.copied)
                    job.wait(lambda: len(job.events.of("checkpoint", seen)) >= 3, seconds=30)
                    saved = len(job.events.of("checkpoint", seen))
                    what = f"with {full.name} full and {hung.name} hung, {saved} checkpoints"
                    status = cluster.commands.job(job.name).get("detail")
                    cluster.recorder.claim("full-disk", saved >= 3, f"{what} in 30 s: {status}")
            job.cancel()
            job.finish()

"""Saved data while its job has stopped, and while one disk takes no writes."""

import random
import time

from ..counters import Counters
from ..faults import Faults, hold
from ..record import wait_until
from ..references.pagerank import Generated

# The documents allow 10 s before a repair begins, and 10 s for copies to go elsewhere.
SECONDS_TO_REPAIR = 20
SECONDS_TO_GO_ON = 10


def _drain(cluster, worker):
    status = cluster.commands.run("drain", worker.name, "--timeout", 60).returncode
    cluster.recorder.claim("drain", status == 0, f"{worker.name} is drained")


def failed_job_loses_every_disk(setting):
    with setting.cluster(workers=5) as cluster:
        cluster.expect_everyone()
        draw, faults, commands = random.Random(setting.seed), Faults(cluster), cluster.commands
        flag = setting.directory / "flag"
        code = ("--jar", commands.own_jar(setting.directory), "FragileCounters", "--flag", flag)
        counters = Counters(commands, cluster.recorder, code)
        flag.touch()
        hold(faults.kill([draw.choice(cluster.workers)], draw), 0)
        failed = wait_until(lambda: commands.job("counters").get("state") == "failed", 60)
        cluster.recorder.claim("check", failed, "the job has failed")
        for worker in cluster.workers:
            cluster.expect_everyone()
            _drain(cluster, worker)
            hold(faults.kill([worker], draw, "empty"), 0)
        for worker in cluster.workers:
            cluster.expect_everyone()
            hold(faults.kill([worker], draw, "empty"), 0)
            time.sleep(SECONDS_TO_REPAIR)
        flag.unlink()
        commands.run("resume", "counters", "--detach")
        counters.expect_working("drain", "once every disk was erased under the failed job")


def one_full_disk(setting):
    with setting.cluster(workers=6, isolated=True) as cluster:
        cluster.expect_everyone()
        draw, faults, commands = random.Random(setting.seed), Faults(cluster), cluster.commands
        counters, claim = Counters(commands, cluster.recorder), cluster.recorder.claim

        def expect_saving(name, when):
            saved = commands.update(99, 1, name, SECONDS_TO_GO_ON) == 0
            claim("full-disk", saved, f"{when}, an update is saved in {SECONDS_TO_GO_ON} s")
            counters.expect_working("full-disk", when)

        full, *lost = draw.sample(cluster.workers, 3)
        with faults.full_disk(full):
            time.sleep(1)
            expect_saving("worker", "with one worker's disk full")
            _drain(cluster, full)
            with faults.kill([full, *lost], draw, "empty"):
                counters.expect_working("full-disk", "without that worker and two others")
        for turn in range(4):
            cluster.expect_everyone()
            leader = cluster.leader
            with faults.full_disk(leader):
                # Its log has room set aside, which it uses up first.
                for number in range(200):
                    if any(each["problem"] for each in commands.status()["controllers"]):
                        break
                    commands.run("run", *_large_job(setting, cluster, f"{turn}-{number}"))
                expect_saving(f"leader-{turn}", "with the leader's disk full")
                said = {each["id"]: each["problem"] for each in commands.status()["controllers"]}
                claim("full-disk", "space" in said.get(leader.name, ""), f"status says why: {said}")


def _large_job(setting, cluster, name):
    """Its options go into the record."""
    output = setting.files().location(f"unused-{name}")
    ledger = ("ledger", "--rounds", 1, "--senders", 1, "--updates", 1, "--keys", "0" * 100_000 + "1")
    return (*ledger, "--output", output, "--detach")


def one_hung_disk(setting):
    with setting.cluster(workers=7, isolated=True) as cluster:
        cluster.expect_everyone()
        draw, faults, claim = random.Random(setting.seed), Faults(cluster), cluster.recorder.claim
        reference = Generated("web", "14M", 400, damping=0.999)
        job = cluster.batch_job(setting.files(), "pagerank", reference)
        job.start("--checkpoint-every", 3)
        job.wait(lambda: job.events.of("checkpoint"))
        hung, *lost = draw.sample(cluster.workers, 3)
        with faults.hung_disk(hung):
            seen = len(job.events.copied)
            job.wait(lambda: len(job.events.of("checkpoint", seen)) >= 4, seconds=SECONDS_TO_GO_ON)
            saved = job.events.of("checkpoint", seen)
            claim("saved-means-saved", len(saved) >= 4, f"a hung disk stops no checkpoint: {saved}")
            # Nothing more is saved, so the checkpoint to restore is one that went round that disk.
            for controller in cluster.controllers:
                controller.pause()
        with faults.power_loss(cluster.machines):
            for machine in lost:
                faults.damage(machine, "empty", draw)
        job.finish()
        kept = "recovery" in job.events.seen and "checkpoint_lost" not in job.events.seen
        claim("saved-means-saved", kept, "it survives two lost disks and a power loss")

"""Checkpoints large enough to be striped, which those of the usual load are not, lose two disks."""

import random

from ..episodes import DAMAGES
from ..faults import Faults, hold
from ..references.pagerank import Generated
from ..references.reference import Values

SMALLEST_STRIPED = 512 * 1024
ROUNDS = 60
SECONDS_TO_REPAIR = 20


class Waiting(Values):
    """jobs/Waiting.java."""

    code = "--jar"

    def __init__(self, jar, until):
        self.options = [jar, "Waiting", "--until", until]
        self.values = {str(key): 6 * key * key * 1_000_003 for key in range(600_000)}


def large_checkpoint_files(setting):
    _lose_pairs(setting, count=7, size=1, jobs=3)


def large_checkpoint_files_on_racks(setting):
    _lose_pairs(setting, count=5, size=2, jobs=2)


def restored_checkpoint_is_repaired(setting):
    """No later checkpoint is taken, so only repair can carry this one through the next loss."""
    with setting.cluster(7) as cluster:
        draw, faults = random.Random(setting.seed), Faults(cluster)
        until = setting.directory / "until"
        reference = Waiting(cluster.commands.own_jar(setting.directory), until)
        cluster.expect_everyone()
        job = cluster.batch_job(setting.files(), "waiting", reference)
        job.start("--checkpoint-every", 2)
        _await_striped_checkpoint(cluster, job)
        workers = draw.sample(cluster.workers, 7)
        for first in (0, 2, 4, 5):
            seen = len(job.events.copied)
            hold(faults.kill(workers[first : first + 2], draw, "empty"), 0)
            cluster.expect_everyone()
            job.wait(seconds=SECONDS_TO_REPAIR)
            kept = not job.events.of("checkpoint_lost", seen)
            cluster.recorder.claim("saved-means-saved", kept, "the restored checkpoint is kept")
        # Whoever runs the job now, it must read the checkpoint once more.
        hold(faults.kill(cluster.workers, draw), 0)
        until.touch()
        job.wait()
        job.end()
        kept = "checkpoint_lost" not in job.events.seen
        cluster.recorder.claim("saved-means-saved", kept, "it outlasts every one of its first disks")


def _lose_pairs(setting, count, size, jobs):
    """Loses two of that many racks of that size, again and again. A rack of one has no label."""
    rack_size = size if size > 1 else 0
    with setting.cluster(count * size, isolated=True, rack_size=rack_size) as cluster:
        draw, faults = random.Random(setting.seed), Faults(cluster)
        racks = [cluster.workers[i * size : (i + 1) * size] for i in range(count)]
        # So little damping that a stale rank still shows in the last round.
        reference = Generated("web", f"{2 * count * size}M", ROUNDS, damping=0.99)

        def start(name):
            cluster.expect_everyone()
            files = setting.files()
            job = cluster.batch_job(files, name, reference)
            job.start("--checkpoint-every", 3)
            return job

        def lose_two(lost, blackout):
            damage = draw.choice([each for each in DAMAGES if each != "old"])
            if not blackout:
                return hold(faults.kill(lost, draw, damage), draw.uniform(0, 1))
            with faults.power_loss(cluster.machines):
                for machine in lost:
                    faults.damage(machine, damage, draw)

        calm = start("calm")
        calm.wait()
        calm.end()
        last, before = (event["passed-on"] for event in calm.events.of("round")[:-3:-1])
        cluster.recorder.claim("check", last != before, "ranks still move in the last round")
        for number in range(jobs):
            job = start(f"pagerank-{number}")
            for blackout in draw.sample([True, False], 2):
                _await_striped_checkpoint(cluster, job)
                first = draw.randrange(count)
                second = (first + draw.choice([1, 1, 2])) % count
                lose_two(racks[first] + racks[second], blackout)
                seen = len(job.events.copied)
                job.wait(lambda: job.events.of("recovery", seen))
            job.wait()
            job.end()
            kept = "recovery" in job.events.seen and "checkpoint_lost" not in job.events.seen
            cluster.recorder.claim("saved-means-saved", kept, f"{job.name} keeps its checkpoints")


def _await_striped_checkpoint(cluster, job):
    """A new one: with racks, only then must its holders be as far apart as they can."""
    seen = len(job.events.copied)

    def saved():
        return [
            event
            for event in job.events.of("checkpoint", seen)
            if event["survives_lost_disks"] == 2
            and event["bytes"] > SMALLEST_STRIPED * len(cluster.workers)
        ]

    cluster.recorder.claim("check", job.wait(saved), f"{job.name} runs, with large checkpoint files saved")

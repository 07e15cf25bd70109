"""Jobs from a jar of our own: one that uses the whole model, and one with bugs."""

import contextlib
import itertools
import json
import random
import re
import threading
from collections import Counter

from ..episodes import Episodes
from ..faults import Faults, hold
from ..record import in_background, wait_until
from ..references.medley import Medley


@contextlib.contextmanager
def medleys(cluster, setting):
    """Runs that job back to back. Gives a function that waits for the middle of one."""
    reference, over = Medley(cluster.commands.own_jar(setting.directory)), threading.Event()
    draw, jobs = random.Random(setting.seed), []

    def run():
        for number in itertools.count():
            job = cluster.batch_job(setting.files(), f"medley-{number}", reference)
            jobs.append(job)
            interval, partitions = draw.choice([1, 2, 5]), draw.choice([7, 12, 25])
            job.start("--checkpoint-every", interval, "--partitions", partitions)
            if job.finish() is None or over.is_set():
                return

    def await_mid_course():
        def since(job, seen):
            kinds = [event["event"] for event in job.events.copied[seen:]]
            return "checkpoint" in kinds and kinds[-1] == "round"

        seen = {job: len(job.events.copied) for job in jobs}
        moved = wait_until(lambda: jobs and since(jobs[-1], seen.get(jobs[-1], 0)), 60, 0.01)
        cluster.recorder.claim("progress", moved, "the job saves, and goes on")
        return moved

    thread = in_background(cluster.recorder, run)
    try:
        yield await_mid_course
    finally:
        over.set()
    thread.join()
    for job in jobs:
        job.inspect("at the end")


def whole_model(setting):
    with setting.cluster(workers=6, isolated=True) as cluster:
        episodes, draw = Episodes(cluster, setting.seed), random.Random(setting.seed)

        def drained():
            worker = draw.choice(cluster.workers)
            status = cluster.commands.run("drain", worker.name, "--timeout", 60).returncode
            cluster.recorder.claim("drain", status == 0, f"{worker.name} is drained")
            hold(episodes.faults.kill([worker], draw, "empty"), 0)

        def lost_leader():
            """The jar must be with others than the controller that took it."""
            hold(episodes.faults.kill([cluster.leader], draw, "empty"), 0)

        def lost_workers():
            hold(episodes.faults.kill(draw.sample(cluster.workers, 2), draw, "empty"), 0)

        steps = [drained, lost_leader, lost_workers] * 2 + [episodes.blackout, episodes.storm]
        cluster.expect_everyone()
        with medleys(cluster, setting) as await_mid_course:
            for step in draw.sample(steps, len(steps)):
                if not await_mid_course():
                    break
                step()
                cluster.expect_everyone()


def buggy_jobs(setting):
    """One job meets each of its bugs in turn, and is resumed when the cause has been removed."""
    with setting.cluster(workers=3) as cluster:
        cluster.expect_everyone()
        claim, files = cluster.recorder.claim, setting.files()
        (flags := setting.directory / "flags").mkdir()

        def expect_failure(flag, words, *patterns):
            (flags / flag).touch()
            result = cluster.commands.run(*words)
            (flags / flag).unlink()
            told = all(re.search(pattern, result.stderr) for pattern in patterns)
            what = f"{flag} fails the job, with {patterns}: {result.stderr[-4000:]}"
            claim("bug", result.returncode == 1 and told, what)
            saved = cluster.commands.job("fragile").get("saved_round", 0)
            claim("bug", saved and "_SUCCESS" not in files.names("sums"), "it keeps its checkpoint")
            return saved

        run = ["run", "--jar", cluster.commands.own_jar(setting.directory), "Fragile"]
        run += ["--name", "fragile", "--flags", flags, "--output", files.location("sums")]
        run += ["--checkpoint-every", 10]
        resume = ["resume", "fragile"]
        told = ("a planted bug", "round 150", r"partition \d", "Fragile.java")
        saved = expect_failure("throw", run, *told)
        hold(Faults(cluster).kill(cluster.machines, random.Random(setting.seed)), 0)
        cluster.expect_everyone()
        expect_failure("diverge", resume, "not deterministic")
        expect_failure("overflow", resume, "(?i)overflow|bound")
        expect_failure("hoard", resume, "(?i)memory|heap", "round 190")
        # It would record a process that had ended.
        cluster.expect_everyone()

        events = setting.directory / "events"
        result = cluster.commands.run(*resume, "--events", events)
        parts = [name for name in files.names("sums") if name.startswith("part")]
        lines = [
            line for name in parts for line in files.read(f"sums/{name}").decode().splitlines()
        ]
        right = sorted(lines) == [f"{key} {sum(range(201))}" for key in range(10)]
        claim("bug", result.returncode == 0 and right, f"resumed, it ends right: {lines}")
        told = map(json.loads, events.read_text().splitlines())
        times = Counter(event["round"] for event in told if event["event"] == "round")
        claim("bug", all(times[number + 1] == 1 for number in range(saved)), "from its checkpoint")

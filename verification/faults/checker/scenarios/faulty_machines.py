"""A bad machine stops no job, and a healthy one is never left out."""

import json
import random
import signal

from ..counters import Counters
from ..faults import Faults
from ..references.ledger import Ledger
from ..references.pagerank import Generated


def failing_executors(setting):
    """On one machine, executors always abort, are always killed, or hang as they start."""
    with setting.cluster(workers=6) as cluster:
        cluster.expect_everyone()
        draw, faults, files = random.Random(setting.seed), Faults(cluster), setting.files()
        counters = Counters(cluster.commands, cluster.recorder)
        reference = Ledger(150, 6, 40, 300)
        for number in (signal.SIGABRT, signal.SIGKILL, signal.SIGSTOP):
            cluster.expect_everyone()
            worker = draw.choice(cluster.workers)
            running, later = (
                cluster.batch_job(files, f"{when}-{number.name}", reference)
                for when in ("running", "later")
            )
            running.start("--checkpoint-every", 5)
            running.wait(lambda: running.events.of("checkpoint"))
            with faults.failing_executors(worker, number):
                later.start("--checkpoint-every", 5)
                later.wait(lambda: later.events.of("round"))
                status = cluster.commands.job(later.name)
                for job in (running, later):
                    job.wait()
                    job.end()
                when = f"with {number.name} for every executor of {worker.name}"
                counters.expect_working("faulty-machine", when)
            told = json.dumps([status, later.events.of("note")])
            named = [each.name for each in cluster.workers if each.name in told]
            held = worker.name in named and f"{worker.name} is left out" in told
            cluster.recorder.claim("faulty-machine", held, f"{when}, it is named: {told}")


def healthy_machines(setting):
    """Six jobs start together on cold workers, twice, and there is no fault."""
    with setting.cluster(workers=6) as cluster:
        cluster.expect_everyone()
        references = [Ledger(150, 6, 40, 300), Generated("web", "5M", 30)] * 3
        for turn in range(2):
            jobs = [
                cluster.batch_job(setting.files(), f"job-{turn}-{number}", reference)
                for number, reference in enumerate(references)
            ]
            for job in jobs:
                job.start("--checkpoint-every", 5)
            for job in jobs:
                job.wait()
                job.end()
                blame = job.events.of("slow_machine") + job.events.of("fault")
                blame += [note for note in job.events.of("note") if "left out" in note["message"]]
                cluster.recorder.claim("nobody-evicted", not blame, f"{job.name}: {blame[:2]}")

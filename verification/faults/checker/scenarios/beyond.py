"""Faults beyond those tolerated, where Tessera must wait, stop or recompute, and say so."""

import functools
import re
import time

from .. import ports
from ..counters import Counters
from ..record import now, wait_until
from ..references.ledger import Ledger
from ..references.pagerank import PageRank

# The documented minute, and the time that it takes to notice a silence.
SECONDS_UNTIL_GIVEN_UP = 60 + 5


def _beyond_tolerance(scenario, controllers=5):
    """Gives it a cluster of four workers, and tells the verdict that jobs may fail there."""

    @functools.wraps(scenario)
    def run(setting):
        setting.recorder.add("beyond", scenario=scenario.__name__)
        with setting.cluster(workers=4, controllers=controllers) as cluster:
            cluster.expect_everyone()
            scenario(cluster, setting.files())

    return run


_on_three_controllers = functools.partial(_beyond_tolerance, controllers=3)


def _restart(machines, change=lambda disk: None):
    for machine in machines:
        machine.process.kill()
    for machine in machines:
        machine.kill()
        change(machine.disk)
    for machine in machines:
        machine.start()


def _started_job(cluster, files, reference, event):
    job = cluster.batch_job(files, "batch", reference)
    job.start("--checkpoint-every", 2)
    deadline = now() + 120
    running = job.follow(lambda: event in job.events.seen or now() > deadline)
    cluster.recorder.claim("check", running, "the job still runs when the fault strikes")
    return job


@_beyond_tolerance
def no_good_copy(cluster, files):
    counters = Counters(cluster.commands, cluster.recorder)
    job = _started_job(cluster, files, Ledger(60, 6, 200, 300), "checkpoint")
    _restart(cluster.workers, lambda disk: (disk.keep_copy(), disk.make_rotten()))
    counters.expect_nothing_wrong("no-good-copy", "with every copy corrupt")
    recomputed = job.finish() == 0 and "checkpoint_lost" in job.events.seen
    cluster.recorder.claim("no-good-copy", recomputed, "the ledger says so, and recomputes")
    failed = wait_until(lambda: cluster.commands.job("counters").get("state") == "failed", 60)
    said = cluster.commands.job("counters")
    cluster.recorder.claim("no-good-copy", failed, f"the counters fail: {said}")
    _restart(cluster.workers, lambda disk: disk.make_old())
    cluster.expect_everyone()
    cluster.commands.run("resume", "counters", "--detach")
    counters.expect_right("no-good-copy", "with the copies put back and the job resumed")


@_beyond_tolerance
def absent_holders(cluster, files):
    counters = Counters(cluster.commands, cluster.recorder)
    for machine in cluster.workers[1:]:
        machine.kill()
    counters.expect_no_saving("small-clusters", "on a single worker")
    time.sleep(15)
    counters.expect_nothing_wrong("no-good-copy", "with most holders absent")
    for machine in cluster.workers[1:]:
        machine.start()
    counters.expect_right("no-good-copy", "once the holders are back")


@_on_three_controllers
def two_lost_together(cluster, files):
    counters = Counters(cluster.commands, cluster.recorder)
    first, second = cluster.followers()
    first.process.kill()
    second.kill()
    first.kill()
    counters.expect_no_saving("no-majority", "with only the leader left")
    _expect_health(cluster, cluster.leader, 503)
    first.start()
    counters.expect_nothing_wrong("no-majority", "with one of the two back")
    awaited = rf"waiting.*\b{cluster.controllers.index(second)}\b"
    named = wait_until(lambda: re.search(awaited, first.last_words()), 30)
    cluster.recorder.claim("no-majority", named, f"it says whom it awaits: {first.last_words()}")
    # It is gone for good, and is replaced as the documents say.
    second.disk.make_empty()
    second.start()
    counters.expect_working("no-majority", "once all three are running")
    _expect_health(cluster, first, 200)


@_beyond_tolerance
def three_of_five_lost(cluster, files):
    counters = Counters(cluster.commands, cluster.recorder)
    *first, last = cluster.followers()[:3]
    for machine in first:
        machine.kill()
    counters.expect_working("takeover", "with two of five lost")
    last.kill()
    counters.expect_no_saving("no-majority", "with three of five lost")
    for machine in first:
        machine.disk.make_empty()
        machine.start()
    counters.expect_nothing_wrong("no-majority", "with two of them back empty")
    last.start()
    counters.expect_working("no-majority", "once all five are running")


def _expect_health(cluster, controller, expected):
    address = controller.host, cluster.dashboard_ports[cluster.controllers.index(controller)]
    held = wait_until(lambda: ports.status_of(address, "/health") == expected, 30, interval=0.5)
    live = ports.status_of(address, "/health/live") == 200
    cluster.recorder.claim(
        "health", held and live, f"{controller.name} is live, and says {expected}"
    )


@_on_three_controllers
def two_lost_in_turn(cluster, files):
    counters = Counters(cluster.commands, cluster.recorder)
    earlier, later = cluster.followers()
    earlier.kill()
    counters.add()
    later.kill()
    counters.expect_no_saving("no-majority", "with only the leader left")
    later.start()
    counters.expect_working("no-majority", "once the later one is back")


@_on_three_controllers
def restart_after_long_silence(cluster, files):
    counters = Counters(cluster.commands, cluster.recorder)
    silent, restarted = cluster.followers()
    silent.pause()
    time.sleep(SECONDS_UNTIL_GIVEN_UP)
    counters.add()
    _restart([restarted])
    counters.expect_working("no-majority", "after a restart beside a long-silent controller")


@_on_three_controllers
def restart_after_short_silence(cluster, files):
    counters = Counters(cluster.commands, cluster.recorder)
    silent, restarted = cluster.followers()
    silent.pause()
    counters.add()
    _restart([restarted])
    counters.expect_nothing_wrong("no-majority", "after a restart beside a silent controller")
    silent.wake()
    counters.expect_working("no-majority", "once the silent one is back")


def _controllers_forget(cluster, change):
    counters = Counters(cluster.commands, cluster.recorder)
    _restart(cluster.controllers, lambda disk: disk.keep_copy())
    counters.add()
    # Workers remember the latest record only to within a second.
    time.sleep(2)
    _restart(cluster.machines, lambda disk: "controller" in disk.root.name and change(disk))
    counters.expect_nothing_wrong("controllers-forget", "with every controller behind")
    counters.expect_no_saving("controllers-forget", "with every controller behind")

    def complaints():
        # Whole words: a log also names "holders", and this scenario's folder.
        said = " ".join(machine.last_words().lower() for machine in cluster.controllers)
        return re.search(r"\b(behind|older|erased)\b", said)

    cluster.recorder.claim("controllers-forget", wait_until(complaints, 30), "a leader says so")


@_beyond_tolerance
def old_controllers(cluster, files):
    _controllers_forget(cluster, lambda disk: disk.make_old())


@_beyond_tolerance
def erased_controllers(cluster, files):
    _controllers_forget(cluster, lambda disk: disk.make_empty())


@_beyond_tolerance
def changed_input(cluster, files):
    reference = PageRank(seed=1, pages=500, links=3000, iterations=600)
    reference.write_input(files, "links")
    job = _started_job(cluster, files, reference, "checkpoint")
    # The same pages and the same size, with every link turned round.
    links = map(str.split, files.read("links/part-1").decode().splitlines())
    turned = "".join(f"{target} {source}\n" for source, target in links)
    files.write("links/part-1", turned.encode())
    # Any worker that stayed might have what was read from that file, and need not read it again.
    _restart(cluster.workers)
    # A whole word: every path here has this scenario's name in it.
    refused = job.finish() in (1, 2) and re.search(r"\bchanged\b", job.said())
    cluster.recorder.claim(
        "changed-input", refused, "the job fails, and says that its input changed"
    )

"""Faults beyond those tolerated, where Tessera must wait, stop or recompute, and say so."""

import time

from . import ports
from .batch import BatchJob
from .cluster import Cluster
from .commands import Commands, shell
from .files import Directory
from .record import now, wait_until
from .references import Ledger, PageRank
from .sums import Counters

# The documented minute, and the time that it takes to notice a silence.
SECONDS_UNTIL_GIVEN_UP = 60 + 5


def _restart(machines, change=lambda disk: None):
    for machine in machines:
        machine.process.kill()
    for machine in machines:
        machine.kill()
        change(machine.disk)
    for machine in machines:
        machine.start()


def _started_job(cluster, files, reference, event):
    job = BatchJob(cluster.commands, cluster.recorder, files, cluster.logs, "batch", reference)
    job.start("--checkpoint-every", 2)
    deadline = now() + 120
    running = job.follow(lambda: event in job.events.seen or now() > deadline)
    cluster.recorder.claim("check", running, "the job still runs when the fault strikes")
    return job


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


def _followers(cluster):
    return [machine for machine in cluster.controllers if machine is not cluster.leader]


def two_lost_together(cluster, files):
    counters = Counters(cluster.commands, cluster.recorder)
    first, second = _followers(cluster)
    first.process.kill()
    second.kill()
    first.kill()
    counters.expect_no_saving("no-majority", "with only the leader left")
    first.start()
    counters.expect_nothing_wrong("no-majority", "with one of the two back")
    # It is gone for good, and is replaced as the documents say.
    second.disk.make_empty()
    second.start()
    counters.expect_working("no-majority", "once all three are running")


def two_lost_in_turn(cluster, files):
    counters = Counters(cluster.commands, cluster.recorder)
    earlier, later = _followers(cluster)
    earlier.kill()
    counters.add()
    later.kill()
    counters.expect_no_saving("no-majority", "with only the leader left")
    later.start()
    counters.expect_working("no-majority", "once the later one is back")


def restart_after_long_silence(cluster, files):
    counters = Counters(cluster.commands, cluster.recorder)
    silent, restarted = _followers(cluster)
    silent.pause()
    time.sleep(SECONDS_UNTIL_GIVEN_UP)
    counters.add()
    _restart([restarted])
    counters.expect_working("no-majority", "after a restart beside a long-silent controller")


def restart_after_short_silence(cluster, files):
    counters = Counters(cluster.commands, cluster.recorder)
    silent, restarted = _followers(cluster)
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
        said = [machine.last_words().lower() for machine in cluster.controllers]
        return [words for words in said if any(w in words for w in ("behind", "older", "erased"))]

    cluster.recorder.claim("controllers-forget", wait_until(complaints, 30), "a leader says so")


def old_controllers(cluster, files):
    _controllers_forget(cluster, lambda disk: disk.make_old())


def erased_controllers(cluster, files):
    _controllers_forget(cluster, lambda disk: disk.make_empty())


def changed_input(cluster, files):
    reference = PageRank(seed=1, pages=500, links=3000, iterations=600)
    reference.write_input(files, "links")
    job = _started_job(cluster, files, reference, "checkpoint")
    # The same pages and the same size, with every link turned round.
    links = map(str.split, files.read("links/part-1").decode().splitlines())
    turned = "".join(f"{target} {source}\n" for source, target in links)
    files.write("links/part-1", turned.encode())
    _restart(cluster.workers[:1])
    refused = job.finish() in (1, 2) and "changed" in job.said()
    cluster.recorder.claim(
        "changed-input", refused, "the job fails, and says that its input changed"
    )


def down_and_up(package, directory, recorder):
    commands = Commands(package, directory / "cluster")
    up = commands.line("cluster", "up", commands.cluster, "--workers", 3, "--controllers", 3)
    down = commands.line("cluster", "down", commands.cluster)
    try:
        shell(*up, "--threads", 1, capture_output=True)
        counters = Counters(commands, recorder)
        status = commands.status()
        for process in status["controllers"] + status["workers"]:
            addresses = [address for address, _ in ports.listening(process["pid"])]
            local = addresses and all(address.is_loopback for address in addresses)
            recorder.claim("loopback", local, f"{process['id']} listens on loopback only")
        shell(*down, capture_output=True)
        shell(*up, "--threads", 1, capture_output=True)
        counters.expect_right("acknowledged-is-saved", "after cluster down and up")
    finally:
        shell(*down, capture_output=True)


def run(package, directory, recorder, name):
    recorder.add("beyond", scenario=name)
    if name == "down_and_up":
        down_and_up(package, directory, recorder)
        return
    with Cluster(package, directory, recorder, workers=4, isolated=False) as cluster:
        cluster.expect_everyone()
        SCENARIOS[name](cluster, Directory(directory / "files"))


SCENARIOS = {
    scenario.__name__: scenario
    for scenario in (
        restart_after_long_silence,
        no_good_copy,
        absent_holders,
        restart_after_short_silence,
        two_lost_together,
        two_lost_in_turn,
        old_controllers,
        erased_controllers,
        changed_input,
        down_and_up,
    )
}

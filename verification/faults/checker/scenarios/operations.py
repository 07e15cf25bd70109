"""What docs/operations.md tells an operator to expect: draining, racks, slow workers, full disks."""

import contextlib
import json
import random
import re
import socket
import time

from .. import ports
from ..commands import Commands, shell
from ..counters import Counters
from ..faults import Faults, hold
from ..record import in_background, wait_until
from ..references.ledger import Ledger
from ..references.pagerank import Generated


def _long_ledger(cluster, files, name="ledger", rounds=150):
    """It is left running, with its third checkpoint saved."""
    job = cluster.batch_job(files, name, Ledger(rounds, 6, 40, 300))
    job.start("--checkpoint-every", 5)
    job.wait(lambda: len(job.events.of("checkpoint")) >= 3)
    return job


def _expect_no_rollback(cluster, promise, job, when):
    rounds = [event["round"] for event in job.events.of("round")]
    held = "recovery" not in job.events.seen and rounds == list(range(1, len(rounds) + 1))
    what = f"{when}, no round is repeated: {job.events.of('recovery')[:1]}"
    cluster.recorder.claim(promise, held, what)
    cluster.recorder.claim(promise, "moved" in job.events.seen, f"{when}, partitions moved")


def drain(setting):
    """Drained workers are erased, until none is left that held the first checkpoints."""
    with setting.cluster(workers=7) as cluster:
        cluster.expect_everyone()
        draw, faults = random.Random(setting.seed), Faults(cluster)
        counters = Counters(cluster.commands, cluster.recorder)
        job = _long_ledger(cluster, setting.files(), rounds=500)
        with contextlib.ExitStack() as away:
            for worker in cluster.workers[:4]:
                drained = cluster.commands.run("drain", worker.name, "--timeout", 60).returncode
                cluster.recorder.claim("drain", drained == 0, f"{worker.name} is drained")
                away.enter_context(faults.kill([worker], draw, "empty"))
            cluster.recorder.claim("check", job.wait(seconds=0), "the job outlasts the drains")
            job.finish()
            _expect_no_rollback(cluster, "drain", job, "with four workers drained and stopped")
            hold(faults.kill(cluster.workers[4:], draw), 0)
            counters.expect_working("drain", "once the others were restarted without them")


def deaths_during_drains(setting):
    with setting.cluster(workers=5) as cluster:
        cluster.expect_everyone()
        draw, faults = random.Random(setting.seed), Faults(cluster)
        counters = Counters(cluster.commands, cluster.recorder)
        for number, victim in enumerate(("leader", "drained", "other")):
            cluster.expect_everyone()
            job = _long_ledger(cluster, setting.files(), f"ledger-{number}")
            drained, other = draw.sample(cluster.workers, 2)
            words = ("drain", drained.name, "--timeout", 20)
            thread = in_background(cluster.recorder, cluster.commands.run, *words)
            job.wait(seconds=draw.uniform(0.1, 0.6))
            machines = {"leader": cluster.leader, "drained": drained, "other": other}
            hold(faults.kill([machines[victim]], draw), 0.5)
            thread.join()
            job.finish()
            counters.expect_working("drain", f"after the {victim} one died during a drain")


def racks(setting):
    """Copies on three racks outlast any two, however many disks those hold."""
    with setting.cluster(workers=10, rack_size=2) as cluster:
        cluster.expect_everyone()
        draw, faults = random.Random(setting.seed), Faults(cluster)
        counters = Counters(cluster.commands, cluster.recorder)
        for first in draw.sample(range(5), 3):
            job = _long_ledger(cluster, setting.files(), f"ledger-{first}")
            lost = [cluster.workers[(2 * first + i) % 10] for i in range(4)]
            with faults.kill(lost, draw, "empty"):
                counters.expect_working("racks", "with two racks lost")
                job.finish()
            kept = "recovery" in job.events.seen and "checkpoint_lost" not in job.events.seen
            cluster.recorder.claim("racks", kept, "the ledger goes on from its checkpoint")
            cluster.expect_everyone()


def slow_worker(setting):
    """It runs a seventh of the time, in bursts that hold several rounds."""
    _expect_given_up(setting, Generated("rmat", "4M", 600), stopped_seconds=0.3)


def steadily_slow_worker(setting):
    """It runs a seventh of the time, in slices that are short beside a round."""
    _expect_given_up(setting, Generated("rmat", "30M", 200), stopped_seconds=0.018)


def slow_from_the_start(setting):
    """A worker is slow during loading, and then another dies. The bits stay the same."""
    with setting.cluster(workers=5) as cluster:
        cluster.expect_everyone()
        draw, faults = random.Random(setting.seed), Faults(cluster)
        slow, doomed = draw.sample(cluster.workers, 2)
        uneven = _after_a_calm_run(cluster, setting.files(), Generated("rmat", "60M", 12))
        with faults.slow(slow, 0.018):
            uneven.start("--checkpoint-every", 2)
            running = uneven.wait(lambda: "checkpoint" in uneven.events.seen)
            cluster.recorder.add("shares", slow=slow.name, status=cluster.commands.status())
            cluster.recorder.claim("check", running, "the job still runs when the fault strikes")
            with faults.kill([doomed], draw):
                uneven.finish()


def slow_link(setting):
    """A link turns slow in the rounds, and another worker dies while the job leaves it out."""
    with setting.cluster(workers=6, isolated=True) as cluster:
        cluster.expect_everyone()
        draw, faults = random.Random(setting.seed), Faults(cluster)
        slow, doomed = draw.sample(cluster.workers, 2)
        slowed = _after_a_calm_run(cluster, setting.files(), Generated("rmat", "30M", 200))
        slowed.start("--checkpoint-every", 5)
        slowed.wait(lambda: "checkpoint" in slowed.events.seen)
        with faults.slow_link(slow):
            slowed.wait(lambda: "slow_machine" in slowed.events.seen)
            _expect_named(cluster, slowed, slow, "link")
            with faults.kill([doomed], draw):
                slowed.finish()
        changes = slowed.events.of("recovery") + slowed.events.of("moved")
        left_out = any(change["workers"] == 4 for change in changes)
        cluster.recorder.claim("slow-machine", left_out, f"the job goes on without both: {changes}")
        kept = "checkpoint_lost" not in slowed.events.seen
        cluster.recorder.claim("slow-machine", kept, "the job goes on from its checkpoint")


def _expect_named(cluster, job, slow, resource):
    due = {(slow.name, resource)}
    told = {(event["worker"], event["resource"]) for event in job.events.of("slow_machine")}
    cluster.recorder.claim("slow-machine", told == due, f"the events name {due}: {told}")
    workers = cluster.commands.status()["workers"]
    shown = {(worker["id"], worker["slow"]) for worker in workers if worker["slow"]}
    cluster.recorder.claim("slow-machine", shown == due, f"status names {due}: {shown}")


def _after_a_calm_run(cluster, files, reference):
    """Returns a second job, not yet started, whose bits the verdict compares with the first's."""
    calm, second = (cluster.batch_job(files, name, reference) for name in ("calm", "slowed"))
    calm.start("--partitions", 7)
    calm.finish()
    return second


def _expect_given_up(setting, reference, stopped_seconds):
    with setting.cluster(workers=4) as cluster:
        cluster.expect_everyone()
        slow = random.Random(setting.seed).choice(cluster.workers)
        slowed = _after_a_calm_run(cluster, setting.files(), reference)
        slowed.start()
        slowed.wait(lambda: len(slowed.events.of("round")) > 20)
        with Faults(cluster).slow(slow, stopped_seconds):
            slowed.wait(lambda: "slow_machine" in slowed.events.seen)
            _expect_named(cluster, slowed, slow, "processor")
            slowed.finish()
        _expect_no_rollback(cluster, "slow-worker", slowed, "with one worker slow")


def full_disks(setting):
    with setting.cluster(workers=3, isolated=True) as cluster:
        cluster.expect_everyone()
        counters, faults = Counters(cluster.commands, cluster.recorder), Faults(cluster)
        with contextlib.ExitStack() as full:
            for worker in cluster.workers:
                full.enter_context(faults.full_disk(worker))
            time.sleep(1)
            counters.expect_no_saving("full-disk", "with every disk full")
            said = cluster.commands.job("counters")
            why = re.search(r"\b(space|full)\b", str(said).lower())
            cluster.recorder.claim("full-disk", why, f"status says why: {said}")
            hold(faults.power_loss([cluster.leader]), 1)
            counters.expect_nothing_wrong("full-disk", "with every disk full")
            cluster.workers[0].kill()
            cluster.workers[0].start()
            time.sleep(5)
        cluster.expect_everyone()
        counters.expect_working("full-disk", "once there is room")


def replication_port_taken(setting):
    """Another program tries to take each follower's port in turn, and then the leader is paused."""
    with setting.cluster(workers=3) as cluster:
        cluster.expect_everyone()
        counters, faults = Counters(cluster.commands, cluster.recorder), Faults(cluster)
        settings = (cluster.commands.cluster / "cluster.properties").read_text()
        for turn in (0, 1, 0, 1):
            number = cluster.controllers.index(cluster.followers()[turn])
            port = re.search(rf"^controller.{number}=\S+ \S+:(\d+)", settings, re.M)[1]
            with contextlib.ExitStack() as taken:
                # The controller may have reserved it, which is as good.
                with contextlib.suppress(OSError):
                    taken.enter_context(socket.socket()).bind(("127.0.0.1", int(port)))
                with faults.pause([cluster.leader]):
                    counters.expect_working("takeover", f"after an attempt to take port {port}")
            cluster.expect_everyone()


def commands(setting):
    with setting.cluster(workers=3) as cluster:
        cluster.expect_everyone()
        claim, files = cluster.recorder.claim, setting.files()
        job = _long_ledger(cluster, files)
        again = job.attach_again()
        job.finish()
        events = [json.loads(line) for line in again.read_text().splitlines()]
        first = events[: len(job.events.copied)]
        told = first == job.events.copied and events[-1]["event"] == "done"
        claim("resume", told, f"resume starts with the earlier events: {first[:1]}")

        words = ("run", "ledger", *Ledger(1, 1, 1, 1).options, "--output", files.location("ledger"))
        refused = cluster.commands.run(*words).returncode
        claim("output-untouched", refused == 2, "an output that has content is refused")
        job.inspect("at the end")

        files.write("bad/links", b"1 2\n17 abc\n")
        words = ("--input", files.location("bad"), "--output", files.location("ranks"))
        result = cluster.commands.run("run", "pagerank", *words)
        named = result.returncode == 2 and "links:2" in result.stderr
        claim("bad-input", named, f"a bad line is named: {result.stderr[-200:]}")
        claim("output-untouched", "_SUCCESS" not in files.names("ranks"), "and leaves no _SUCCESS")

        job = _long_ledger(cluster, files, "cancelled", rounds=1000)
        held = _checkpoint_bytes(cluster)
        job.cancel()
        claim("cancel", job.finish() == 1, "a job that is cancelled stops")
        freed = held and wait_until(lambda: not _checkpoint_bytes(cluster), 60, interval=0.5)
        claim("checkpoint-files-removed", freed, f"{held} bytes of checkpoint files go once no job needs them")


def _checkpoint_bytes(cluster):
    total = 0
    for worker in cluster.workers:
        with contextlib.suppress(FileNotFoundError):
            paths = (worker.disk.state / "checkpoint-files").rglob("*")
            total += sum(path.stat().st_size for path in paths if path.is_file())
    return total


def down_and_up(setting):
    commands, recorder = Commands(setting.package, setting.directory / "cluster"), setting.recorder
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

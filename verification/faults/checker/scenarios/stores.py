"""With --store, more workers are erased than their copies survive, while the store fails too."""

import contextlib
import os
import random
import time
from functools import partial
from pathlib import Path

from .. import servers
from ..counters import KEYS, Counters
from ..disks import damage_file
from ..faults import Faults, hold
from ..publishing import Editions
from ..record import in_background, now, wait_until
from ..references import undisturbed
from ..references.ledger import Ledger
from .failing_stores import failing_store

SECONDS_TO_COPY = 60
# Longer than any wait for absent workers, also under a new leader.
SECONDS_OF_TEMPTATION = 35


def store_in_files(setting):
    # With a wider tolerance the job can end before its last fault.
    references = [undisturbed.ranks_with_tolerance(setting, tolerance=1e-11)]
    references += [undisturbed.ranks(setting, urls=True), undisturbed.centroids(setting), _ledger()]
    with with_failing_store(setting) as cluster:
        files = setting.files()
        _lose_workers(setting, cluster, files, references, partial(away, files))
        _damage_the_store(setting, cluster, references[1])


def store_on_s3(setting):
    references = [undisturbed.ranks(setting, urls=True), _ledger()]
    cluster = setting.cluster(workers=5, controllers=3)
    with servers.s3(cluster.commands, setting.directory / "s3", setting.s3) as bucket, cluster:
        _lose_workers(setting, cluster, bucket, references, bucket.server.paused)


def store_on_hdfs(setting):
    with setting.cluster(workers=5, isolated=True, controllers=3) as cluster:
        references = [undisturbed.ranks(setting), _ledger()]
        with servers.Hdfs(cluster, setting.hdfs) as hdfs:
            _lose_workers(setting, cluster, hdfs.files, references, contextlib.nullcontext)


def _lose_workers(setting, cluster, files, references, outage):
    """Each job loses most workers, then all with the leader, then all while its store is away."""
    draw, faults, claim = random.Random(setting.seed), Faults(cluster), cluster.recorder.claim
    for reference in references:
        cluster.expect_everyone()
        job = cluster.batch_job(files, reference.code, reference)
        job.start("--store", files.location("store"), "--checkpoint-every", 3, "--partitions", 15)
        job.wait(lambda: job.events.saved_round >= 9)
        expect_in_store(cluster, job.name, "current", "older")
        hold(faults.kill(draw.sample(cluster.workers, draw.choice([3, 4])), draw, "empty"), 0)
        _expect_rounds(cluster, job, "after most workers were erased")
        cluster.expect_everyone()
        with faults.kill(cluster.workers, draw, "empty"):
            hold(faults.kill([cluster.leader], draw), 0)
        _expect_rounds(cluster, job, "after all workers were erased")
        with outage():
            _expect_rounds(cluster, job, "while the store is away")
            hold(faults.kill(cluster.workers, draw, "empty"), 0)
            time.sleep(8)
        for _ in range(8):
            time.sleep(0.1)
            hold(outage(), 0.9)
        job.finish()
        rounds = [event["from_round"] for event in job.events.of("recovery")]
        kept = rounds and 0 not in rounds and "checkpoint_lost" not in job.events.seen
        claim("store", kept, f"{job.name} never starts again; it went on from {rounds}")
    gone = wait_until(lambda: not files.names("store"), SECONDS_TO_COPY)
    claim("store", gone, f"finished jobs leave nothing in the store: {files.names('store')}")


def _damage_the_store(setting, cluster, reference):
    """The job may start again, but must give the right answer."""
    draw, files = random.Random(setting.seed), setting.files()
    job = cluster.batch_job(files, "damaged", reference)
    job.start("--store", files.location("store"), "--checkpoint-every", 3)
    job.wait(lambda: job.events.saved_round >= 9)
    expect_in_store(cluster, job.name, "current", "older")
    with Faults(cluster).kill(cluster.workers, draw, "empty"):
        for path in sorted(filter(Path.is_file, Path(files.location("store")).rglob("*"))):
            with open(path, "r+b", buffering=0) as file:
                damage_file(file, "flip", draw)
    job.finish()


def serving_from_a_store(setting):
    """A job whose input has been deleted loses every worker, with a current copy and an old one."""
    with with_failing_store(setting) as cluster:
        cluster.expect_everyone()
        commands, claim, files = cluster.commands, cluster.recorder.claim, setting.files()
        draw, faults = random.Random(setting.seed), Faults(cluster)
        counters = _counters_without_their_input(setting, cluster, draw)
        hold(faults.notice(draw.sample(cluster.workers, 2), erased=True), 0)
        counters.expect_working("saved-input", "after two workers left")
        cluster.expect_everyone()
        hold(faults.kill(draw.sample(cluster.workers, 2), draw, "empty"), 0)
        counters.expect_working("saved-input", "after two lost disks")
        expect_in_store(cluster, "counters", "current")
        hold(faults.kill(cluster.workers, draw, "empty"), 0)
        counters.expect_working("store", "after all workers were erased")

        expect_in_store(cluster, "counters", "current")
        with away(files):
            counters.show_unacknowledged(97)
            _take_disks_out(cluster, draw)
        cluster.expect_everyone()
        hold(faults.kill([cluster.leader], draw), 0)
        deadline = now() + SECONDS_OF_TEMPTATION
        while now() < deadline:
            counters.expect_nothing_wrong("no-silent-fallback", "with only an older copy")
            claim("no-silent-fallback", commands.get(97, 4) in (None, 1), "what was read stays")
            commands.run("resume", "counters", "--detach")
        _put_disks_back(cluster, draw)
        commands.run("resume", "counters", "--detach")
        counters.expect_working("no-silent-fallback", "once the disks are put back")
        claim("no-silent-fallback", commands.get(97, 30) == 1, "what was read is back too")

        expect_in_store(cluster, "counters", "current")
        copied = [commands.get(key, 10) for key in KEYS]
        with away(files):
            counters.show_unacknowledged(98)
            refused = commands.run("resume", "counters", "--from-store", "--detach").returncode
            claim("no-silent-fallback", refused, "a job that has lost nothing does not go back")
            hold(faults.kill(cluster.workers, draw, "empty"), 0)
        counters.expect_nothing_wrong("no-silent-fallback", "with only an older copy")
        told = wait_until(lambda: "--from-store" in commands.run("status").stdout, 60, 1)
        claim("no-silent-fallback", told, f"status offers it: {commands.job('counters')}")
        said = commands.run("resume", "counters", "--from-store", "--detach").stderr
        found = [commands.get(key, 30) for key in KEYS]
        claim("store", found == copied, f"the operator gets the copy, {copied}: {found} {said}")


def _counters_without_their_input(setting, cluster, draw):
    files, numbers = setting.files(), [draw.getrandbits(40) for _ in range(100_000)]
    for part in range(8):
        files.write(f"numbers/{part}", "".join(f"{each}\n" for each in numbers[part::8]).encode())
    code = ("--jar", cluster.commands.own_jar(setting.directory), "InputCounters")
    code += ("--input", files.location("numbers"), "--sum", sum(numbers))
    code += ("--store", files.location("store"))
    counters = Counters(cluster.commands, cluster.recorder, code)
    for part in range(8):
        os.remove(files.location(f"numbers/{part}"))
    return counters


def tables_in_a_store(setting):
    """A version survives every worker, and is not published while the store is away."""
    with with_failing_store(setting) as cluster:
        cluster.expect_everyone()
        draw, faults, files = random.Random(setting.seed), Faults(cluster), setting.files()
        jar, api = cluster.commands.own_jar(setting.directory), cluster.commands.api()
        options = ("--store", files.location("store"))
        editions = Editions(cluster.commands, cluster.recorder, cluster.logs, jar, options)

        def read_for(seconds):
            deadline = now() + seconds
            while now() < deadline:
                editions.read_by_http(api, draw)
                time.sleep(0.2)

        for count, anew in [(4, True), (5, False), (5, True)]:
            if anew:
                editions.publish()
            expect_in_store(cluster, "editions", "current")
            with faults.kill(draw.sample(cluster.workers, count), draw, "empty"):
                hold(faults.kill([cluster.leader], draw), 0)
            read_for(15)
            cluster.expect_everyone()
            whole = wait_until(editions.export, SECONDS_TO_COPY, 1)
            cluster.recorder.claim("store", whole, f"the table is whole after {count} lost disks")
        # A job whose store is away from the start is refused.
        publishing = in_background(cluster.recorder, editions.publish)
        events = cluster.logs / "edition-3.events"
        wait_until(lambda: events.exists() and "loaded" in events.read_text(), 60, 0.002)
        with away(files):
            read_for(SECONDS_OF_TEMPTATION)
            waited = '"published"' not in events.read_text()
            cluster.recorder.claim("store", waited, "nothing is published without the store")
        publishing.join()
        with away(files):
            _take_disks_out(cluster, draw)
            read_for(SECONDS_OF_TEMPTATION)
            saved = _saved(cluster, "editions")
            told = any(each["lost_files"] for each in saved)
            cluster.recorder.claim("no-silent-fallback", told, f"status shows the loss: {saved}")
        read_for(15)
        whole = wait_until(editions.export, SECONDS_TO_COPY, 1)
        cluster.recorder.claim("published-is-saved", whole, "it is whole without any old disk")


def _take_disks_out(cluster, draw):
    with Faults(cluster).kill(cluster.workers, draw):
        for worker in cluster.workers:
            worker.disk.state.rename(worker.disk.root / "aside")
            worker.disk.state.mkdir()


def _put_disks_back(cluster, draw):
    with Faults(cluster).kill(cluster.workers, draw):
        for worker in cluster.workers:
            worker.disk.make_empty()
            (worker.disk.root / "aside").rename(worker.disk.state)
    cluster.expect_everyone()


def _ledger():
    return Ledger(600, 12, 100, 5000)


def with_failing_store(setting):
    cluster = setting.cluster(workers=5, controllers=3)
    cluster.environment |= failing_store(setting)
    return cluster


@contextlib.contextmanager
def away(files):
    files.write("store.down", b"")
    yield
    os.remove(files.location("store.down"))


def _saved(cluster, owner):
    return [each for each in cluster.commands.status().get("saved", []) if owner in each["owner"]]


def expect_in_store(cluster, owner, *states):
    def copied():
        found = {each["in_store"] for each in _saved(cluster, owner)}
        return found and found <= set(states)

    held = wait_until(copied, SECONDS_TO_COPY)
    cluster.recorder.claim("store", held, f"status says that the store has {owner}")


def _expect_rounds(cluster, job, when):
    job.events.copy()
    since = len(job.events.copied)
    job.wait(lambda: len(job.events.of("round", since)) >= 7, SECONDS_TO_COPY)
    count = len(job.events.of("round", since))
    cluster.recorder.claim("store", count >= 7, f"{job.name} goes on {when}: {count} rounds")

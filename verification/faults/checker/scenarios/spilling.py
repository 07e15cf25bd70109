"""Tables outgrow small heaps and move to the disks, which then lose power, are erased or go back in time."""

import contextlib
import os
import re
import time
from functools import partial

from .. import parquet
from ..commands import make_frontier_credentials
from ..hoard import Hoard
from ..load import Load
from ..record import in_background, wait_until
from ..references.ledger import Ledger
from ..references.spilling import Spilling
from ..strikes import KINDS, Strikes

DISK_SIZE = "1500M"
SPILLED_BYTES = 8 << 20
SECONDS_TO_RESUME = 60
HOARDED_URLS = 120_000


def spilled_ledger(setting):
    _run_batch(setting, lambda _: Ledger(rounds=30, senders=12, updates=20_000, keys=3_000_000))


def spilled_objects(setting):
    _run_batch(setting, lambda cluster: Spilling(cluster.commands.own_jar(setting.directory, "Spilling")))


def _run_batch(setting, make_reference):
    """Each fault strikes a job that has spilled, a drawn time after it has gone on from the last."""
    cluster = _cluster(setting)
    cluster.environment["TESSERA_HEAP"] = "96m"
    reference, struck = make_reference(cluster), 0
    with cluster:
        strikes = Strikes(cluster, setting.seed)
        for number in range(3):
            if struck >= len(KINDS):
                break
            job = cluster.batch_job(setting.files(), f"{reference.code}-{number}", reference)
            job.start("--partitions", 12, "--checkpoint-every", strikes.draw.choice([1, 2]))
            job.wait(lambda: time.sleep(0.2) or _have_spilled(cluster))
            while struck < len(KINDS) and job.await_next("checkpoint") and job.wait(seconds=strikes.draw.uniform(0, 1.5)):
                if struck % 3 == 0:
                    strikes.keep_old_disks()
                strikes.at(strikes.draw.choice(cluster.workers))
                struck += 1
                cluster.expect_everyone()
            job.wait()
            job.end()
        cluster.recorder.claim("check", struck >= len(KINDS), f"{struck} faults struck spilled tables")


def spilled_frontier(setting):
    """The usual crawlers work beside a crawl that does not fit in memory, and which is exported meanwhile."""
    parquet.reader()
    with _cluster(setting) as cluster, contextlib.ExitStack() as stack:
        recorder, strikes = cluster.recorder, Strikes(cluster, setting.seed)
        load = Load(cluster.commands, recorder, setting.files(), cluster.logs, setting.seed)
        stack.callback(load.abandon)
        make_frontier_credentials(credentials := setting.directory / "frontier")
        hosts = [controller.host for controller in cluster.controllers]
        recorder.signs = ("update", "read", "discover", "lease")
        load.start_services(hosts, cluster.frontier_port, credentials, ("--memory", "200m", "--partitions", 8))
        addresses = [f"{host}:{cluster.frontier_port}" for host in hosts]
        hoard = Hoard(cluster.commands, recorder, cluster.logs, addresses, credentials, setting.seed)
        stack.callback(hoard.close)
        for _ in range(HOARDED_URLS // 3000):
            hoard.discover(3000)
        recorder.claim("check", _have_spilled(cluster), "the frontier has spilled")
        export = partial(hoard.export, cluster.commands, setting.directory / "export")
        with hoard.busy():
            for number in range(len(KINDS)):
                strikes.await_safety()
                exporting = number % 4 == 1 and in_background(recorder, export)
                time.sleep(strikes.draw.uniform(0, 6))
                strikes.at(strikes.draw.choice(cluster.workers))
                recorder.expect_progress(SECONDS_TO_RESUME, "after a fault")
                if exporting:
                    exporting.join()
        strikes.await_safety()
        _fill_up(cluster, strikes, hoard, export())
        recorder.expect_progress(SECONDS_TO_RESUME, "once there is room again")
        hoard.discover(300)
        load.finish()
        hoard.list()


def _fill_up(cluster, strikes, hoard, stored):
    """A full frontier takes no new URLs, and does all else, also through a power loss."""
    recorder, (full, other) = cluster.recorder, strikes.draw.sample(cluster.workers, 2)

    def expect_full(when):
        def said():
            result = cluster.commands.run("status")
            return result.stdout + result.stderr

        named = wait_until(lambda: re.search(f"is full.*{full.name} has", said()), SECONDS_TO_RESUME, 0.2)
        recorder.claim("full-is-not-failed", named, f"{when}, status names {full.name}: {named or said()}")
        recorder.claim("full-is-not-failed", hoard.lease(), f"{when}, URLs are leased")
        hoard.complete(300, among=stored)
        taken = hoard.offer(100)
        recorder.claim("full-is-not-failed", not taken, f"{when}, new URLs are refused: {taken[:3]}")

    with strikes.faults.nearly_full_disk(full, 450 << 20):
        expect_full("with a nearly full disk")
        with strikes.faults.power_loss([other]):
            time.sleep(5)
        cluster.expect_everyone()
        expect_full("after a power loss")
        hoard.delete()
        signs, recorder.signs = recorder.signs, ("update", "read")
        recorder.expect_progress(SECONDS_TO_RESUME, "while the frontier is full")
        recorder.signs = signs


def _cluster(setting):
    return setting.cluster(workers=4, isolated=True, controllers=3, disk_size=DISK_SIZE)


def _have_spilled(cluster):
    """These jobs have no input, so their executors' temporary files hold only tables."""

    def spilled(worker):
        with contextlib.suppress(OSError):
            return sum(map(os.path.getsize, worker.temporary_files())) > SPILLED_BYTES

    return sum(bool(spilled(worker)) for worker in cluster.workers) >= 2

"""Kept graphs, versions and the jobs of built.py meet cuts, power losses, bad disks and drains."""

import random

from ..ambush import HardwareAmbush
from ..references import replicas, sundries
from ..references.plain_graph import rows_are
from ..traffic import Traffic
from .built import new_jobs
from .failing_stores import failing_store
from .kept import Web
from .versions import versions_under_fire


def kept_urls_on_bad_hardware(setting):
    with _cluster(setting) as cluster:
        _night(setting, cluster, "urls")


def kept_numbers_with_a_slow_store(setting):
    cluster, files = _cluster(setting), setting.files()
    cluster.environment |= failing_store(setting)
    files.write("store.slow", b"")
    with cluster:
        _night(setting, cluster, "gaps", store=files.location("store"))


def _night(setting, cluster, spelling, **members):
    web = Web(setting, _ambush(setting, cluster, [1, 1, 2]), spelling, **members)
    with Traffic(cluster, setting.seed, "--min-workers", 5) as traffic:
        for step in web.replace, web.count, web.rank, web.label, web.change, web.count, web.change:
            step()
        web.read_links()
        web.read_columns()
        traffic.expect_progress("after the night")


def own_jobs_on_bad_hardware(setting):
    draw = random.Random(setting.seed)
    with _cluster(setting, threads=2) as cluster:
        jobs = _ambush(setting, cluster, [3])
        jar = jobs.own_jar(cluster)
        with Traffic(cluster, setting.seed, "--min-workers", 5):
            for saving in {"checkpoint_every": 1}, {}:
                for code, reference in ("Sundries", sundries), ("Replicas", replicas):
                    members = saving | {"jar": jar, "partitions": draw.choice([7, 15, 24])}
                    jobs.expect("exactly-once", rows_are(reference.lines()), code, **members)


def new_jobs_on_bad_hardware(setting):
    with _cluster(setting, threads=2) as cluster:
        jobs = _ambush(setting, cluster, [2])
        for judge, *words in new_jobs(setting.files(), random.Random(setting.seed)):
            jobs.expect("exactly-once", judge, *words)


def versions_on_bad_hardware(setting):
    versions_under_fire(setting, HardwareAmbush)


def _cluster(setting, threads=1):
    return setting.cluster(workers=5, isolated=True, controllers=3, threads=threads)


def _ambush(setting, cluster, strikes):
    cluster.expect_everyone()
    return HardwareAmbush(cluster, setting.files(), setting.seed, strikes)

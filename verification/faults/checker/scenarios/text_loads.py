"""Text ids are loaded on several machines, where names travel during the scan, and hardware fails.

Workers that share an address, or a smaller input, take a shorter way.
"""

from .. import parquet
from ..references.crawl import Crawl
from ..strikes import KINDS, Strikes
from .loading import Loads


class CrawlInEitherFormat(Crawl):
    def lines_of(self, name, content):
        return [f"{self._vertices.get(id, 'unknown:' + id)} {float(rank)}" for id, rank in parquet.fields(content)]


class WarmLoads(Loads):
    """A first load can take four times as long as later ones, so faults are aimed by the shortest."""

    def run(self, reference, fault=None, during=False):
        job = super().run(reference, fault, during)
        self._load_seconds = min([self._load_seconds] + [each["seconds"] for each in job.events.of("loaded")])


def names_between_machines(setting):
    _run(setting, shuffled=False)


def names_with_a_store(setting):
    _run(setting, shuffled=True, options=("--store", setting.files().location("store")))


def _run(setting, shuffled, options=()):
    """The run with numbers has no faults. It gives the bits that those with text must have."""
    crawl, files = CrawlInEitherFormat(setting.seed, edges=1_800_000), setting.files()
    cluster = setting.cluster(workers=4, isolated=True, controllers=3)
    cluster.environment["TESSERA_HEAP"] = "128m"
    with cluster:
        strikes, loads = Strikes(cluster, setting.seed), WarmLoads(cluster, files, setting.seed, (8, 13))
        draw = strikes.draw

        def two_faults(job):
            strikes.at(draw.choice(cluster.workers))
            cluster.expect_everyone()
            if job.wait(seconds=draw.uniform(0, 4)):
                strikes.at(draw.choice(cluster.workers))

        def slow_worker(job):
            with strikes.faults.slow(draw.choice(cluster.workers), 0.1):
                job.wait()

        loads.run(crawl.written(files, "dense", shuffled))
        reference = crawl.written(files, "text", shuffled)
        words = [*reference.options, *options]
        for number, fault in enumerate([None, slow_worker] + [two_faults] * (len(KINDS) // 2)):
            reference.options = [*words, "--output-format", ("text", "parquet")[number % 2]]
            loads.run(reference, fault, during=True)
        cluster.recorder.claim("check", loads.hits >= 3, f"{loads.hits} faults struck a load")

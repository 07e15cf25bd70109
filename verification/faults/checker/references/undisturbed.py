"""Jobs too long to work out here. Their output must have the bits of a run without faults."""

import random
import struct
from collections import Counter

from ..commands import shell
from .reference import Lines

LINKS = "3M"
# The ranks still move in the last round, so one that is skipped or repeated shows.
SLOWLY = ("--damping", 0.99, "--iterations", 250)


class Undisturbed(Lines):
    """The right lines are those that this package gives on two workers of its own."""

    def __init__(self, package, files, name, *words):
        self.code = name
        self._words = list(words)
        output = f"{name}-undisturbed"
        where = ("--workers", 2, "--threads", 1, "--output", files.location(output))
        line = ("env", "TESSERA_HEAP=512m", package / "tessera", "run", *words, *where)
        shell(*line, capture_output=True)
        self.lines = Counter(
            line
            for part in files.names(output)
            if not part.startswith(("_", "."))
            for line in self.lines_of(part, files.read(f"{output}/{part}"))
        )

    def words(self, output):
        return self._words

    def lines_of(self, name, content):
        return [content.hex()] if name.endswith(".fvecs") else super().lines_of(name, content)


def ranks(setting, urls=False, rounds=SLOWLY):
    """The bits are those of the earlier release, if the check has it."""
    words = ("pagerank", *_sites(setting, urls), *rounds)
    name = "ranks-of-urls" if urls else "ranks"
    return Undisturbed(setting.earlier or setting.package, setting.files(), name, *words)


def ranks_with_tolerance(setting, rounds=SLOWLY, tolerance=1e-5):
    words = ("pagerank", *_sites(setting, urls=False), *rounds, "--tolerance", tolerance)
    return Undisturbed(setting.package, setting.files(), "ranks-with-tolerance", *words)


def ranks_of_cleaned_links(setting):
    rules = ("--normalize", "--distinct", "--internal-weight", 0.1)
    words = ("pagerank", *_sites(setting, urls=True), *SLOWLY, *rules)
    return Undisturbed(setting.package, setting.files(), "ranks-of-cleaned-links", *words)


def centroids(setting):
    files, draw = setting.files(), random.Random(setting.seed)
    for part in range(4):
        rows = ([draw.random() for _ in range(32)] for _ in range(25_000))
        files.write(f"vectors/{part}.fvecs", b"".join(struct.pack("<i32f", 32, *r) for r in rows))
    words = ("kmeans", "--input", files.location("vectors"), "--k", 200, "--iterations", 100)
    return Undisturbed(setting.package, files, "centroids", *words)


def _sites(setting, urls):
    """Writes a crawl whose pages share menus, and returns the options that read it."""
    location = setting.files().location("urls" if urls else "numbers")
    words = ("generate", "graph", "--shape", "sites", "--links", LINKS, "--seed", setting.seed)
    words += ("--ids", "urls", "--rows") * urls
    shell(setting.package / "tessera", *words, "--output", location, capture_output=True)
    return ("--input", location) + ("--ids", "text", "--rows") * urls

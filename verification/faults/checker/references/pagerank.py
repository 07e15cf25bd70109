"""PageRank, as a plain loop of doubles."""

import gzip
import random
from collections import Counter

from .reference import Reference, Values
from .words import WORD


class PageRank(Values):
    code = "pagerank"
    DAMPING = 0.85
    RING = 300
    RELATIVE_TOLERANCE = 1e-9

    def __init__(self, seed, pages, links, iterations):
        """A skewed graph with 64-bit ids, repeated links, self-links and pages without links.

        It also has a ring, where ranks keep moving. Elsewhere they settle so soon that a round
        which was skipped or run twice would leave no trace.
        """
        draw = random.Random(seed)
        ids = [0, WORD] + [draw.getrandbits(64) for _ in range(pages - 2)]
        self.links = [
            (ids[int(pages * 0.8 * draw.random() ** 2)], ids[int(pages * draw.random() ** 4)])
            for _ in range(links)
        ]
        ring = [draw.getrandbits(64) for _ in range(self.RING)]
        self.links += zip(ring, ring[1:] + ring[:1])
        self.links += [(draw.choice(ids), page) for page in ring[::3]]
        self.options = ["--iterations", iterations]
        self.values = {str(page): rank for page, rank in self._iterate(iterations).items()}

    def _iterate(self, iterations):
        pages = {page for link in self.links for page in link}
        degrees = Counter(source for source, _ in self.links)
        ranks = self._first_ranks(pages)
        for _ in range(iterations):
            dangling = sum(ranks[page] for page in pages if page not in degrees)
            shares = {page: self.DAMPING * ranks[page] / n for page, n in degrees.items()}
            ranks = dict.fromkeys(pages, (1 - self.DAMPING + self.DAMPING * dangling) / len(pages))
            for source, target in self.links:
                ranks[target] += shares[source]
        return ranks

    def _first_ranks(self, pages):
        return dict.fromkeys(pages, 1 / len(pages))

    def write_input(self, files, directory):
        for part in range(3):
            text = "".join(f"{source} {target}\n" for source, target in self.links[part::3])
            files.write(f"{directory}/part-{part}", text.encode())
        self.options += ["--input", files.location(directory)]

    def agrees(self, key, text, expected):
        return abs(float(text) - expected) <= self.RELATIVE_TOLERANCE * expected


class Continued(PageRank):
    """It starts from the ranks that it replaces, so it must never start again from its own."""

    needs_old_output = True

    def _first_ranks(self, pages):
        """A tenth of the pages are new, and one has gone."""
        draw = random.Random(len(pages))
        old = {page: draw.uniform(0.1, 2) / len(pages) for page in pages if draw.random() < 0.9}
        self.old_lines = [f"{page} {rank}" for page, rank in old.items()] + ["12345 0.01"]
        ranks = {page: old.get(page, 1 / len(pages)) for page in pages}
        total = sum(ranks.values())
        return {page: rank / total for page, rank in ranks.items()}

    def write_input(self, files, directory):
        super().write_input(files, directory)
        files.write(f"{directory}/part-0", gzip.compress(files.read(f"{directory}/part-0")))

    def words(self, output):
        return [*super().words(output), "--start", output]


class Generated(Reference):
    """PageRank on a graph too large to rank here. The verdict compares the bits of all outputs."""

    code = "pagerank"

    def __init__(self, shape, links, iterations, damping=PageRank.DAMPING):
        self.options = ["--input", f"generated:{shape}?links={links}&seed=1"]
        self.options += ["--iterations", iterations, "--damping", damping]

    def differences(self, lines):
        return [] if lines else ["no lines"]

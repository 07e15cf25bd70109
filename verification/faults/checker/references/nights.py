"""A crawl that changes every night, as saved graphs and as the ranks that they must give."""

import gzip
import random

from .pagerank import PageRank
from .reference import Reference, Values

ITERATIONS = 12
FILES = 3


def _url(page):
    return f"https://www.site-{page // 40}.example/{page}"


class Nights:
    """Night 0 is a whole crawl. Each later one has two sets of changes and a list of removals."""

    COUNT = 4

    def __init__(self, files, seed, pages, spell=_url):
        self._files = files
        self._spell = spell
        self._ids = ["--ids", "text"] * (spell is _url)
        self.name = "crawl-of-urls" if self._ids else "crawl-of-numbers"
        self._draw = draw = random.Random(seed)
        self._pages = pages
        rows = self._fetch("crawl", pages // 2, pages * 3 // 4)
        self._graphs = [rows]
        for night in range(1, self.COUNT):
            rows = rows | self._fetch(f"early-{night}", pages // 10, pages)
            rows = rows | self._fetch(f"late-{night}", pages // 10, pages)
            gone = {spell(page) for page in draw.sample(range(pages), pages // 20)}
            self._write(f"gone-{night}", [f"{page}\n" for page in sorted(gone)])
            rows = {page: links for page, links in rows.items() if page not in gone}
            self._graphs.append(rows)
        self._seeds = draw.sample(sorted(rows), 20)
        self._write("seeds", [f"{page}\n" for page in self._seeds])
        self._write_links("last", rows)
        self._ranks = {}

    def codes(self):
        """Those of all its jobs."""
        return [Import.code] + [f"ranks-{self.name}-{night}" for night in range(self.COUNT)]

    def saved(self, night, previous=None):
        """The import of that night, from the previous night's saved graph."""
        return Import(self._input(night, previous))

    def ranked(self, night, graph):
        """PageRank on that night's saved graph."""
        return self._ranked(night, ["--input", graph])

    def ranked_with_changes(self, night, previous):
        return self._ranked(night, self._input(night, previous))

    def ranked_from_scratch(self):
        """The last night, from files that hold just its graph."""
        options = ["--input", self._location("last"), "--columns", "0,1,2", "--skip-if", 3]
        return self._ranked(self.COUNT - 1, options + self._ids)

    def _ranked(self, night, options):
        last = night == self.COUNT - 1
        if night not in self._ranks:
            self._ranks[night] = _rank(self._graphs[night], self._seeds if last else None)
        options = options + ["--seeds", self._location("seeds")] * last
        return NightlyRanks(self.codes()[1 + night], options, self._ranks[night])

    def _input(self, night, previous):
        options = ["--columns", "0,1,2", "--skip-if", 3]
        if not night:
            return options + ["--input", self._location("crawl"), *self._ids]
        options += ["--input", previous, "--removed", self._location(f"gone-{night}")]
        for changes in ("early", "late"):
            options += ["--changes", self._location(f"{changes}-{night}")]
        return options

    def _fetch(self, name, count, among):
        draw, rows = self._draw, {}
        for page in sorted(draw.sample(range(among), count)):
            near = [(page + draw.randrange(40)) % self._pages for _ in range(draw.randrange(9))]
            far = [int(self._pages * draw.random() ** 3) for _ in range(draw.randrange(3))]
            rows[self._spell(page)] = [(self._spell(to), draw.randrange(4)) for to in near + far]
        self._write_links(name, rows)
        return rows

    def _write_links(self, name, rows):
        """Every page also has a link that is skipped, so one with no others still has a row."""
        lines = []
        for page, links in rows.items():
            lines += [f"{page} {target} {weight} false\n" for target, weight in links]
            lines.append(f"{page} {self._spell(self._pages)} 1 true\n")
        for part in range(FILES):
            content = "".join(lines[len(lines) * part // FILES : len(lines) * (part + 1) // FILES])
            packed = gzip.compress(content.encode(), 1) if part % 2 else content.encode()
            self._files.write(f"{self.name}/{name}/part-{part}", packed)

    def _write(self, name, lines):
        self._files.write(f"{self.name}/{name}", "".join(lines).encode())

    def _location(self, name):
        return self._files.location(f"{self.name}/{name}")


def _rank(rows, seeds):
    """Weighted PageRank, as a plain loop of doubles."""
    pages = set(rows) | {target for links in rows.values() for target, _ in links}
    jumps = dict.fromkeys(pages, 0) | dict.fromkeys(seeds or pages, 1 / len(seeds or pages))
    totals = {page: sum(weight for _, weight in links) for page, links in rows.items()}
    ranks, damping = jumps, PageRank.DAMPING
    for _ in range(ITERATIONS):
        dangling = sum(rank for page, rank in ranks.items() if not totals.get(page))
        later = {page: jump * (1 - damping + damping * dangling) for page, jump in jumps.items()}
        for page, links in rows.items():
            for target, weight in links:
                later[target] += weight and damping * ranks[page] * weight / totals[page]
        ranks = later
    return ranks


class Import(Reference):
    """What a saved graph holds shows in the ranks of the job that reads it."""

    code = "import"

    def __init__(self, options):
        self.options = options

    def lines_of(self, name, content):
        return [name] * (name == "graph.manifest")

    def differences(self, lines):
        return [] if lines else ["no manifest"]


class NightlyRanks(Values):
    """Each night has a code of its own, since the verdict compares the bits of all with one code."""

    # Pages far from every seed have ranks near the 2^-61 to which each share is rounded.
    ABSOLUTE_TOLERANCE = 1e-15

    def __init__(self, code, options, values):
        self.code = code
        self.options = options
        self.values = values

    def words(self, output):
        return ["pagerank", "--weighted", "--iterations", ITERATIONS, *self.options]

    def agrees(self, key, text, expected):
        allowed = PageRank.RELATIVE_TOLERANCE * expected + self.ABSOLUTE_TOLERANCE
        return abs(float(text) - expected) <= allowed


def pipeline(nights, files, prefix):
    """Yields each job's name and reference. It must have ended before the next is taken."""
    yield f"{prefix}-scratch", nights.ranked_from_scratch()
    graph = None
    for night in range(nights.COUNT):
        previous, graph = graph, files.location(f"{prefix}-graph-{night}")
        yield f"{prefix}-graph-{night}", nights.saved(night, previous)
        yield f"{prefix}-ranks-{night}", nights.ranked(night, graph)
        if night == nights.COUNT - 1:
            yield f"{prefix}-changed", nights.ranked_with_changes(night, previous)

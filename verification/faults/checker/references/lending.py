"""jobs/Lending.java, as a plain loop."""

import random
from collections import Counter

from .. import parquet
from .crawl import SPELLINGS
from .reference import Lines
from .words import WORD, mix, signed

ROUNDS = 3
VERTICES = 60_000
LINKS = 200_000


class Lending(Lines):
    def __init__(self, files, jar, seed, ids):
        draw, spell = random.Random(seed), SPELLINGS[ids]
        links = [(draw.randrange(VERTICES), int(VERTICES * draw.random() ** 2)) for _ in range(LINKS)]
        files.write(f"{ids}/part-0", "".join(f"{spell(a)}\t{spell(b)}\n" for a, b in links).encode())
        degrees = Counter(source for source, _ in links)
        sums = {vertex: 0 for link in links for vertex in link}
        for _ in range(ROUNDS):
            sent = {source: mix(sums[source] + degree) for source, degree in degrees.items()}
            for source, target in links:
                sums[target] = sums[target] + sent[source] & WORD
        self.lines = Counter(f"{spell(each)} {degrees[each]} {total >> 1}" for each, total in sums.items())
        self.note = f"wrote {len(sums)} {signed(sum(sums.values()))}"
        self.code = f"lending-{ids}"
        self._words = ["--jar", jar, "Lending", "--input", files.location(ids)]
        self._words += ["--ids", "text" if ids == "text" else "numbers"]

    def words(self, output):
        return self._words

    def lines_of(self, name, content):
        return [" ".join(fields) for fields in parquet.fields(content)]

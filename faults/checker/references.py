"""Right answers, worked out from the documents' definitions alone."""

import random
from collections import Counter

WORD = (1 << 64) - 1


def mix(z):
    z &= WORD
    z = (z ^ z >> 30) * 0xBF58476D1CE4E5B9 & WORD
    z = (z ^ z >> 27) * 0x94D049BB133111EB & WORD
    return z ^ z >> 31


def signed(word):
    return (word + (1 << 63) & WORD) - (1 << 63)


class Reference:
    """A job's code and options, and the differences of some lines from its right output."""

    def write_input(self, files, directory):
        pass

    def lines_of(self, name, content):
        return content.decode().splitlines()


class Ledger(Reference):
    code = "ledger"

    def __init__(self, rounds, senders, updates, keys):
        self.options = [
            "--rounds",
            rounds,
            "--senders",
            senders,
            "--updates",
            updates,
            "--keys",
            keys,
        ]
        rows = {}
        for round_number in range(1, rounds + 1):
            for sender in range(senders):
                base = mix(mix(round_number) + sender)
                for i in range(updates):
                    word = mix(base + i) | 1
                    key = mix(word) % keys if i % 2 else i % 3
                    value = signed(word)
                    count, total, low, high, xor = rows.get(key, (0, 0, value, value, 0))
                    rows[key] = (
                        count + 1,
                        total + value,
                        min(low, value),
                        max(high, value),
                        xor ^ value,
                    )
        self.lines = Counter(
            " ".join(str(signed(number)) for number in (key, *row)) for key, row in rows.items()
        )

    def differences(self, lines):
        found = Counter(lines)
        return [f"unexpected: {line}" for line in found - self.lines] + [
            f"missing: {line}" for line in self.lines - found
        ]


class PageRank(Reference):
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
        self.ranks = self._iterate(iterations)

    def _iterate(self, iterations):
        pages = {page for link in self.links for page in link}
        degrees = Counter(source for source, _ in self.links)
        ranks = dict.fromkeys(pages, 1 / len(pages))
        for _ in range(iterations):
            stranded = sum(ranks[page] for page in pages if page not in degrees)
            shares = {page: self.DAMPING * ranks[page] / n for page, n in degrees.items()}
            ranks = dict.fromkeys(pages, (1 - self.DAMPING + self.DAMPING * stranded) / len(pages))
            for source, target in self.links:
                ranks[target] += shares[source]
        return ranks

    def write_input(self, files, directory):
        for part in range(3):
            text = "".join(f"{source} {target}\n" for source, target in self.links[part::3])
            files.write(f"{directory}/part-{part}", text.encode())
        self.options += ["--input", files.location(directory)]

    def differences(self, lines):
        left = dict(self.ranks)
        wrong = []
        for line in lines:
            try:
                page, rank = line.split()
                expected = left.pop(int(page))
                if not abs(float(rank) - expected) <= self.RELATIVE_TOLERANCE * expected:
                    wrong.append(f"{line}, not {expected}")
            except (KeyError, ValueError):
                wrong.append(f"unexpected: {line}")
        return wrong + [f"missing: {page}" for page in left]


class Generated(Reference):
    """PageRank on a graph too large to rank here. The verdict compares the bits of all outputs."""

    code = "pagerank"

    def __init__(self, shape, links, iterations, damping=PageRank.DAMPING):
        self.options = ["--input", f"generated:{shape}?links={links}&seed=1"]
        self.options += ["--iterations", iterations, "--damping", damping]

    def differences(self, lines):
        return [] if lines else ["no lines"]

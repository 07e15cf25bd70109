"""jobs/Spilling.java, with a dictionary."""

from collections import Counter

from .reference import Lines
from .words import WORD, mix

KEYS = 300_000
ROUNDS = 60
ACTORS = 24


class Spilling(Lines):
    code = "spilling"

    def __init__(self, jar):
        self._jar = jar
        entries, salt = {key: key for key in range(KEYS)}, 1
        for _ in range(ROUNDS):
            salt = mix(salt + _act(entries, salt)) >> 1
        self.lines = Counter(f"{key} {number >> 1}" for key, number in entries.items())

    def words(self, output):
        return ["--jar", self._jar, "Spilling"]


def _act(entries, salt):
    """One round. Returns its aggregate."""
    seen, acts = len(entries), []
    for actor in range(ACTORS):
        base = mix(salt + actor)
        for i in range(150 if salt % 8 else 2000):
            drawn = mix(base + i)
            key = (drawn >> 1) % (KEYS // 30 if drawn & 1 else KEYS)
            word = mix(base + i + entries.get(key, 1))
            seen += word
            acts.append((word & 3, key, word))
    # The barrier applies removals, then puts, then updates.
    for kind, key, word in sorted(acts):
        if kind == 0:
            entries.pop(key, None)
        else:
            entries[key] = (salt + key if kind == 1 else entries.get(key, 0) + word) & WORD
    return seen

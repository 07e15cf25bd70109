"""What jobs/Medley.java must give by the rules of docs/model.md, with a dictionary for a table."""

import operator

from .reference import Values
from .words import mix, signed

ACTORS, CELLS, BULK, ROUNDS = 60, 16, 400_000, 30
LEAST = -(1 << 63)


class Table(dict):
    """Reads see the last barrier. At the next, removals apply first, and then the updates."""

    def __init__(self, merge, entries=(), for_one_round=False):
        super().__init__(entries)
        self.changed = {}
        self._merge = merge
        self._for_one_round = for_one_round
        self._removals, self._updates = [], []

    def remove(self, key):
        self._removals.append(key)

    def send(self, key, value):
        self._updates.append((key, value))

    def barrier(self):
        before = {key: self.get(key) for key, _ in self._updates}
        for key in list(self) if self._for_one_round else self._removals:
            self.pop(key, None)
        for key, value in self._updates:
            self[key] = self._merge(self[key], value) if key in self else value
        self.changed = {key: self[key] for key, old in before.items() if self[key] != old}
        self._removals, self._updates = [], []


def _greatest_three(one, other):
    return sorted(one + other, reverse=True)[:3]


class Medley(Values):
    code = "medley"

    def __init__(self, jar):
        self._jar = jar
        self._states = Table(operator.add, {actor: actor for actor in range(ACTORS)})
        self._inbox = Table(operator.xor, for_one_round=True)
        self._records = Table(max)
        self._bulk = Table(operator.add, {key: mix(key) for key in range(BULK)})
        self._notes = Table(_greatest_three)
        self._vectors = Table(lambda a, b: (a[0] + b[0], a[1] + b[1]))
        self._sums = Table(operator.add)
        salt = 0
        for _ in range(ROUNDS):
            salt = mix(salt + self._round(salt))
        self.values = {str(actor): signed(state) for actor, state in self._states.items()}
        self.values["salt"] = signed(salt)
        self.values["bulk"] = signed(sum(mix(key + value) for key, value in self._bulk.items()))

    def words(self, output):
        return ["--jar", self._jar, "Medley"]

    def _round(self, salt):
        """Returns the sum of its aggregates."""
        total = sum(key ^ value for key, value in self._records.changed.items())
        hashes = {actor: self._read(mix(state + salt)) for actor, state in self._states.items()}
        for actor, hashed in hashes.items():
            self._send(actor, hashed)
        for table in vars(self).values():
            if isinstance(table, Table):
                table.barrier()
        return total + sum(_greatest_three([], [signed(each) for each in hashes.values()]))

    def _read(self, seed):
        peer, place = seed % ACTORS, seed % (2 * ACTORS)
        seen = [self._states.get(peer, 0), self._inbox.get(peer, 0), self._records.get(peer, LEAST)]
        seen += [self._bulk.get(place, -1), sum(self._notes.get(peer, []))]
        seen += [*self._vectors.get(peer % CELLS, (0, 0)), self._sums.get(peer % CELLS, 0)]
        for value in seen:
            seed = mix(seed + value)
        return seed

    def _send(self, actor, hashed):
        peer, place = hashed % ACTORS, hashed % (2 * ACTORS)
        self._states.remove(actor)
        self._states.send(actor, hashed)
        self._states.send(peer, actor)
        self._inbox.send(peer, hashed)
        self._records.send(peer, signed(hashed))
        self._vectors.send(peer % CELLS, (hashed >> 56, -actor))
        self._sums.send(peer % CELLS, hashed >> 40)
        if hashed >> 62 == 0:
            self._notes.remove(peer)
            self._bulk.remove(place)
        else:
            self._notes.send(peer, [signed(hashed)])
            self._bulk.send(place, hashed)

"""Components and shortest paths."""

import heapq
import math
import random
from collections import defaultdict

from .reference import Values
from .words import WORD


class Graph(Values):
    """Islands that are long and thin, so that news takes dozens of rounds to cross them."""

    ISLANDS, LAYERS, WIDTH = 5, 40, 12

    def __init__(self, seed):
        draw = random.Random(seed)
        self.links = []
        for island in range(self.ISLANDS):
            layers = [[draw.getrandbits(64) for _ in range(self.WIDTH)] for _ in range(self.LAYERS)]
            if island < 2:
                layers[0][0] = (WORD, 0)[island]
            for near, far in zip(layers, layers[1:]):
                self.links += [
                    (a, b, draw.randint(1, 9)) for a in near for b in draw.sample(far, 3)
                ]
        draw.shuffle(self.links)
        self.pages = {page for link in self.links for page in link[:2]}
        self.options = []

    def write_input(self, files, directory):
        for part in range(3):
            text = "".join(f"{a} {b} {weight}\n" for a, b, weight in self.links[part::3])
            files.write(f"{directory}/part-{part}", text.encode())
        self.options += ["--input", files.location(directory)]


class Components(Graph):
    code = "components"

    def __init__(self, seed):
        super().__init__(seed)
        neighbours = defaultdict(list)
        for a, b, _ in self.links:
            neighbours[a].append(b)
            neighbours[b].append(a)
        self.values = {}
        for smallest in sorted(self.pages):
            waiting = [smallest]
            while waiting:
                if str(page := waiting.pop()) not in self.values:
                    self.values[str(page)] = smallest
                    waiting += neighbours[page]


class Paths(Graph):
    code = "paths"

    def __init__(self, seed):
        super().__init__(seed)
        self.options += ["--source", WORD]
        onward = defaultdict(list)
        for a, b, weight in self.links:
            onward[a].append((b, weight))
        self.values = {str(page): math.inf for page in self.pages}
        waiting = [(0, WORD)]
        while waiting:
            distance, page = heapq.heappop(waiting)
            if distance < self.values[str(page)]:
                self.values[str(page)] = distance
                for target, weight in onward[page]:
                    heapq.heappush(waiting, (distance + weight, target))

    def agrees(self, key, text, expected):
        return float(text) == expected

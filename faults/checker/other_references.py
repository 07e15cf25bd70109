"""Right answers for components, paths and k-means, from the documents' definitions alone."""

import heapq
import math
import random
import struct
from collections import defaultdict

from .references import WORD, Reference


class Values(Reference):
    """An output of "key value" lines."""

    def agrees(self, key, text, expected):
        return int(text) == expected

    def differences(self, lines):
        left = dict(self.values)
        wrong = []
        for line in lines:
            try:
                key, text = line.split()
                if not self.agrees(key, text, expected := left.pop(key)):
                    wrong.append(f"{line}, not {expected}")
            except (KeyError, ValueError):
                wrong.append(f"unexpected: {line}")
        return wrong + [f"missing: {key}" for key in left]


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


class KMeans(Values):
    """Uniform points, which are still moving at the last iteration, and never nearly tie."""

    code = "kmeans"
    COUNT, DIMENSIONS, K, ITERATIONS = 1500, 4, 7, 15
    # Centroids are written, and may be kept, as float32s.
    TOLERANCE = 1e-6
    MARGIN = 10 * TOLERANCE

    def __init__(self, seed):
        draw = random.Random(seed)
        self.options = ["--iterations", self.ITERATIONS]
        while not self._solve(draw):
            pass

    def _solve(self, draw):
        self.points = [
            [draw.randrange(1 << 20) / (1 << 20) for _ in range(self.DIMENSIONS)]
            for _ in range(self.COUNT)
        ]
        centroids = self.points[: self.K]
        for _ in range(self.ITERATIONS):
            if not (nearest := self._nearest(centroids)):
                return False
            before = centroids
            centroids = [self._mean(nearest, i) or old for i, old in enumerate(centroids)]
        if centroids == before or not (nearest := self._nearest(centroids)):
            return False
        self.values = {str(number): cluster for number, cluster in enumerate(nearest)}
        self.values.update(_coordinates(centroids))
        return True

    def _nearest(self, centroids):
        ranked = [
            sorted((math.dist(point, centroid), i) for i, centroid in enumerate(centroids))
            for point in self.points
        ]
        clear = all(each[1][0] - each[0][0] > self.MARGIN for each in ranked)
        return clear and [each[0][1] for each in ranked]

    def _mean(self, nearest, cluster):
        members = [point for point, i in zip(self.points, nearest) if i == cluster]
        return [sum(column) / len(members) for column in zip(*members)]

    def write_input(self, files, directory):
        for part, first in enumerate(range(0, self.COUNT, 400)):
            files.write(f"{directory}/part-{part}.fvecs", self._pack(first, first + 400))
        files.write(f"{directory}-centroids.fvecs", self._pack(0, self.K))
        self.options += ["--input", files.location(directory)]
        self.options += ["--centroids", files.location(f"{directory}-centroids.fvecs")]

    def _pack(self, first, end):
        layout = f"<i{self.DIMENSIONS}f"
        return b"".join(struct.pack(layout, self.DIMENSIONS, *p) for p in self.points[first:end])

    def lines_of(self, name, content):
        if name != "centroids.fvecs":
            return super().lines_of(name, content)
        centroids = [row[1:] for row in struct.iter_unpack(f"<i{self.DIMENSIONS}f", content)]
        return [f"{key} {value}" for key, value in _coordinates(centroids).items()]

    def agrees(self, key, text, expected):
        return abs(float(text) - expected) <= self.TOLERANCE


def _coordinates(centroids):
    return {f"c{i}[{j}]": x for i, row in enumerate(centroids) for j, x in enumerate(row)}

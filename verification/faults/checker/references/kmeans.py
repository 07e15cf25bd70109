"""Lloyd's algorithm, from given centroids."""

import math
import random
import struct

from .reference import Values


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

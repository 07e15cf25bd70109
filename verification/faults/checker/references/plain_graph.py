"""A graph as a list of edges, and what the documents say that each graph job gives on it.

A judge takes the rows of an output, and yields whatever is wrong in them.
"""

import math
from collections import Counter, defaultdict

UNREACHED = 2**63 - 1
# Three numbers could also be a key, a source and a target.
EDGE_COLUMNS = ("--columns", "0,1,2")


def order(name):
    """Sorts ids as Tessera numbers them."""
    if isinstance(name, int):
        return name
    scheme, found, rest = name.partition("://")
    if not found:
        return 0, name.encode()
    host, _, path = rest.partition("/")
    return 1, host.split(".")[::-1], scheme, path.encode()


def same(text, expected):
    if not isinstance(expected, float):
        return text == str(expected)
    both_nan = math.isnan(expected) and text == "NaN"
    return both_nan or math.isclose(float(text), expected, rel_tol=1e-7, abs_tol=1e-13)


def rows_are(expected):
    """The judge of an output that has these fields after each id."""

    def judge(rows):
        left = {str(key): fields for key, fields in expected.items()}
        for key, *fields in rows:
            right = left.pop(key, None)
            if right is None or len(right) != len(fields) or not all(map(same, fields, right)):
                yield f"{key[:80]} has {str(fields)[:200]}, not {str(right)[:200]}"
        yield from (f"{key[:80]} is missing" for key in left)

    return judge


def columns_are(*columns):
    return rows_are({key: [column[key] for column in columns] for key in columns[0]})


class PlainGraph:
    """An edge is a source, a target and a weight. Pages are vertices that need no edge."""

    def __init__(self, edges, pages=()):
        self.edges = edges
        self.pages = set(pages)
        self.vertices = sorted(self.pages.union(*(edge[:2] for edge in edges)), key=order)
        self.targets = {vertex: [] for vertex in self.vertices}
        for source, target, weight in edges:
            self.targets[source].append((target, weight))

    def reversed(self):
        return PlainGraph([(b, a, weight) for a, b, weight in self.edges], self.vertices)

    def undirected(self):
        return PlainGraph(self.edges + [(b, a, weight) for a, b, weight in self.edges], self.vertices)

    def distinct(self):
        greatest = {edge[:2]: edge for edge in sorted(self.edges, key=lambda edge: edge[2])}
        return PlainGraph(list(greatest.values()), self.vertices)

    def changed(self, edges, removed):
        sources = {source for source, _, _ in edges}
        merged = [edge for edge in self.edges if edge[0] not in sources] + edges
        return PlainGraph([edge for edge in merged if edge[0] not in removed], self.pages - removed)

    def carried(self, labels):
        """A column of vertices after changes. Only a label that is text goes with its vertex."""
        stay = {v: to for v, to in labels.items() if isinstance(to, int) or to in self.targets}
        return {vertex: stay.get(vertex, vertex) for vertex in self.vertices}

    def out_degrees(self):
        return {vertex: float(len(targets)) for vertex, targets in self.targets.items()}

    def in_degrees(self):
        counts = Counter(target for _, target, _ in self.edges)
        return {vertex: float(counts[vertex]) for vertex in self.vertices}

    def ranks(self, rounds, weighted=False, seeds=None):
        jumps = {vertex: seeds.get(vertex, 0) if seeds else 1 for vertex in self.vertices}
        total = sum(jumps.values())
        ranks = jumps = {vertex: weight / total for vertex, weight in jumps.items()}
        for _ in range(rounds):
            received, dangling = dict.fromkeys(self.vertices, 0.0), 0
            for vertex, targets in self.targets.items():
                if out := sum(weight for _, weight in targets) if weighted else len(targets):
                    share = ranks[vertex] / out
                    for target, weight in targets:
                        received[target] += share * weight if weighted else share
                else:
                    dangling += ranks[vertex]
            ranks = {v: 0.85 * received[v] + (0.15 + 0.85 * dangling) * jumps[v] for v in jumps}
        return ranks

    def components(self):
        neighbours, labels = self.undirected().targets, {}
        for first in self.vertices:
            stack = [first]
            while stack:
                if (vertex := stack.pop()) not in labels:
                    labels[vertex] = first
                    stack += [target for target, _ in neighbours[vertex]]
        return labels

    def distances(self, source, weighted=True):
        best, active = dict.fromkeys(self.vertices, math.inf) | {source: 0.0}, [source]
        for vertex in active:
            for target, weight in self.targets[vertex]:
                if (distance := best[vertex] + (weight if weighted else 1)) < best[target]:
                    best[target] = distance
                    active.append(target)
        return best

    def depths(self, source):
        hops = self.distances(source, weighted=False)
        return {vertex: UNREACHED if math.isinf(hop) else int(hop) for vertex, hop in hops.items()}

    def cores(self):
        both = self.undirected().targets
        left = {vertex: {target for target, _ in both[vertex]} - {vertex} for vertex in both}
        cores = {}
        while left:
            k = min(map(len, left.values()))
            peeled = [vertex for vertex in left if len(left[vertex]) <= k]
            for vertex in peeled:
                cores[vertex] = k
                for other in left.pop(vertex):
                    left[other].remove(vertex)
                    peeled += [other] * (len(left[other]) == k)
        return cores

    def inlinks(self, top, values=None):
        values, sources = values or self.in_degrees(), self.reversed().targets

        def best_first(vertex):
            return -values[vertex], order(vertex)

        return {v: sorted({s for s, _ in sources[v]}, key=best_first)[:top] for v in sources}

    def merged(self, message, merge, identity):
        """What each vertex receives if every edge carries message(source, weight)."""
        received = dict.fromkeys(self.vertices, identity)
        for source, target, weight in self.edges:
            received[target] = merge(received[target], message(source, weight))
        return received

    def walks(self, count, length):
        targets = {str(v): {str(target) for target, _ in each} for v, each in self.targets.items()}

        def judge(rows):
            if Counter(row[0] for row in rows) != dict.fromkeys(targets, count):
                yield f"not {count} walks from each vertex"
            for row in rows:
                whole = len(row) == length + 1 or len(row) <= length and not targets[row[-1]]
                if not whole or any(b not in targets[a] for a, b in zip(row, row[1:])):
                    yield f"{row} is no walk"

        return judge

    def communities(self, rows):
        """Each must be connected, and be named by its smallest member."""
        labels = defaultdict(str, rows)
        inside = [edge for edge in self.edges if labels[str(edge[0])] == labels[str(edge[1])]]
        return columns_are(PlainGraph(inside, self.vertices).components())(rows)

    def modularity(self, rows):
        labels, degrees, inside = dict(rows), Counter(), 0
        for source, target, _ in self.edges:
            ends = labels[str(source)], labels[str(target)]
            degrees.update(ends)
            inside += ends[0] == ends[1]
        size = len(self.edges)
        return inside / size - sum((degree / 2 / size) ** 2 for degree in degrees.values())


def write_edges(files, directory, edges, parts=3):
    size = -(-len(edges) // parts)
    for part in range(parts):
        lines = (f"{a}\t{b}\t{float(weight)}\n" for a, b, weight in edges[part * size:][:size])
        files.write(f"{directory}/{part}.tsv", "".join(lines).encode())
    return files.location(directory)


def write_rows(files, name, rows):
    files.write(name, "".join("\t".join(map(str, row)) + "\n" for row in rows).encode())
    return files.location(name)

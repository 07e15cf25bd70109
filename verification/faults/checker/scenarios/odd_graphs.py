"""Every graph job on odd but ordinary graphs, from files and kept, with no fault."""

import math
import operator
import random
import re
from functools import partial

from ..http_jobs import HttpJobs
from ..references.plain_graph import EDGE_COLUMNS, PlainGraph, columns_are, rows_are, write_edges, write_rows

SPELLINGS = {
    "dense": lambda n: n,
    "highest": lambda n: 2**64 - 1 - n,
    "signed": lambda n: 2**63 - 3 + n,
    "gaps": lambda n: n + n // 7 * 5 + 2**32 - 20,
    "hashed": lambda n: n * 0x9E3779B97F4A7C15 % 2**64,
    "urls": lambda n: f"http{'s' * (n % 5 > 0)}://h{n % 37:02}.example.com/{'é/' * (n % 3)}{n}",
    "words": lambda n: ["日本", "a", "aa", "😀 b", "Z", "p" * 300, "NaN"][n % 7] + str(n // 7 or ""),
}


def shapes(draw):
    """Each is its edges' ends, and its further vertices."""

    def skewed(count):
        return int(count * draw.random() ** 3)

    return {
        "loop": ([(0, 0)], []),
        "no-edges": ([], [0, 1, 2]),
        "repeats": ([(0, 1)] * 500 + [(1, 1), (1, 0), (2, 0), (2, 2)], [9]),
        "hubs": ([(n, 0) for n in range(70_000)] + [(1, n) for n in range(70_000)], []),
        "clique": ([(a, b) for a in range(70) for b in range(70)], []),
        "islands": ([(n, n + 1) for n in range(3000) if n % 9], range(2990, 3300)),
        "skewed": ([(skewed(9000), skewed(12_000)) for _ in range(60_000)], []),
    }


def odd_graphs_on_three_workers(setting):
    _try_all(setting, workers=3, threads=2)


def odd_graphs_on_one_worker(setting):
    _try_all(setting, workers=1, threads=4)


def _try_all(setting, workers, threads):
    draw = random.Random(setting.seed + workers)
    with setting.cluster(workers=workers, controllers=1, threads=threads) as cluster:
        cluster.expect_everyone()
        jobs = HttpJobs(cluster, setting.files())
        spellings = draw.sample(list(SPELLINGS), len(SPELLINGS))
        for (shape, (ends, pages)), spelling in zip(shapes(draw).items(), spellings):
            spell = SPELLINGS[spelling]
            edges = [(spell(a), spell(b), draw.choice([0, 0.5, 1, 1, 3.0])) for a, b in ends]
            graph = PlainGraph(edges, map(spell, pages))
            Trial(setting, jobs, draw, f"{shape}-{spelling}", graph).run()


class Trial:
    """Each job draws where it reads the graph, its rule for links, and its partitions."""

    def __init__(self, setting, jobs, draw, name, graph):
        self._files, self._claim = setting.files(), setting.recorder.claim
        self._jobs, self._draw, self._name, self._graph = jobs, draw, name, graph
        self._input = ("--input", write_edges(self._files, name, graph.edges or [(7, 7, 1)]))
        # An empty input is refused.
        self._input += ("--where", '"2" < 0') * (not graph.edges)
        text = isinstance(graph.vertices[0], str)
        self._input += ("--ids", "text", "--no-header") * text + EDGE_COLUMNS * (not text or not graph.edges)
        if graph.pages:
            self._input += ("--vertices", self._write("pages", [[page] for page in graph.pages]))

    def run(self):
        weights = ("--weighted",) * self._draw.randrange(2)
        kept = self._jobs.run("import", *self._input, *weights, "--keep", self._name)
        self._claim("tolerated", kept.done, str(kept))
        tries = [self._ranks, self._ranks, self._seed_sets, self._labels, self._paths]
        for attempt in tries + [self._formulas, self._lists, self._communities]:
            source = self._draw.choice([self._input, ("--graph", self._name)])
            graph, rule = self._draw.choice(
                [(lambda: self._graph, ())] * 3
                + [(self._graph.reversed, ("--reverse",)), (self._graph.distinct, ("--distinct",))]
                + [(self._graph.undirected, ("--undirected",))]
            )
            members = self._draw.choice([{}, {}, {}, {"partitions": 1}, {"partitions": 17}])
            attempt(graph(), partial(self._expect, (*source, *rule), members))
        self._columns()

    def _expect(self, source, members, judge, code, *options):
        return self._jobs.expect("documented-results", judge, code, *source, *options, **members)

    def _write(self, what, rows):
        return write_rows(self._files, f"{self._name}-{what}.tsv", rows)

    def _ranks(self, graph, expect):
        weighted = self._draw.randrange(2)
        words = ("pagerank", "--iterations", 4, *["--weighted"] * weighted)
        expect(columns_are(graph.ranks(4, weighted)), *words)

    def _seed_sets(self, graph, expect):
        draw, weighted = self._draw, self._draw.randrange(2)
        sets = {
            f"s{number}": {seed: draw.randint(1, 4) for seed in draw.choices(graph.vertices, k=3)}
            for number in range(draw.choice([1, 3, 8, 11]))
        }
        rows = [(name, *seed) for name, seeds in sets.items() for seed in seeds.items()]
        judge = columns_are(*(graph.ranks(3, weighted, sets[name]) for name in sorted(sets)))
        words = ("--iterations", 3, "--seeds", self._write("seeds", rows), *["--weighted"] * weighted)
        expect(judge, "pagerank", *words)

    def _labels(self, graph, expect):
        expect(columns_are(graph.components()), "components")
        expect(columns_are(graph.cores()), "kcore")

    def _paths(self, graph, expect):
        source = self._draw.choice(graph.edges or [graph.vertices])[0]
        expect(columns_are(graph.depths(source)), "bfs", "--source", source)
        words = ("--state", f"d=if(id == {source!r}, 0, inf)", "--send", "d + weight")
        words += ("--merge", "min", "--update", "d=min(d, received)")
        expect(columns_are(graph.distances(source)), "iterate", *words, "--until", "sum(d != old.d) == 0")

    def _formulas(self, graph, expect):
        words = ("--state", "r=1 / vertex_count", "--send", "r / out_degree", "--rounds", 3)
        update = "r=0.85 * received + (1 - 0.85 * sum(received)) / vertex_count"
        expect(columns_are(graph.ranks(3)), "iterate", *words, "--update", update)

        ins, outs = graph.in_degrees(), graph.out_degrees()
        x, y = {v: ins[v] - outs[v] for v in ins}, dict.fromkeys(ins, float(len(graph.edges)))
        for number in 1, 2:
            a = graph.merged(lambda source, weight: x[source] * weight, operator.add, 0.0)
            b = graph.merged(lambda source, weight: y[source] - weight, max, -math.inf)
            least = min(x.values())
            x, y = {v: a[v] - least + number for v in x}, {v: max(b[v], x[v]) for v in x}
        words = ("--state", "x=in_degree - out_degree", "--state", "y=edge_count", "--rounds", 2)
        words += ("--send", "a=x * weight", "--send", "b=y - weight", "--merge", "b=max")
        words += ("--update", "x=received.a - min(x) + round", "--update", "y=max(received.b, x)")
        expect(columns_are(x, y), "iterate", *words)

    def _lists(self, graph, expect):
        top = self._draw.choice([1, 3, 100])
        expect(rows_are(graph.inlinks(top)), "inlinks", "--top", top)
        expect(graph.walks(2, 3), "walks", "--walks", 2, "--length", 3)

    def _communities(self, graph, expect):
        run = expect(graph.communities, "leiden", "--sequential-edges", self._draw.choice([50, "2M"]))
        if run.done and graph.edges:
            said, right = run.of("note")[-1]["message"], graph.modularity(run.rows)
            held = abs(float(re.findall(r"-?\d+\.\d+", said)[-1]) - right) < 1e-4 and right > -1e-9
            self._claim("documented-results", held, f"{run} has modularity {right}: {said}")

    def _columns(self):
        """Columns of each type follow their vertices through changes."""
        graph, draw, kept = self._graph, self._draw, ("--graph", self._name)
        some = draw.sample(graph.vertices, -(-len(graph.vertices) // 2))
        odd = [math.nan, math.inf, -math.inf, -0.0, 1e300, -2.5]
        loaded = {vertex: draw.choice([draw.random(), *odd]) for vertex in some}
        spelt = {"nan": "NaN", "inf": "Infinity", "-inf": "-Infinity"}
        rows = [(vertex, spelt.get(str(value), value)) for vertex, value in loaded.items()]
        values = ("--input", self._write("values", rows), "--columns", "0,1", "--default", 7)
        for words in (
            ("pagerank", "--iterations", 2, "--into", "pr"),
            ("components", "--into", "label"),
            ("kcore", "--into", "core"),
            ("graph-load", *values, "--into", "given"),
        ):
            run = self._jobs.run(*words, *kept, **draw.choice([{}, {"partitions": 5}]))
            self._claim("tolerated", run.done, str(run))
        ranks, labels, cores = graph.ranks(2), graph.components(), graph.cores()
        given = dict.fromkeys(graph.vertices, 7.0) | loaded
        export = ("graph-export", "--columns", "pr,label,core,given")
        self._expect(kept, {}, columns_are(ranks, labels, cores, given), *export)

        first = graph.vertices[0]
        new = [f"{first}{n}x" if isinstance(first, str) else draw.getrandbits(n) for n in (3, 40, 64)]
        edges = [(draw.choice(some + new), draw.choice(some[:9] + new), 1.0) for _ in range(40)]
        edges += [(new[2], new[1], 1.0)]
        removed = {first, *draw.sample(some, len(some) // 3)}
        words = ("--changes", self._write("changes", edges), "--no-header")
        words += EDGE_COLUMNS * isinstance(first, int)
        words += ("--removed", self._write("removed", [[vertex] for vertex in removed]))
        run = self._jobs.run("import", *kept, *words)
        self._claim("tolerated", run.done, str(run))
        after = graph.changed(edges, removed)
        expected = {
            v: [ranks.get(v, 0.0), label, cores.get(v, 0), given.get(v, 0.0)]
            for v, label in after.carried(labels).items()
        }
        self._expect(kept, draw.choice([{}, {"partitions": 2}]), rows_are(expected), *export)
        self._expect(kept, {}, columns_are(after.ranks(3)), "pagerank", "--iterations", 3)

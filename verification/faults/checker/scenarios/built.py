"""Jobs that send messages and build graphs, each with several faults at drawn moments."""

import random

from ..ambush import Ambush
from ..references import sundries
from ..references.plain_graph import PlainGraph, columns_are, rows_are, write_edges, write_rows
from ..traffic import Traffic
from .odd_graphs import SPELLINGS


def sundries_under_fire(setting):
    judge, draw = rows_are(sundries.lines()), random.Random(setting.seed)
    with setting.cluster(workers=5, controllers=3, threads=2) as cluster:
        cluster.expect_everyone()
        jobs = Ambush(cluster, setting.files(), setting.seed, strikes=[0])
        jar, store = jobs.own_jar(cluster), {"store": setting.files().location("store")}
        with Traffic(cluster, setting.seed, "--min-workers", 5):
            for every in None, 1, 1, 3, None, 1:
                members = {"jar": jar, "partitions": draw.choice([7, 15, 24])}
                members |= draw.choice([{}, store]) | ({"checkpoint_every": every} if every else {})
                jobs.expect("exactly-once", judge, "Sundries", **members)
                jobs.strikes = [5]


def new_jobs_under_fire(setting):
    """Each must be right without faults, and give the same lines with them."""
    with setting.cluster(workers=5, controllers=3, threads=2) as cluster:
        cluster.expect_everyone()
        jobs = Ambush(cluster, setting.files(), setting.seed)
        for judge, *words in new_jobs(setting.files(), random.Random(setting.seed)):
            jobs.strikes = [0]
            calm = jobs.expect("documented-results", judge, *words, partitions=2)
            jobs.strikes = [3]
            struck = jobs.expect("exactly-once", judge, *words, checkpoint_every=2)
            held = sorted(calm.rows or []) == sorted(struck.rows or [])
            cluster.recorder.claim("identical", held, f"the same lines: {calm}, {struck}")


def new_jobs(files, draw):
    spell, sources = SPELLINGS["urls"], [draw.randrange(20_000) for _ in range(80_000)]
    ends = [(a, (a + int(20_000 * draw.random() ** 8)) % 20_000) for a in sources]
    graph = PlainGraph([(spell(a), spell(b), draw.choice([0.5, 1, 2])) for a, b in ends])
    links = ("--input", write_edges(files, "links", graph.edges, parts=10), "--ids", "text")
    yield graph.communities, "leiden", *links, "--weighted", "--sequential-edges", 20_000
    yield columns_are(graph.cores()), "kcore", *links
    yield graph.walks(2, 12), "walks", *links, "--walks", 2, "--length", 12

    sets = {f"s{n}": dict.fromkeys(draw.sample(graph.vertices, 50), n + 1) for n in range(9)}
    seeds = write_rows(files, "seeds.tsv", [(n, *seed) for n in sets for seed in sets[n].items()])
    judge = columns_are(*(graph.ranks(8, seeds=each) for each in sets.values()))
    yield judge, "pagerank", *links, "--seeds", seeds, "--iterations", 8

    words = ("--state", "r=1 / vertex_count", "--send", "r * weight / out_weight", "--rounds", 20)
    words += ("--update", "r=0.85 * received + (1 - 0.85 * sum(received)) / vertex_count")
    yield columns_are(graph.ranks(20, weighted=True)), "iterate", *links, *words

    # Texts of one topic differ only in case and punctuation, and others share no shingle.
    topics = {f"page-é{draw.getrandbits(50)}": int(8000 * draw.random() ** 3) for _ in range(20_000)}
    firsts = {topic: name for name, topic in sorted(topics.items(), reverse=True)}
    texts = [
        (name, draw.choice([" ", ", "]).join(f"{draw.choice('wW')}{topic}x{n}" for n in range(topic % 30 + 1)))
        for name, topic in topics.items()
    ]
    words = ("--input", write_rows(files, "texts.tsv", texts), "--columns", "0,1", "--ids", "text")
    yield columns_are({name: firsts[topic] for name, topic in topics.items()}), "dedup", *words

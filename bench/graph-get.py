#!/usr/bin/env python3
"""Times Graph.get on a kept graph, and checks each answer against the row that was imported.

    zstdcat CRAWL/part-* | shuf -n 1000 | PYTHONPATH=integrations/python bench/graph-get.py CLUSTER GRAPH

CRAWL is what "tessera generate graph --shape sites --ids urls --rows" wrote.
"""

import sys
import time

import tessera

millis = []
with tessera.Cluster(sys.argv[1]) as cluster:
    graph = cluster.graph(sys.argv[2])
    for line in sys.stdin:
        page, *targets = line.split()
        start = time.perf_counter()
        found = graph.get(page, links=10_000)
        millis.append(1000 * (time.perf_counter() - start))
        if found is None or sorted(found["links"]) != sorted(targets):
            sys.exit(f"wrong answer for {page}: {found}")
first = millis[0]
millis.sort()
median, p90, p99 = (millis[int(len(millis) * share)] for share in (0.5, 0.9, 0.99))
print(f"{len(millis)} right answers, in ms: first {first:.1f}, median {median:.1f}, 90% {p90:.1f}, 99% {p99:.1f}, slowest {millis[-1]:.1f}")

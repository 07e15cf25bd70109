#!/usr/bin/env python3
"""A search team's night, from a crawl to published signals. Each "# %%" begins a notebook's cell.

usage: night.py CLUSTER_DIRECTORY CRAWL URL_COLUMN,LINKS_COLUMN SEEDS_CSV
"""

# %% The crawl is Parquet, with a page's url and the list of its outlinks. A seed has a set, an id and a weight.
import sys

import pandas

import tessera

directory, crawl, columns, seeds_file = sys.argv[1:]
cluster = tessera.Cluster(directory)
seeds = pandas.read_csv(seeds_file)

# %% The links are parsed and numbered once. On later nights, web.change(...) merges the day's pages.
web = cluster.graph("web").load(crawl, ids="text", columns=columns)

# %% PageRank, and then all the sets of seeds in one pass. The set "trusted" gives the column from_trusted.
web.pagerank(into="pr")
web.pagerank(seeds=seeds, into="from")

# %% Spam mass is the share of a page's rank that trusted pages do not explain.
web.assign(spam_mass="max(0, 1 - from_trusted / pr)", doubtful_rank="spam_mass * pr")
print(web.top("doubtful_rank", 5, columns=["spam_mass"]).to_pandas())

# %% A ranking of our own: pages pass on less the more spam mass they have, and all share what is held back.
web.iterate(
    state={"score": "pr"},
    send="score * (1 - spam_mass ** 2) / out_degree",
    merge="sum",
    update={"score": "0.85 * received + (1 - 0.85 * sum(received)) / vertex_count"},
    rounds=30,
)

# %% One table has all of a page's signals, so the URLs are spelt only once.
web.drop_columns("doubtful_rank").export(publish="signals")

# %% The ranks of hosts, and each page's best backlinks from other hosts.
web.pagerank(by="host", publish="host-ranks")
web.inlinks(top=10, order_by_column="score", internal_weight=0, publish="backlinks")

# %% Any program can now look them up.
print(cluster.table("host-ranks").top(3))
best, score = web.top("score", 1)[0]
print(best, score, cluster.table("backlinks").get(best))

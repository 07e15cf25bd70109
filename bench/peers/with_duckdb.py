"""Usage: with_duckdb.py INPUT OUTPUT TEMP. The main job as a user could run it on one machine.

DuckDB numbers the URLs, and SciPy multiplies on all cores. Ranks are plain doubles, and nothing is saved on the way.
"""
import os
import sys
from concurrent.futures import ThreadPoolExecutor

import duckdb
import numpy as np
from scipy.sparse import coo_array

ROUNDS, DAMPING = 30, 0.85

source, output, temp = sys.argv[1:]
threads = len(os.sched_getaffinity(0))
db = duckdb.connect(config={"threads": threads, "temp_directory": temp, "preserve_insertion_order": False})
db.sql("set enable_progress_bar = false")

db.read_csv(f"{source}/*.zst", columns={"line": "varchar"}, delimiter="\x01", quotechar="", header=False, auto_detect=False,
            max_line_size=8_000_000).project("string_split(line, ' ') urls").create_view("rows")
db.sql("create table pages as select url, (row_number() over () - 1)::int id from (select distinct unnest(urls) url from rows)")
# The planner cannot know how long the lists are, and would build its hash table on the links.
db.sql("set disabled_optimizers = 'join_order,build_side_probe_side'")
links = db.sql("""select s, t.id t from (select p.id s, unnest(urls[2:]) url from rows join pages p on p.url = urls[1]) l
    join pages t on t.url = l.url""").fetchnumpy()

count = db.sql("select count(*) from pages").fetchall()[0][0]
degrees = np.bincount(links["s"], minlength=count)
has_links = degrees > 0
slots = (np.cumsum(has_links) - 1).astype(np.int32)
degrees = degrees[has_links]


def matrices(sources: np.ndarray, targets: np.ndarray) -> tuple[coo_array, coo_array]:
    """The links to pages that have links, which all rounds but the last need, and all links."""
    sources, inner, ones = slots[sources], has_links[targets], np.ones(len(targets))
    among = slots[targets[inner]], sources[inner]
    return (coo_array((ones[:len(among[0])], among), shape=(len(degrees), len(degrees))),
            coo_array((ones, (targets, sources)), shape=(count, len(degrees))))


with ThreadPoolExecutor(threads) as pool:
    pieces = list(pool.map(matrices, *(np.array_split(links[column], threads) for column in "st")))
    ranks = np.full(len(degrees), 1 / count)
    for done in range(ROUNDS):
        sent, jump = ranks / degrees, (1 - DAMPING * ranks.sum()) / count
        ranks, *others = pool.map(lambda piece: piece[done == ROUNDS - 1] @ sent, pieces)
        for other in others:
            ranks += other
        ranks = DAMPING * ranks + jump

db.register("result", {"id": np.arange(count, dtype=np.int32), "value": ranks})
db.sql("select url id, value from pages join result using (id)").write_parquet(output, compression="zstd", per_thread_output=True)

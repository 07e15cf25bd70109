"""Usage: with_duckdb.py INPUT OUTPUT TEMP. What a user could do on one machine instead.

DuckDB numbers the URLs, and SciPy multiplies on all cores. Ranks are plain doubles.
"""
import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import duckdb
import numpy as np
import scipy.sparse

source, output, temp = sys.argv[1:]
threads = len(os.sched_getaffinity(0))
db = duckdb.connect(config={"threads": threads, "memory_limit": "20GB", "temp_directory": temp,
                            "max_temp_directory_size": "5GB", "preserve_insertion_order": False})
db.sql("set enable_progress_bar = false")
began = time.time()


def lap(stage: str) -> None:
    print(f"{stage} {time.time() - began:.1f} s", flush=True)


db.sql(f"""create view rows as select string_split(line, ' ') urls
    from read_csv('{source}/*.zst', columns = {{'line': 'varchar'}}, delim = chr(1), quote = '',
                  header = false, auto_detect = false, max_line_size = 8000000)""")
db.sql("""create table pages as select url, (row_number() over () - 1)::int id
    from (select distinct unnest(urls) url from rows)""")
lap("numbered")
db.sql("set disabled_optimizers = 'join_order,build_side_probe_side'")
links = db.sql("""select s, t.id t from (
        select p.id s, unnest(urls[2:]) url from rows join pages p on p.url = urls[1]) l
    join pages t on t.url = l.url""").fetchnumpy()
lap("joined")

count = db.sql("select count(*) from pages").fetchone()[0]
degrees = np.bincount(links["s"], minlength=count)
has_links = degrees > 0
slots = (np.cumsum(has_links) - 1).astype(np.int32)
degrees = degrees[has_links]


def matrices(sources: np.ndarray, targets: np.ndarray) -> tuple[scipy.sparse.coo_array, scipy.sparse.coo_array]:
    """Links to pages with links, for 29 rounds, and all links, for the last."""
    sources, inner, ones = slots[sources], has_links[targets], np.ones(len(targets))
    among = slots[targets[inner]], sources[inner]
    return (scipy.sparse.coo_array((ones[:len(among[0])], among), shape=(len(degrees),) * 2),
            scipy.sparse.coo_array((ones, (targets, sources)), shape=(count, len(degrees))))


with ThreadPoolExecutor(threads) as pool:
    pieces = list(pool.map(matrices, *(np.array_split(links[c], threads) for c in "st")))
    ranks = np.full(len(degrees), 1 / count)
    for done in range(30):
        sent, jump = ranks / degrees, (1 - 0.85 * ranks.sum()) / count
        ranks, *others = pool.map(lambda piece: piece[done == 29] @ sent, pieces)
        for other in others:
            ranks += other
        ranks = 0.85 * ranks + jump
lap("ranked")

result = {"id": np.arange(count, dtype=np.int32), "value": ranks}
db.sql(f"""copy (select url id, value from pages join result using (id)) to '{output}'
    (format parquet, compression zstd, compression_level 1, per_thread_output)""")
lap("written")

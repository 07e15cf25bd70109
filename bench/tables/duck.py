"""duck.py KIND ZIPF FETCH COUNT KEYS THREADS

The work of TableOps as GROUP BY or a join, over an in-memory table. Making the keys is not timed.
"""
import sys
import time

import duckdb
import numpy as np

kind, zipf, fetch, count, keys, threads = map(int, sys.argv[1:])
U = np.uint64


def mix(x: np.ndarray) -> np.ndarray:
    x = (x ^ x >> U(30)) * U(0xbf58476d1ce4e5b9)
    x = (x ^ x >> U(27)) * U(0x94d049bb133111eb)
    return x ^ x >> U(31)


def keys_from(start: int) -> np.ndarray:
    r = mix(np.arange(start + 1, min(count, start + 65536) + 1, dtype=U))
    n = ((r >> U(32)) * U(keys) + ((r & U(0xffffffff)) * U(keys) >> U(32))) >> U(32)
    n = n >> ((r & U(0xffff)) * U(keys.bit_length()) >> U(16)) if zipf else n
    return n if kind == 1 else mix(n + U(1))


db = duckdb.connect(config={
    "threads": threads, "memory_limit": "12GB", "preserve_insertion_order": False, "autoinstall_known_extensions": False, "temp_directory": ""})
key = "'http://example.org/page/' || k" if kind == 1 else "k"
columns = range(16 if kind == 2 else 1)
ones = ", ".join(f"1::{'double' if kind == 2 else 'int'} as v{c}" for c in (range(1) if fetch else columns))
source = {"k": np.concatenate([keys_from(start) for start in range(0, count, 65536)])}
db.execute(f"create table t as select {key} as k, {ones} from source")
if fetch:
    numbers = np.arange(keys, dtype=U)
    source = {"k": numbers if kind == 1 else mix(numbers + U(1)), "n": numbers}
    values = ", ".join(f"n::{'double' if kind == 2 else 'bigint'} as v{c}" for c in columns)
    db.execute(f"create table d as select {key} as k, {values} from source")
    total = "+".join(f"d.v{c}" for c in columns)
    query = f"select 0, sum(({total})::bigint) // {len(columns)} from t join d using (k)"
else:
    total = "+".join(f"s{c}" for c in columns)
    sums = ", ".join(f"sum(v{c}) s{c}" for c in columns)
    query = f"select count(*), sum((({total}) // {len(columns)})::bigint * s0::bigint) from (select {sums} from t group by k)"
del source

seconds = []
for _ in range(2):
    began = time.process_time()
    distinct, checksum = db.execute(query).fetchall()[0]
    seconds.append(time.process_time() - began)
print(f"ns={min(seconds) * 1e9 / count:.0f} answer={distinct}/{checksum}")

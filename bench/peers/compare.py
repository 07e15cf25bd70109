"""Usage: compare.py ONE OTHER LIMIT. Fails unless two folders of Parquet rank the same ids, within LIMIT.

The distance is the sum of the differences, after each side has been scaled to a sum of 1.
"""
import sys

import duckdb

one, other, limit = sys.argv[1:]
for name, folder in ("one", one), ("other", other):
    duckdb.read_parquet(f"{folder}/*.parquet").project("#1 as id, #2 as value").create_view(name)
ids, matched, distance = duckdb.sql("""
    select count(*), count(one.id = other.id),
           sum(abs(one.value / (select sum(value) from one) - other.value / (select sum(value) from other)))
    from one full join other on one.id = other.id""").fetchall()[0]
right = ids == matched and distance <= float(limit)
print(f"ids={ids} distance={distance:.2g} answer={'same' if right else 'WRONG'}")
sys.exit(not right)

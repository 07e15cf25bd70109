"""Times a published table's way into pandas against its job's Parquet output, and compares the rows.

    python frames.py CLUSTER TABLE PARQUET_DIRECTORY
"""

import sys
import time

import pandas

import tessera

cluster, name, output = sys.argv[1:]
table = tessera.Cluster(cluster).table(name)
for _ in range(6):
    began = time.monotonic()
    from_parquet = pandas.read_parquet(output)
    between = time.monotonic()
    from_table = table.to_pandas()
    print(f"Parquet {between - began:.2f} s, table {time.monotonic() - between:.2f} s")
key = from_table.columns[0]
pandas.testing.assert_frame_equal(*(each.sort_values(key, ignore_index=True) for each in (from_parquet, from_table)), check_exact=True)
print(f"The same {len(from_table)} rows, which take {table.info()['bytes']} bytes in the table")

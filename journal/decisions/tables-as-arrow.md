# Published tables as Arrow

Date: 2027-01-08. Status: standing. It misses its aim.

## The problem

`scan()` reads JSON, a row at a time. The aim was a DataFrame within three times the time of reading the same rows from Parquet.

## What was built

A controller turns each segment into an Arrow IPC stream, in one pass that measures and one that copies. Python asks for six at a time, and uses the bytes where they are.
Only `arrow-format` is used, for the headers: Arrow's vectors need memory outside the heap. Serving Parquet was weighed and not built, since it adds an encoding to the time that it is compared with.

`bench/published/frames.py` read the ranks of 4,617,163 URLs, which take 402 MB in the table and 107 MB in Parquet. Three controllers, four workers and Python shared four cores of a machine with a load of about 100.

| Way | Seconds |
|---|---|
| `pandas.read_parquet`, 12 runs | 0.17 to 0.23 |
| `to_pandas`, alternating with those, and with the same bits | 1.58 to 2.39 |
| `scan()` alone, one run | 15.9 |

That is eight times as fast as before, and **ten times Parquet's time**. Two, four and eight requests at a time took 3.0, 2.5 and 2.2 s under the profiler.

The read takes about 5.5 core-seconds, against 0.6 for Parquet: 1.5 on the workers, 1.4 on the leader, 1.4 on the controller that answers, and 1.1 in Python. No one place holds it.
The rows pass uncompressed through three TLS connections, and are copied several times at each. Writing Arrow is a quarter of the samples in Java on a leader that also answers.

## A copy in Parquet

On 8.9M URLs Python alone took 2.5 core-seconds to receive the rows, against 1.2 to read the Parquet. So no saving of copies could reach the aim; only fewer bytes could. Blocks in the order of their hashes compress poorly, and every lookup would pay for it.

Each executor therefore also writes its rows as Parquet, in the order in which the job made them, as further segments of its shard. Repair and backups needed no change. It adds a quarter to the bytes of a table of ranks, so only large tables that are mostly text keys get it. What it adds to the time of publishing was not measured alone.

| Seconds | `read_parquet` | `to_pandas` |
|---|---|---|
| 8.9M URLs on four busy cores, from the rows | 0.30 to 0.41 | 3.0 to 3.4 |
| The same, from the copy | 0.31 to 0.38 | 1.06 to 1.36 (**3.3 times**) |
| The URLs of 500M links on 16 quiet cores, from the copy | 1.21, 1.19, 1.05 | 5.5, 6.3, 4.9 (**4.6 times**) |

## Large `top` and `get_all`

Rows are placed by hash, so Python asks each segment for somewhat more than its share of the best, and asks again for twice as many if one may hold more. Pages behind a cursor would each have read the whole table.
`top(100000)` took 2.2 s, and `get_all` of those keys 1.3 s, in single runs.

## What is left

- The bytes still pass from a worker to the leader, and from there to the controller that answers, even if that is the leader itself. Reading from the workers directly would save about a fifth of the processor time, and let all controllers share the work.
- Tables of numbers, of many columns or of lists have no copy.

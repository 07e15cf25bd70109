# An independent check of what is new in 0.4.0

2027-01-10. Real processes on three cores of an overloaded machine, with four workers, so only answers were judged. The builds were 8c5c3ee19 (A), and abaa1f031 with the fix below (B).

**No loss or wrong answer was found.** One regression was, and is fixed: once Python had abandoned a table `python-result-*` for a day, `top`, `to_pandas` and `to_arrow` were refused for all other `submit` credentials, and left their own tables behind. `SharingIT` tests that.

| What | Run | Result |
|---|---|---|
| Frontier with a store, 256 partitions and about 9,000 segments (A) | Begun on 0.3.0 and upgraded. Under puts: two leaders killed, a worker and its disk lost, everything killed, a backup, three controllers grown to five, a start from the store | All 360,000 acknowledged URLs listed once, with their metadata. The restored backup had all 153,000 that were acknowledged before it |
| Frontier without a store, 16 partitions (B) | Under puts: a worker and its disk lost, the leader killed with a worker, everything killed | All 1,230,000 |
| `graph get` from Python (A) | Text ids, 30 of them odd (`..`, `%2F`, NUL, a line break, 3,000 characters), and sparse signed numbers. After changes, on a derived graph, with NaN and infinities, with one worker dead and one paused, and with two dead | 720 answers equal a plain model |
| `--where` (A) | PageRank (7 runs) and components (5) against NumPy and a union-find, also after changes and with a worker killed. Exports, `top`, `import --keep`, empty selections, a replaced column | All equal. A job on no vertex is refused |
| Owners (A) | Cancel, `--rerun`, publish, import, changes, drop and restore of another's. Columns by `assign`, and by the fields of `--into` | All refused |
| PageRank of 3M links as URLs and 6M as numbers (B) | Eight runs with a fault while partitions were built or laid out: kills of one or two workers, an executor, or the leader with a worker; pauses | The bits of a calm run on A |
| Priorities (B) | A lower job gave way at round 676 of 700 | It went on, and had the bits of the higher one |

The model was wrong twice. It dropped the links to a removed page, which the manual keeps; it was corrected and run on a new seed. Two runs of components tested a column that the job before had replaced; they are not counted, and another run covers that case.

In five more tries the lower job ended before it gave way. In the run above, 34 s passed between the higher job's command and its admission, against 10 s for the lower one. The overload may explain that, but it was not shown.

## Not checked

- Faults while a job gives way, and giving way during a load.
- Whether differences were in fact written to ZooKeeper, or segments joined: only the workloads were chosen for that. No file had a fourth copy in the first frontier's sampled log, and no URL was leased or completed.
- `graph get` from the command line or another HTTP client, dense numeric ids, and graphs of over 6,000 vertices.
- The scripts of 0.3.0's documents, other than through the Python calls above.
- Faults at random times in the output of PageRank, HDFS, S3, and anything after abaa1f031.

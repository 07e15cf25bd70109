# An independent check, up to 684ca036

**No run lost acknowledged data, hung, or gave a wrong answer under faults.** Four inputs gave a misleading result with exit status 0 and no fault, and all four are fixed.
The check was repeated on 684ca036. A later commit, 3a532176, only makes reports of progress cheaper, and got three parts. Most older scenarios were [not run](#not-run).

## What it found

Each is fixed. The fixes of 1 to 5 and of the booleans were tried again with the same input.

1. **Sets of seeds got each other's column names.** The sets `a-b` and `a_b` became `t_a_b` and `t_a_b_2`, and `é` became `t__`, with no note.
2. **A file with only one set saved the column `t`, and not `t_SET`,** so a script would have read an older column.
3. **Python took `seeds=clicks.value_counts()` for a list of ids,** and ranked from the wrong pages. Such a series is now refused.
4. **A formula ignored a kept column named like one of its own words,** such as `out_degree`. Such a name is now refused.
5. Formulas refused ids of 2^63 and more.
6. `--merge` without `--send` was ignored, the states `a` and `A` gave a stack trace, an id outside the graph got no warning, and `add_columns` failed on booleans.

The manual now also says that `add_columns` takes NaN as missing, that the job `graph-export` needs `--columns`, and that a numeric label outlives its vertex.

## The runs

They ran on four cores of one machine, and from 684ca036 on eight. Those were shared, with load averages of up to 217 on the machine's 32 cores. Up to four clusters ran at a time. A number is the count of faults.

| Commit | Seed | Parts | Outcome |
|---|--:|---|---|
| bd261cba | 59101 | `loading_text` (19) | Held |
| bd261cba | 59101 | `moves_of_ranks` (15) | Stopped to free its cores, after three right outputs of four. No verdict |
| bd261cba, a474530b | 59102, 59103 | `odd_graphs_on_three_workers` | **Failed** by the check's mistakes (a), and the second also by find 5. Both were stopped |
| a474530b | 59104 | `sundries_under_fire` (25), `kept_urls_under_fire` (20) | Held |
| a474530b | 59105 | `odd_graphs_on_three_workers` | **Failed** by find 5, and by the check's mistakes (b), which then crashed it |
| a474530b | 59106 | `kept_graph_in_a_store` (6) | **Failed** by the check's mistake (c), and was stopped |
| a474530b | 59107 | `kept_numbers_under_fire` (24), `versions_under_fire` (11) | Held |
| a474530b | 59108 | `kept_graph_races` (4), `kept_graph_in_a_store` (6) | Held |
| 80a2b552 | 59109 | `new_jobs_under_fire` (16), `odd_graphs_on_one_worker` | Held |
| 80a2b552 | 59110 | `odd_graphs_on_three_workers`, `missing_mount` (2), and the case `circle-of-loans-fails-a-lender` | Held |
| **684ca036** | 59120 | `kept_urls_under_fire` (25), `kept_graph_in_a_store` (6), `versions_under_fire` (11), `kept_graph_races` (4) | Held |
| **684ca036** | 59121 | `sundries_under_fire` (25), `phases_on_s3` (13), `moves_of_ranks` (16) | Held. 158 parts on S3 were kept across a fault, and the ranks had the bits of 0.1.0 |
| **684ca036** | 59122 | A main cluster (6 of 40) | Stopped after 12 minutes, since it could not have ended in the time left. Nothing was read back, so there is no verdict |
| **684ca036** | 59123 | `odd_graphs_on_three_workers`, `new_jobs_under_fire` (12), `loading_text` (19) | Held |
| **684ca036** | 59124 | A main cluster (14), with cuts, a power loss, and full, hung and corrupt disks | Held, for 1,013 saved updates, 5,688 leases, 1,655 reads of tables, 7 batch jobs and 4 backups |
| 3a532176 | 59130, 59131, 59132 | `kept_numbers_under_fire` (25), `store_on_s3` (8), `--short` (14) | Held |

- (a) It gave an empty input, and then an ambiguous `--where`. Both were rightly refused.
- (b) One id ended in a space, which TSV trims. And its model dropped a numeric label with its vertex, where the manual spoke only of URLs.
- (c) It rolled back a graph with a lost column that had no older copy, which was rightly refused. The scenario now loses a column, and then a change. These corrections were accepted by [a later check](changed-tests-0.3.0.md).

The counters once saved no update for 56 s, in `kept_numbers_under_fire`, whose faults follow each other closely and whose cores were overloaded. That was not looked into.

| Commit | The simulator's seeds | Run | Failed |
|---|---|--:|---|
| 8e8f1c2f | From 591,000,000 in 8 ranges | 420 | None in four ranges. The check's copy of the simulator could not find an optional library: one range did not start, and 97 seeds of three failed. Only the last failure of each was read, and named that library |
| **684ca036** | From 592,000,000 in all 17 ranges | 1,700 | None |

### Outside the scenarios

| Commit | What | Outcome |
|---|---|---|
| **684ca036** | PageRank of 100M links of URLs, as text and as Parquet, in heaps of 768 MiB. A worker and two executors were killed in each | The bytes of 0.1.0 |
| **684ca036** | `inlinks`, `walks`, `kcore` and `leiden` of about 6M links on four heaps of 256 MiB, with 1, 0, 2 and 3 kills | The bytes of one worker with 3 GiB |
| a474530b | The same on two such heaps, and PageRank of about 9M links of URLs, with no kill | The same bytes, but `leiden` said after 89 rounds that it needed three workers |
| a474530b, **684ca036** | 150 empty, small, large and compressed files on S3, and Parquet there | The bytes of 0.1.0 on local files |
| a474530b, **684ca036** | pyarrow's nested strings in six layouts; anchors through Parquet, Arrow, `scan` and `get_all`; frames in and out | Equal to plain loops, but for finds 3 and 6 |
| a474530b, 80a2b552 | About 130 small jobs and commands: NaN, infinities, options in combination, `--attach`, `--keep-versions` | Finds 1, 2, 4 and 6 |

## Changed tests

| Test | Verdict |
|---|---|
| `NumberingTest.everyDeathCostsOnlyTheDeadWorkersSplits`, and two deleted tests of replicas in `StagesTest` | **Weaker about cost, as the code is.** They showed that from the third death on no input is read again. `MovesTest` shows that only for deaths among the rounds. The new counts are exact |
| `JobProcessesTest` | Stricter where a job must now wait and then run. **Two assertions are looser:** a job that fits no heap restarts at most three times, where it was exactly three; and the batch job that yields to a serving one need only not be running, so it may wait or fail |
| `verification/faults/moves` | Stricter in aiming twelve faults at the phases of a move. **It has fewer random faults,** since both kinds share the 600 rounds, and nothing demands any |
| `LocalFilesTest` | It damages every file in place of one, with the same seed and assertions. **Slightly weaker:** it passes if any one of them is checked |
| `circle-of-loans-fails-a-lender` | Stricter in that no job may fail. It no longer makes sure that memory ran short, though it did in this check's run |
| `StoredFormatsTest` | As strict: the bytes and the comparison are unchanged. Two of the system's hash seeds were chosen to give the specimens' order |
| `LoadFaultsTest`, `LargeLoadTest`, the decisions of `StagesTest`, `PlantedBugsTest`, `MovesTest`, `RangePartitionerTest`, `versions-and-frontier` | As strict. They follow steps, rules and defaults that changed on purpose |
| The differences in `ChainTest` and `chains.py`, and fetching ahead in `StagesTest` | Deleted with their code. `chains.py` keeps its faults and all other claims |

## Not run

No scenario ran that is not named above, and the main cluster had 14 faults where a whole check has 200. That leaves out the voters, stripes, chains, HDFS, upgrades, 130 workers and real machines.
Kept graphs, versions and the new jobs met no cut, power loss, full disk or `drain`, and no cluster of over five workers. The store of kept graphs was a directory that was away, but never slow.
Python met no fault, and S3's read-ahead no aimed one. Reserved heaps had only their one case. Faults struck at drawn moments, and some may have come after their job's end.

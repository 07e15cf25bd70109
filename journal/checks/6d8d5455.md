# An independent check, up to 6d8d5455

**It found one loss of acknowledged updates, with `--store`, which is fixed.** No run gave a wrong or stale answer.
6d8d5455, the last commit to change the system, got only [the parts in bold](#the-runs). Several runs missed a limit on progress, and most older scenarios were [not run](#not-run).

## What it found

1. **With `--store`, disks that were put back lost their files.** Workers started once with empty disks, and got a part of a serving job's files from an older copy in the store, under new names.
   The real disks then deleted theirs, and the job could not be resumed. e3219f10 fixed it. The case is `store-repair-deletes-disks-that-are-put-back`.
2. **A batch job went back to an older copy in its store though no worker had failed** (seed 12581000082). e3219f10 fixed it.
3. **A serving job that had failed for lost disks did not offer `--from-store`.** e3219f10 fixed it.
4. **Two executors that crashed in different ways failed a job** (seed 31583000034). The check first blamed the simulator. 0d0f7f89 fixed the system.
5. **A worker that gets SIGTERM while it is still starting exits with 143, not 0.** That was seen once, 2 s after a start on a busy machine, and cost only an ordinary fault. The known issue is `notice-to-a-starting-worker-is-a-kill`.

## The runs

All ran on eight shared cores of one machine, whose 32 cores had load averages of 40 to 165. Up to four clusters and the simulator ran at a time. A number is the count of faults.

| Commit | Seed | Parts | Outcome |
|---|--:|---|---|
| 8ed58565 | 58101 | A main cluster (2) | **Failed on `progress`** (a): PageRank moved after 74 s of the 60 allowed, and one key was not read back at the end. With so few faults, the check of evictions proved nothing |
| 8152fab7 | 58102 | `nights_of_urls` (15), `loading_text` (22) | Held |
| 8152fab7 | 58103 | `serving_from_a_store` (7) | **Failed:** finds 1 and 3. Stopped by hand |
| 8152fab7 | 58103 | `moves_of_the_ledger` (14) | **Failed on `progress`** (b). Stopped by hand |
| 8152fab7 | | The case of find 1, and its control | **Showed the loss.** The control held |
| 7e20cab7 | 58104 | `moves_of_ranks` (16), `moves_of_changes_and_centroids` (17), `store_in_files` (17), `store_on_s3` (8) | Held |
| 7e20cab7 | 58104, 58105 | `tables_in_a_store` (7 each), and with the second seed `store_on_hdfs` (0) | **Failed, by the check's mistakes** (c) |
| 7e20cab7 | 58105 | `copies_after_notice` (12) | Held |
| fa3ddd6f | 58106 | `serving_from_a_store` (7), `tables_in_a_store` (8), and the case of find 1 | Held |
| fa3ddd6f | 58106 | `moves_of_the_ledger` (7) | **Failed on `progress`** (b). Stopped by hand |
| fa3ddd6f | 58107 | `store_on_hdfs` (8) | Held |
| fa3ddd6f | 58107 | `notice_under_load` (16) | **Failed on `progress`** (a): one k-means job did not move within 60 s. All else held, for 6,129 updates, 29,922 leases and 46 batch jobs |
| fa3ddd6f | 58108 | `missing_mount` (2), `three_voters_forget` (14) | Held |
| fa3ddd6f | | By hand: a kill, a pause and notice while Parquet is written | DuckDB read the 470,483 ranks of 0.1.0 each time, bit for bit |
| a0b28313 | 58110 | `chains_on_disks` (1), `chains_with_a_store` (10), `chains_in_checkpoints` (10) | **Failed:** the first two by the check's mistakes (d), the third by find 5. All four outputs were right |
| 0d0f7f89 | 58112 | `chains_on_disks` (8) | **Failed, by the check's mistake** (d). Both outputs were right |
| 0d0f7f89 | 58111, 58112 | `notice_under_load` (2), `serving_from_a_store` (5) | Stopped by hand, for the next commit. No verdict |
| **6d8d5455** | 58113 | `serving_from_a_store` (7), `tables_in_a_store` (8) | Held |
| **6d8d5455** | 58114 | `chains_with_a_store` (10), `chains_on_disks` (8) | Held |
| **6d8d5455** | 58115 | `moves_of_cleaned_links` (25), `moves_of_the_ledger` (16) | Held |
| **6d8d5455** | 58116 | `--short` (12) | **The check crashed,** as it copied the state directory of an erased worker that had not made one yet. Jobs were abandoned and nothing was read back, so `progress` and `url-never-lost` failed. Not run again |

| Commit | The simulator's seeds, in each of up to 14 ranges | Run | Failed |
|---|---|--:|---|
| 8152fab7 | From 581,000,000 | 500 | Find 2. Other ranges could not run, since the check's copy of the simulator lacked a library |
| 8152fab7 | From 581,001,000 | 1,700 | 12581001077: the invariant did not know files in a store |
| fa3ddd6f | From 583,000,000 | 1,700 | Find 4 |
| 0d0f7f89 | From 584,000,000, and the three that had failed | 1,003 | None |
| **6d8d5455** | From 585,000,000 | 2,550 | None |

- (a) Both happened while other clusters or a build were started on the same cores, and every job went on and ended rightly. No run on quiet cores has confirmed that cause.
- (b) Its 1,200 rounds outlasted the 180 s that a job gets after its last fault. On those cores 150 rounds took 17.3 s, and 17.9 s with 0.1.0. It now has 300 rounds, and another reader accepted that change.
- (c) A job was submitted while its store was away, and was rightly refused. Then the scenario ended with the table destroyed; it now puts the disks back. The third ran its reference before it had a network.
- (d) A fault struck a worker that had no state directory yet, and twice a job ended before its last fault. The scenario now waits for every node, and starts another job. Those changes were accepted by [a later check](changed-tests-0.3.0.md).

## Changed tests

| Test | Verdict |
|---|---|
| `SlowMachinesTest.threeMachinesThatAreSlowInDifferentWaysAreAllLeftOut` | Was weaker, since it took its expected count from the outcome. Strict again since 465f5f26 |
| `ArithmeticTest` | **Weaker:** nothing asserts any more that a round's `cost` is the exact sum of the distances |
| `YarnIT.workerIsGivenBackWhenItsMachineIsToBeDecommissioned` | **Deleted with no replacement** in 568eb666, since its command hung. It was new in 02ab6066 |
| Python's test of an answer that takes long | **Narrower:** only `top` is shown to be waited for |
| `ShortcutsTest` (new) | On saturated links it ignores workers that are left out as slow. Its twin on an idle network ignores nothing, and all check the output. Accepted |
| `PageRankTest`, with a tolerance; two other tests of `SlowMachinesTest`; `AssignmentTest`; `HopPolicyTest` | They follow rules that changed on purpose, and are as exact as those allow |
| `SavedMeansDurable` | As strict: only a batch job may turn to its store, and only where it could give its checkpoint up |
| `JobProcessesTest` (eb0e8ed4), `WatchingIT` (ee99011b) | As strict: each waits for what it had assumed, with the same assertions. 5fc13726 changes no test |
| `NumberingTest`, `MountTableTest`, `PlantedBugsTest`, the two scenarios of three voters, and the cases' move to a library | As strict, or stricter |
| `UnmountedDiskTest`, `DifferencesTest`, `NewWorkersTest` | Deleted with their code. `MovesTest` has tests of the new rule for moves, of which only the names were read |

## Not run

No scenario ran that is not named above, and no whole main cluster reached its count of faults. That leaves out most cuts and power losses, stripes, output on HDFS and S3, 130 workers, relays and their shortcuts, and real machines.
Nothing here checks Iceberg, Delta, k-means with a large k, or the rule for `/etc/fstab`. Moves were cut at drawn moments, some of them too late, and not at each step. Chains met a kill of every node, but not `cluster down`.

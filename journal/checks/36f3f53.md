# A partial check of 36f3f53

**The check failed in four of its 22 parts.** No update was lost or doubled, no read was stale, and no finished job's output was wrong.
It ran once, for 15 minutes, on 14 cores of a shared machine. That was too few for six clusters at once: the load average reached 250.

```sh
faults/check PACKAGE DIR --faults 130 --clusters 1 --seed 10601 --beside 4 --only 10601 hostile_jobs five_controllers \
  outside_record_and_checkpoints racks store_refuses ranks_replaced_in_place commands down_and_up old_controllers \
  erased_controllers two_lost_together two_lost_in_turn absent_holders restart_after_short_silence large_answers \
  steadily_slow_worker slow_from_the_start full_and_hung_disks large_pieces whole_model loading_numbers
```

| Faults | On the leader | Updates saved | Reads | Leases | Batch jobs | Longest time with no save |
|--:|--:|--:|--:|--:|--:|--:|
| 232 | 64 | 27,280 | 25,287 | 91,742 | 238 | 46.7 s |

## What failed

None of these was fixed when this was written.

1. **A slow worker was never named, and kept its partitions** (`steadily_slow_worker`). The worker runs a seventh of the time. To rule
   out the load, the scenario was run once more, alone, and failed in the same way: PageRank took 21.5 s instead of 7.0 s, with the
   right answer. The scenario last held on d74cf5e, and had not been run since. The cause is not known.
2. **Two of the 25 jobs in `hostile_jobs` did not fail within 30 s.** Both fill the driver's heap, which took 47 s and 28 s on the
   overloaded cores. Both drivers were also still running 10 s later. The first driver was then started again, and its job failed only at
   the second `OutOfMemoryError`, although `docs/operations.md` says that it fails at once. The scenario was not repeated.
3. **One of three ledgers in `racks` ran out of time** at round 143 of 150. It had recovered from its checkpoint and was advancing, at about
   2 s a round. The other two finished with the right answer as the load fell.
4. **The port probe reported that two workers admitted a foreign certificate** (seed 10601). This is probably the probe's error: with TLS 1.3
   it counts 3 s of silence as admission, and the load average was near 200. The logs do not settle it. Afterwards, on an idle cluster of two
   workers, the same probe was refused 200 times of 200 with a foreign certificate, and admitted with the cluster's own.

## Published tables

`faults/check` does not cover them, so a separate script drove the command line for eight minutes (seed 10602; three controllers and five
workers). It published 189 versions of a table of 30,001 rows, in which every row names its version. Beside that it made 849 reads:
294 with `get`, 340 with `top` and 215 with `export`.

| Fault | Times |
|---|--:|
| The leader killed | 11 |
| One or two workers killed | 9 |
| Two workers' disks erased, just after a version was acknowledged or repaired, with no job running | 8 |
| The leader and a worker killed | 4 |
| The leader paused for 10 s | 4 |
| Every node killed | 4 |

No job or read failed. No read mixed versions, lacked a row, or gave a version older than one already acknowledged or read. After each
erasure the whole version was exported, and `table list` returned to three copies.

## Not run

- 33 of the 54 scenarios: all that the command above does not name. They include HDFS, S3 and `many_workers`, which has not been run since
  it grew to 130 workers.
- For published tables: power loss, network cuts, corrupt files, racks, `drain`, `drop`, the Java client, and reads by other jobs.

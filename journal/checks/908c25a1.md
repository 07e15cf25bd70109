# The whole check, on 908c25a1

**The check failed.** On 132 machines the cluster was too slow to recover, and two of the 60 parts of `faults/check` failed.
No update was lost or doubled, no read was stale or mixed versions, and no finished job's output was wrong.
It ran once, with seed 30711. `many_workers` was not run, because it needs more memory than any one machine had.

| Run | Faults | On the leader | Updates saved | Reads | Leases | Batch jobs | Versions published | Reads of them | Backups restored | Longest time with no save |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| `faults/machines` | 369 | at least 15 | 1,235 | 1,189 | 5,845 | 3 | 15 | 12,905 | 7 | 251.7 s |
| `faults/check` | 627 | 235 | 54,339 | 49,938 | 146,429 | 553 | 198 | 23,365 | 54 | 15.9 s |

## On real machines

There were 132 one-core VMs with a worker each, three controllers with three cores each, one VM for the clients and one for HDFS.
Jobs had 192 partitions. The faults lasted eight minutes:

- 345 from the timetable, in 15 bursts: 151 kills, 92 pauses, 32 slowed nodes, 30 full and 20 damaged disks, and 20 faults of drivers, executors and sidecars.
- 17 from outside, during the bursts: 7 cuts, and 6 slow links, 2 lossy links and 2 slow disks.
- 7 afterwards: each controller cut off, the clocks of 14 machines stepped by an hour or three days, everyone paused, a power loss on 12 workers,
  and a power loss on all nodes in which two disks were erased.

The load was started twice. An operator's mistake stopped the first start after 15 s, before any fault, and its jobs were cancelled.

1. **`progress`: after the last fault the ledger took 99.7 s to move, where 60 s are allowed.** Its recovery took 40 s. It then began its output
   again six times, five of them because a healthy worker was named slow. The run had 1,606 `slow_machine` events. They began before any
   fault, while several jobs started their JVMs on one core, and the serving jobs then used only 93 of the 132 workers.
2. **`backup-through-faults`: a restored job answered nothing for 180 s.** That was during the bursts, when recoveries took 12 to 38 s and the next burst
   often came first. For 252 s the counters saved no update either. Earlier runs, on 32 machines and before jobs had processes of their own,
   went at most 46 s without a save.

## `faults/check`

Three clusters (seeds 30711 to 30713, 306 faults) and 33 scenarios ran on seven 8-core VMs, one at a time on each. The other 24 scenarios
ran two at a time on 12 cores of a shared machine. The three scenarios that had failed [on 36f3f53](36f3f53.md) held, and so did the corrected port probe.

3. **`phases_on_s3` had no leader for 240 s while one controller was paused.** The check had put the controllers' ports in that VM's ephemeral range,
   and another socket had taken one. The check now avoids that range. But the controller that could not bind its port kept winning the
   election, which is a weakness of the system.
4. **`loading_in_passes` did not load in passes**, and so failed its own test of that. Its answers were right. With the 20 partitions that this seed
   drew, the graph just fitted in one pass. Web graphs of 80 to 128 million edges then ran out of memory, which for 80 million on four workers is what
   `plan` predicts. The scenario now uses an R-MAT graph of 80 million edges. Run once with the same seed, it read its input 3.2 times, and held.

## Tried by hand

Published tables, backups and the HTTP API were misused by hand on an earlier commit of the same day. These were found, fixed, and tried again:

| Tried | Result before the fix |
|---|---|
| `table update --id zoé`, then `--id zoè`, with `LC_ALL=C` | **Both were acknowledged, and one was dropped.** `table get` said `absent` for a key with such a letter |
| HTTP updates with consecutive nonces, or ids with unpaired surrogates | **Acknowledged and dropped** |
| `DELETE /v1/tables/NAME?versoin=1` | The misspelt parameter was ignored, and the latest version was dropped |
| Reading a segment with the wrong `columns` | Status 200 with meaningless rows |
| A key that is not valid UTF-8; a path with a NUL | "Absent" for a key that exists; a Java stack in the response |

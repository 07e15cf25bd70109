# The whole check, on e56b040f

That is the last commit to change the system. **One promise was broken: twice, a healthy worker was named slow and left out of its jobs.**
No update was lost or doubled, no read was stale or mixed versions, no backup was inconsistent, and no output was wrong.

| Run | Faults | On the leader | Updates saved | Reads | Leases | Batch jobs | Versions published | Reads of them | Backups restored | Longest time with no save |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| `faults/machines` | 369 | at least 15 | 2,489 | 2,306 | 12,652 | 6 | 13 | 12,211 | 7 | 117.9 s |
| `faults/check` | 630 | 238 | 42,630 | 39,113 | 130,953 | 485 | 187 | 24,296 | 54 | 25.2 s |

## On 132 machines, every promise held

This repeats [the run that failed on 908c25a1](908c25a1.md#on-real-machines), with the same seed (30711), sizes, limits and faults. It ran once, on other VMs.
The timetable repeats by the time of day, so it began at another burst.

| | 908c25a1 | e56b040f |
|---|--:|--:|
| Time until all of the load moved after the last fault (60 s are allowed) | 99.7 s | 32.5 s |
| `slow_machine` events | 1,606 | 29 |
| Longest time with no update saved | 251.7 s | 117.9 s |

- **Under the bursts, the counters still saved nothing for two minutes.** A burst strikes 22 workers and the leader every 20 s. Progress is judged only before and
  after the faults, and the guarantees name constant faults as a limit. Runs on 32 machines, before jobs had processes of their own, went at most 46 s without a save.
- **A burst damages one worker's disk.** In those earlier runs it damaged the disks of three workers on one machine, which was their rack. Here, two
  disks were lost together only once, in the last power loss. `faults/check` loses two disks or two racks at a time.

## `faults/check`: 59 of 62 parts held

Three clusters (seeds 40823 to 40825, 302 faults) and 59 scenarios ran on ten 8-core VMs, one at a time on each. Scenarios had the fresh seed 40823, except
four that kept 30711: the two that had failed on 908c25a1, and the two that were added because of those failures.

1. **`nobody-evicted` was broken on two of the three clusters**, in two of the six pauses that they judged. Between 5 and 6 s after the leader was paused, a healthy
   worker's link was named slow. Its round trips took 245 ms in one case and 111 ms in the other, against medians of 5 and 11 ms. The jobs went back to their
   checkpoints and continued on five workers of six. Each VM ran nine nodes at a load average of 35 to 55, so the pause may not be the cause. **This is not fixed**,
   and the clusters were not run again.
2. **`five_controllers` was stopped by an error of the check**, after 13 faults. A process still held a disk after a simulated power loss. An experiment reproduced
   that once in 46 tries: the check had paused a child between its fork and its exec, and never woke it. Its power loss now kills a node's children too.
   With that change it ran once more, with the same seed, and held through 22 faults. That run is not in the table.

## Not run

- `many_workers`, whose 130 workers and their executors fit on no one machine here. The run on 132 machines is of the same size, but does not judge `nobody-evicted`.
- All that [promises.md](how-promises-were-checked.md#not-checked-here) lists as not checked.

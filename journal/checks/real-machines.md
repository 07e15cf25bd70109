# Runs on real machines

37 one-core VMs: three controllers, 32 with three workers each (the VM is their rack), one for the clients and one
for HDFS. The last two got no faults. Jobs had 128 partitions. With 96 workers the exchange takes two hops: a
worker had 25 to 44 connections. Faults were injected from outside, with seed 101, the same 41 each time:

- 30 drawn, 1.5 to 4.5 s apart: 5 pauses, 4 old, 3 corrupt, 1 empty and 4 full disks, 3 power losses, 2 restarts,
  3 waves of restarts, 2 machines cut off, and each controller cut off one way.
- 11 fixed: half the workers cut from the rest; a one-way cut between five; the leader given an old disk, paused,
  and given an empty disk; a wave of restarts; clocks stepped by +3 days, and by +1 and -1 hour (controllers too),
  and left so; everyone paused; and power lost on all, twice.

| Commit | Updates saved | Reads | Leases | Batch jobs | Ports | Longest time with no save | Broken |
|---|--:|--:|--:|--:|--:|--:|---|
| a92bd1b | 5,110 | 4,402 | 22,511 | 9 | 112 | 15.2 s | 1, 2 |
| 88485f3 | 3,816 | 3,249 | 17,038 | 15 | 112 | 17.6 s | nothing seen |
| **3746d58** | 2,713 | 2,328 | 12,994 | 11 | 112 | 17.8 s | **nothing** |

## What was found

1. **Six batch jobs failed while writing to HDFS**, loudly and with no wrong output, and the check's own ledger loop
   stopped. The check's HDFS was too small: 61 pending blocks of 128 MiB had reserved all of its one 8 GiB disk.
   Later runs use blocks of 1 MiB. 88485f3 also takes a 4 s timeout off HDFS writers. Both changed at once, so these
   runs do not show how much the timeout mattered.
2. **Two URLs were each under two live leases**, while the controllers' clocks were hours apart. A repeat of an
   earlier completion ended the first lease. Fixed in 3746d58. It is rare: 88485f3 had the bug and did not show it,
   so a clean run is weak evidence for that fix.

## The whole check, on 848acbe

37 one-core VMs in the same roles, with seed 701, run once. The 32 worker VMs had two workers each for the first third
of the faults, and three after that. Workers had `TESSERA_VECTOR_API=off`. There were 359 faults in 333 s:

- 342 on processes, in 15 bursts from `faults/machines timetable`, 12 of them on the leader: 86 pauses, 84 restarts,
  78 kills, 28 slowed processes, and 20 full, 13 corrupt, 12 old, 12 empty and 9 rotten disks.
- 17 on machines: 10 cuts (total, partial and one-way), 4 power losses (2 on all), 2 pauses (1 of all), and the clocks
  of 25 machines stepped by +3 days, +1 hour or -1 hour, and left so.

| Commit | Updates saved | Reads | Leases | Batch jobs | Ports | Longest time with no save | Broken |
|---|--:|--:|--:|--:|--:|--:|---|
| **848acbe** | 3,927 | 3,381 | 17,294 | 9 | 112 | 15.1 s | **nothing** |

Both kinds of exchange ran, going by a worker's connections, of which it has two to each peer. With 64 workers, just
before the first fault, the median was 128: direct. With 96, at three later moments, it was 33 to 43: two hops.

Progress is judged here only before the faults and after them. While the bursts came, 20 s apart, updates went on being
saved, but one PageRank job took 136 s from its last round to its end, through four recoveries under a new leader. Its answer was right.
It was examined afterwards, and was no hang. Even with no fault, that run's PageRank took 10 to 12 s to load and 8 to 15 s
to write. The bursts left about 13 s of quiet, each restarted workers and most deposed the leader, so a reload and a write
seldom fitted. Every recovery was from round 40, and 101 of the 128 parts were kept. The likely cause of the slow loading
and writing, which was not profiled, is Hadoop's client starting cold in two or three JVMs on one core.

## The whole check, on 206729e

The check was that of 9daad09. 37 one-core VMs, set up as in the run before, with seed 902, run once. There were 359 faults
in 333 s:

- 342 on processes, in 15 bursts from `faults/machines timetable`, 12 of them on the leader: 89 pauses, 83 kills,
  74 restarts, 14 slowed processes, and 36 full, 12 old, 12 empty, 11 corrupt and 11 rotten disks.
- 17 on machines, as in the run before.

| Commit | Updates saved | Reads | Leases | Batch jobs | Ports | Longest time with no save | Broken |
|---|--:|--:|--:|--:|--:|--:|---|
| **206729e** | 1,542 | 1,484 | 8,332 | 4 | 112 | 25.4 s | **nothing** |

With 64 workers the median worker had 130 connections: direct. With 96 it had 35 to 42: two hops. The longest time with no
save was at the last power loss on all machines.

No promise was broken, but less than half as much work was done as in the run before. The seed, the VMs and the load (which
now has updates without ids) all differ, so the two runs do not say why. The record shows two things:

- **Neither batch job that began during the faults ended before they were over**, and they took 390 and 406 s. The ledger
  chose its own checkpoint interval, saved round 1, and saved no later round. It recovered from round 1 fifteen times, each
  time after running up to ten more rounds. PageRank saved only rounds 9 and 21. Both answers were right. So under faults
  that come every 20 s, the default interval can keep a job from advancing at all.
- All six updates from commands that connect afresh ended with an unknown outcome, so only the run on one machine shows
  such an update acknowledged.

## The whole check, on ba418ea

That commit shortens the default interval after a recovery. 37 one-core VMs, set up as in
the run before, with seed 1307, run once. Every promise held here, but **the same check [failed on one machine](one-machine.md#the-whole-check-on-ba418ea)**.
There were 359 faults in 333 s:

- 342 on processes, in 15 bursts from `faults/machines timetable`, 12 of them on the leader: 81 kills, 80 pauses,
  78 restarts, 28 slowed processes, and 29 full, 13 empty, 12 old, 12 corrupt and 9 rotten disks.
- 17 on machines, as in the run before.

| Commit | Updates saved | Reads | Leases | Batch jobs | Ports | Longest time with no save | Broken |
|---|--:|--:|--:|--:|--:|--:|---|
| **ba418ea** | 2,604 | 2,464 | 12,666 | 5 | 112 | 15.1 s | **nothing** |

With 64 workers the median worker had 120 connections: direct. With 96 it had 34 to 46: two hops. Six of the nine updates from
commands that connect afresh were acknowledged.

- **The one job with the default interval advanced.** That ledger began and ended while the bursts came. Its five recoveries were
  from rounds 2, 14, 18, 23 and 25, it ran 37 rounds for its 25, and it took 101 s. That is one job, and its checkpoints of new
  rounds took 0.2 to 0.6 s, against about 1.1 s in the run before. So it fits the change, but does not show that the old rule
  would have failed here.
- **Writing output under these faults is still slow.** Three of the four jobs with `--checkpoint-every` took 74 to 112 s from
  saving their last round to their end, through four or five recoveries, and two of them ended only after the faults. All answers
  were right.

## The last run, on d74cf5e

That is the last commit to change the system. 37 one-core VMs, set up as in the run before, with the same seed, 1307, run once.
There were 359 faults in 333 s, from the same timetable: 342 on processes, 12 of them on the leader, and 17 on machines.

| Commit | Updates saved | Reads | Leases | Batch jobs | Ports | Longest time with no save | Broken |
|---|--:|--:|--:|--:|--:|--:|---|
| **d74cf5e** | 771 | 696 | 4,310 | 2 | 112 | 46.2 s | **nothing** |

With 64 workers the median worker had 127 connections: direct. With 96 it had 36 to 48: two hops. One of the four updates from
commands that connect afresh was acknowledged. These controllers keep their own record, so the fix for `--zookeeper` was tried only
[on one machine](one-machine.md#the-last-run-on-d74cf5e).

No promise was broken, but **about a third as much work was done as in the run before, under the same faults**, so there was less
to judge. These were other VMs, and the run was slower before any fault too: PageRank loaded in 13 s against 8, and the first lease
came after 30 s against 14. The services' rounds took about twice as long. That fits slower machines, but their speed was not
measured, so the record does not rule out the changes between the two commits.

- **The longest time with no save is the longest of any run on real machines.** It spans the last burst and the last power loss on
  all machines. Afterwards the slowest part of the load, the ledger, moved in 45.4 s of the 60 s allowed, against 22.9 s before.
- **Neither batch job ended before the faults did.** The ledger took 242 s from saving its last round to its end, through 13
  recoveries, so writing output under these faults is still slow. Both answers were right. Both jobs had `--checkpoint-every`, so
  this run says nothing about the default interval.

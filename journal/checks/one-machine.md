# Runs on one machine

Three or four clusters side by side on 16 cores, which other work also used (load average up to 145). Faults are counted
without the scenarios of `beyond.py`, which ran each time. Every run is here, the failed ones too.

| Commit | Seeds | Faults | Updates saved | Reads | Leases | Batch jobs | Longest time with no save | Broken |
|---|---|--:|--:|--:|--:|--:|--:|---|
| f00a78a | 1-3 | 138 | 9,461 | 8,504 | 24,540 | 128 | for good | 1, 2, 3, 4, 5 |
| bab7c7f | 11-13 | 205 | 9,064 | 7,711 | 25,874 | 110 | 21.8 s | 2, 3, 4 |
| 5642a8b | 1-3 | 206 | 20,347 | 19,313 | 36,981 | 300 | 12.4 s | 3, 6 |
| a92bd1b | 101-104 | 304 | 23,603 | 21,545 | 54,775 | 305 | 18.2 s | nothing |
| 88485f3 | 101-104 | 304 | 25,104 | 22,867 | 54,702 | 311 | 17.2 s | nothing |
| **3746d58** | 101-104 | 304 | 28,862 | 26,910 | 58,813 | 373 | 17.0 s | **nothing** |

Seeds 101-104 are `faults/check PACKAGE DIR --faults 300 --clusters 4 --seed 101`, which takes about six minutes.
Some 190 of those faults come during or within a second of another, and some 90 strike the leader.

## What was found

1. **One power loss stopped a cluster for good** (seed 2, its first fault). A controller's ZooKeeper snapshot had
   not been synced and came back empty; it could not start, and the others waited for it. Fixed in 5642a8b.
2. **A completed URL came back early**, 24 times. Repeats of one completion pushed an earlier one out of the four
   that a URL remembered, and a late repeat of that one then counted as new. Fixed in c645a76.
3. **Two controllers killed together, and one restarted: no work.** The document had promised work, which would
   have been unsafe, since that disk may be old. The document was changed, and the scenario replaced by three.
4. **A worker with a corrupt `node.properties` refused to start**, with a misleading message. The check at first
   only counted this. Fixed in 5642a8b, and now a violation.
5. **A controller died while it was paused**, once, with nothing in its log. A stopped process cannot end itself,
   and the shell that had started the run ended at that moment, so the cause is probably outside Tessera. The check
   now records exit statuses, and it has not happened again.
6. **A restart beside a controller that fell silent 3 s before** waited for all the 300 s that it was watched, where
   the document said up to 60 s. No timeout there is safe, so the document was changed in 26f8326, and the scenario
   replaced by two. It stays a limit: a silent controller, and a restart of another within 60 s, need an operator.

No update was lost or doubled, no read was stale, and no output was wrong, in any run.

## With the scenarios of the second reading

On 72f31ce, on 12 cores: `faults/check PACKAGE DIR --faults 300 --clusters 4 --seed 411 --hdfs JARS --s3 JARS`, and then
`--large --only many_workers` with the same seed. Here the scenarios' faults are counted too.

| Part | Faults | Updates saved | Reads | Leases | Batch jobs | Longest time with no save | Broken |
|---|--:|--:|--:|--:|--:|--:|---|
| All but the next, 14 minutes | 436 | 21,056 | 17,987 | 68,834 | 315 | 29.1 s | nothing |
| 90 workers, 6 minutes | 34 | 2,803 | 2,361 | 13,262 | 42 | 13.0 s | nothing |

While the scenarios were written, on earlier commits, they found:

7. **A worker that was stopped for 300 ms of every 350 never gave up its partitions**, and its job took 63 s instead
   of 12, with the right answer. Fixed by 0b4737b, with the scenario unchanged.
8. **K-means failed with a `NoClassDefFoundError`** on workers started with the undocumented `TESSERA_VECTOR_API=off`.
   The scenarios now leave it on, as it is by default.

They also failed by their own mistakes: a ledger too long for its time limit, two different ledgers compared for the
same bits, faults aimed too late to hit the output, the size of `_SUCCESS` on S3 taken for a change of output, and a
read sent to a DataNode that was being killed (80a1adc).

## With the scenarios of a later reading

While they were written, on 739a502, they found:

9. **`resume --detach` of a cancelled job exited with 0**, as if the job were under way again. It stayed cancelled.
   Fixed in 4fbf955, with the scenario unchanged.

They also failed by their own mistakes: a log expected to name a controller that it gives by number, a stray line from
the check's own client, and a job's name left to the default. Once, in `five_controllers`, our own job lost its checkpoint
and recomputed the right answer. The check had destroyed two disks, and ten seconds later a third, before that job had
recovered: it waited only for the ledger and PageRank. The first repair (24d34c3) made every episode wait until every job
had moved. A review found that this took away back-to-back faults that are tolerated, and that a round proves nothing
about copies. Now only an episode that destroys workers' disks waits, and for a checkpoint that survives two.

## The whole check, on 848acbe

Run once, with a fresh seed, on 32 cores, in nine minutes. No scenario was left out:
`faults/check PACKAGE DIR --faults 300 --clusters 4 --seed 701 --hdfs JARS --s3 JARS --large --beside 6`.

| Commit | Faults | Updates saved | Reads | Leases | Batch jobs | Longest time with no save | Broken |
|---|--:|--:|--:|--:|--:|--:|---|
| **848acbe** | 475 | 14,440 | 12,091 | 56,536 | 278 | 20.9 s | **nothing** |

The four clusters had 307 of the faults, the 90 workers 34, and the other scenarios 134. 153 struck the leader. The one
failed job and the one lost checkpoint are those that `changed_input` and `no_good_copy` provoke.

## The whole check, on 206729e

The check was that of 9daad09. Run once, with a fresh seed, on 32 cores, in under ten minutes. No scenario was left out:
`faults/check PACKAGE DIR --faults 300 --clusters 4 --seed 902 --hdfs JARS --s3 JARS --large --beside 6`.

| Commit | Faults | Updates saved | Reads | Leases | Batch jobs | Longest time with no save | Broken |
|---|--:|--:|--:|--:|--:|--:|---|
| **206729e** | 501 | 13,858 | 12,809 | 56,373 | 309 | 22.8 s | **nothing** |

The four clusters had 304 of the faults, the 90 workers 34, and the other scenarios 163. 170 struck the leader. The three
failures of jobs and the one lost checkpoint are those that `changed_input`, `store_refuses` and `no_good_copy` provoke.
Disks were destroyed again after an earlier loss 17 times, and `checker/tolerance.py` never had to delay that.

## The whole check, on ba418ea

**The check failed:** `progress` was broken three times, in two scenarios. Run
once, with a fresh seed, on 32 cores, in twelve minutes. A soak ran beside it, and the five-minute load average was 165 at the end:
`faults/check PACKAGE DIR --faults 300 --clusters 4 --seed 1307 --hdfs JARS --s3 JARS --large --beside 6`.

| Commit | Faults | Updates saved | Reads | Leases | Batch jobs | Longest time with no save | Broken |
|---|--:|--:|--:|--:|--:|--:|---|
| **ba418ea** | 472 | 11,707 | 10,696 | 50,416 | 281 | 48.6 s | **10, 11** |

The four clusters had 308 of the faults, the 90 workers 1, and the other scenarios 163. 165 struck the leader. No other promise
was broken: no update was lost or doubled, no read was stale, and no output was wrong. The three failures of jobs and the one
lost checkpoint are those that `changed_input`, `store_refuses` and `no_good_copy` provoke. It found:

10. **With `--zookeeper`, a leader that was cut off from every other node kept leading, and all work stopped**
    (`outside_record_and_checkpoints`). The cut left its paths to ZooKeeper and the clients open. It gave up all five workers
    after 3.5 s, and its jobs said "waiting for workers: it needs 1 and has 0". No standby took over. Nothing moved within the 45 s
    allowed, and jobs began to recover 1.4 s after the check had mended the cut. Fixed in d74cf5e, with the scenario unchanged.
11. **Among 90 workers the frontier's clients were late twice** (`many_workers`). Before any fault, the first discovery came after
    251 s and the first lease after 285 s, where 180 s are allowed. After the first episode, a pause of nine workers, that same
    lease came after 62.6 s, where 60 s are allowed. The scenario then stopped, so **16 of its 17 episodes were not run**.
    The counters, the ledger and PageRank moved in time. The frontier's job ran and saved its rounds throughout, but they took
    1 to 2.5 s each for the first five minutes. The check's client sets the frontier up with six calls in turn under one deadline of
    10 s, and that ran out 23 times before it could send a URL. The first leases then took 8 to 10 s, against the same deadline.
    The first miss came before any recovery. The record does not say how much of the slowness was the crowded machine's.
    Fixed in two places. In the system, b637461 lets a lease's grace follow a slow cluster in three calls. In the check, 831f3ce
    gives each set-up call its own 10 s, as the load's other calls have. An independent review agreed that the client was wrong:
    it left some calls less than 0.3 s and then began again, and nothing promises six calls in 10 s. Setting up may now be slower
    without starting over, but it still counts against the same 180 s, and no limit that is judged has changed.

**Jobs with the default interval advanced.** Under the whole load, 42 batch jobs had it, and 28 of them met 70 recoveries. All ended,
but for four that were cancelled on purpose. Where rounds ran between two recoveries, the second began from a later round than the
first in 34 cases of 39. At worst, a PageRank job went back to round 17 four times in 9 s, and ended 6 s later. No promise
covers this, and there was no run with the same faults on the commit before.

## The last run, on d74cf5e

That is the last commit to change the system. Run once, with the seed that had failed, on 32 cores, in under ten minutes. No
scenario was left out. The same soak ran beside it, and the five-minute load average was 125 two minutes after the end:
`faults/check PACKAGE DIR --faults 300 --clusters 4 --seed 1307 --hdfs JARS --s3 JARS --large --beside 6`.

| Commit | Faults | Updates saved | Reads | Leases | Batch jobs | Longest time with no save | Broken |
|---|--:|--:|--:|--:|--:|--:|---|
| **d74cf5e** | 507 | 13,346 | 12,234 | 55,609 | 300 | 24.3 s | **nothing** |

The four clusters had 308 of the faults, the 90 workers 34, and the other scenarios 165. 174 struck the leader. The three
failures of jobs and the one lost checkpoint are those that `changed_input`, `store_refuses` and `no_good_copy` provoke.

- **The fault of finding 10 came again.** With `--zookeeper`, controller-2 was isolated while it led. Its log says that it left
  the leadership 8.7 s later. All of the load moved while the cut lasted, after 10.8 s of the 45 s allowed.
- **All 17 episodes of `many_workers` ran.** Before any fault, the first discovery came after 41 s and the first lease after 56 s,
  of the 180 s allowed. After an episode, all of the load moved within 10.1 s. The set-up ran out of time once. But the frontier's
  rounds were also faster than in the failed run: about 1.3 s at first, and under 1 s within two minutes. So this run does not
  say how much is owed to either fix of finding 11, and how much to the machine.

## After drivers and executors, the new loader, roles and spare holders

These runs shared 32 cores with much other work, at load averages of 70 to 320. None is the whole check.

| Commit | Seeds | Parts | Faults | Updates saved | Reads | Leases | Batch jobs | Longest time with no save | Broken |
|---|---|--:|--:|--:|--:|--:|--:|--:|---|
| 8c279ab | 7301, 7302 | 27 | 319 | 42,106 | 39,470 | 117,736 | 355 | 21.7 s | **12** |
| 64db2b0 | 8401, 8402 | 16 | 415 | 31,692 | 29,250 | 121,281 | 291 | 31.8 s | **13** |
| 805d657 | 9503 | 14 | 144 | 23,408 | 21,792 | 60,012 | 187 | 20.2 s | nothing |

No update was lost or doubled, no read was stale, and no output was wrong. They found:

12. **With one full and one hung disk among seven, striped PageRank saved no checkpoint**, in four tries of four, and `status` did
    not say why. `full_and_hung_disks` was written to reproduce it. Fixed in 805d657, with the scenario unchanged.
13. **`hostile_jobs` missed two time limits, at a load average of 180 to 320.** A job that halts in a codec had not failed after
    30 s, and beside three of the 25 jobs the frontier stalled for 1.04 to 1.22 s. In that run it also stalled for up to 1.6 s
    with no hostile job, so the machine is the likely cause. The same scenario held on 8c279ab and 805d657, at a lower load.
    No fix was made for it, and it has not been run on a quiet machine.

The check also failed by its own mistakes. It gave one id to updates of different keys. It expected exit status 1 from a refused
`status --token`, which gives another. A full disk stayed full after a power loss, which is how finding 12 came up. Its first
graph for `loading_in_passes` needed more heap than it gave, as `plan` says. It unmounted a disk while a killed process still had it
open, and that cluster was run again with the same seed. The last two runs are not in the table.

`drains_outlast_leaders` fails on ce631d0, whose leaders forget drains.

Not run on any of these commits: `--large`, HDFS, S3, `five_controllers`, `outside_record_and_checkpoints`, `racks`, `large_answers`,
`store_refuses`, `ranks_replaced_in_place`, `commands`, `down_and_up`, `steadily_slow_worker`, `slow_from_the_start`, and all of
`beyond.py` but `no_good_copy` and `changed_input`.

### Tried by hand

On 8c279ab and 64db2b0, with three workers and a job that serves beside them.

| Tried | Result |
|---|---|
| Updates, aggregates and output from a parallel stream, another thread, or a view kept from an earlier round | Each fails the job with a clear message, even if the exception is caught |
| Values of 120 and 257 MiB; aggregates, arguments and shared values of 70 MiB | The first is carried. The others are refused, with their size |
| Spinning threads and shutdown hooks, detached processes, closed standard streams, messages of 100 MiB, 300,000 notes | No node restarted, the neighbour never recovered, and nothing kept running |
| Delta, Iceberg and Hudi folders; signed ids and lz4 in Parquet; columns that may be the weight; a frontier with TLS and no `--tls-clients` | Refused or read as documented |
| Headers such as `target,src` or `weight,u,v`; a file reached twice through a symbolic link; Hive and Paimon tables; a nested weight; an id with a line break in text output | **Wrong answers with exit status 0** on 8c279ab. All are refused on 64db2b0 |
| 1,081 unread `GetURLs` calls in a minute, for 20 MB of URLs | Another crawler's longest wait was 0.9 s, and the sidecar peaked at 0.8 GB |
| Three jobs without `--memory` that grow at once, on workers with 1 GiB | All three fail, and the frontier waits 0.08 s at most. **But together they took up to 2.4 GiB** before the first was killed |

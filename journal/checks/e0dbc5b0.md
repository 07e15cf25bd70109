# The whole check, on e0dbc5b0

**The check failed: on overloaded machines, jobs took too long to move after faults.**
No update was lost or doubled, no read was stale or mixed versions, no backup was inconsistent, and no output was wrong.

The check ran once on a6a222aa and once on e0dbc5b0, with the same fresh seed (93275), the same limits and the same placement. Each time, the two scenarios that
failed [on 2a0c09c0](2a0c09c0.md) also ran with their old seed (73019), together on one VM as then. [Part of the check](c9cf7c36.md) ran again on c9cf7c36.

| Commit | Run | Faults | On the leader | Updates saved | Reads | Leases | Batch jobs | Longest time with no save | Broken |
|---|---|--:|--:|--:|--:|--:|--:|--:|---|
| **e0dbc5b0** | `faults/machines` | 350 | 15 | 9,122 | 8,652 | 46,429 | 21 | 168.9 s | `progress`, `backup-through-faults` |
| **e0dbc5b0** | `faults/check` | 784 | 267 | 52,928 | 48,612 | 175,302 | 579 | 42.3 s | `progress`, in 1 of 73 parts |
| a6a222aa | `faults/machines` | 348 | 15 | 6,404 | 6,106 | 36,394 | 29 | 116.0 s | `progress`, `nobody-evicted` |
| a6a222aa | `faults/check` | 791 | 268 | 52,037 | 47,739 | 183,560 | 564 | 57.8 s | `progress`, in 3 of 73 parts |

## What failed on e0dbc5b0

None of these is fixed. The jobs that were late ended with right answers.

1. **On real machines, a PageRank with URLs for ids took 69.5 s to run a round after a power loss on all nodes.** The limit is 60 s. About six jobs
   recovered at once on one-core workers. The counters saved again after 2.5 s, the ledger moved after 30 s, and the frontier leased after 44 s.
2. **Under the bursts, the counters saved nothing for 169 s, and a restored job did not answer within 180 s.** The second breaks `backup-through-faults`.
   The verdict does not judge the first, but the aim is a save every 60 s, and 2a0c09c0 reached 37 s. On a6a222aa there were gaps of 100 and 116 s: recoveries took 11 to 30 s,
   and the bursts leave about 15 s. For part of that time one link was limited to 5 Mbit/s, another lost 5% of its packets, and one disk was limited to 1 MiB/s.
   The earlier check used other machines and did not record its limits, so whether the system has become slower was not shown.
3. **`nights_under_load` broke `progress` with seed 73019, on both commits, as it did on 2a0c09c0.** It shared an 8-core VM with `five_controllers`, at a load average of about 140.
   On e0dbc5b0 a job with URLs for ids ran no round in 117 s without faults, summed over the gaps between 20 faults; the longest gap was 43 s.
   On a6a222aa an import of 50,000 links did not finish loading in a single gap of 90 s after a power loss, and later loaded in 10 s. `five_controllers` held both times.

## What failed only on a6a222aa

- **Busy workers took a healthy HDFS for silent.** With no fault, two jobs rolled back because "the NameNode does not answer". After the power loss the same error
  made the ledger leave out two healthy workers, and take 100 s to move. 3034f17a and e0dbc5b0 address this, and it did not recur.
- **`nights_under_load` broke `progress` with seed 93275 too**, by 3 s. **In `steered_frontier`, a job did not end within 180 s**, in which it met seven power losses
  and reached round 29. Both held on e0dbc5b0, but no fix was made for them, so they may fail again.

## How it ran

`faults/machines` had 38 one-core VMs with a worker each, three controllers with three cores each, and one VM for the clients and HDFS. Jobs had 76 partitions.
The table leaves out attempts at damage that found no file of input. Two things are newly judged there:

- **Healthy workers.** For about six minutes before the first fault, the whole load and a PageRank of 1.5 billion links ran together. No worker was named or left out, on either commit.
- **Damaged files of input.** Three workers then damaged the files of a second such PageRank. It noticed all three, and gave the same bits, on both commits.

From outside came:

- during the bursts, 8 workers cut off silently from some or all nodes, and for two minutes the slow link, the lossy link and the slow disk. The disk was named on both commits, the slow link only on a6a222aa, and no other machine on either;
- afterwards, each controller cut off, 14 clocks stepped by an hour or three days, and a power loss on all nodes in which two disks were erased.

`faults/check` ran on seven 8-core VMs: three clusters, each alone, and 68 scenarios two at a time, beside the two with the old seed.

## Tried by hand

On commits from b134aea7 to e0dbc5b0, these were compared with plain programs. None gave a wrong answer.

- 220 small random cases, of every format and graph job, with changes, removals and saved graphs.
- 81 random graphs of 1 to 6 million links, many with URLs for ids, on heaps of 96 to 160 MiB, with temporary files that bypass the page cache.
  Most met kills, pauses, power losses, full disks or damaged files while they loaded.
- 80 jobs whose leader or driver failed as they claimed, wrote or committed an output, some of them cancelled or beside a rival job. None left a staging directory.

| Tried | Result | On e0dbc5b0 |
|---|---|---|
| A graph with hashed ids that is too large for `--partitions 1 --memory 320m` | It runs out of heap while loading, instead of being refused with the number of workers that it needs | Not fixed |
| `harmonic` near its memory limit, with `--memory 256m` or `1g` | It passed the check of its size, and ran out of heap in round 3 | Fixed before a6a222aa |
| A saved graph with one very large page, whose links `--changes` replaces | It ran out of heap while loading | Fixed |
| The seed 18446744073709551615 on signed ids; an id that starts with `#` in `--removed`; `--attach` with a part cut to no bytes | The bugs of the last check | Fixed |
| `components --memory 256m` on hashed ids with hubs | It ran out of heap in the last check | Fixed before b134aea7 |

The fault tests and planted bugs that were changed since the last check were reviewed by reading. One, `JobHealthTest`'s stalled disk, had lost an assertion; eebb7cfb restored it, and the behaviour.

## Not run

`many_workers`; any cluster of more than 38 workers; and all that [promises.md](how-promises-were-checked.md#not-checked-here) lists as not checked.

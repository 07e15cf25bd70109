# The target's first run within its time

Date: 2027-01-10. Status: standing.

**The question.** [8bd404e9](the-target-at-8bd404e9.md) took 444 s without faults and 636 s under them. Do the changes since then meet the target of 600 s at the full size, and what stands in the way of 400? [Half of the width](what-a-byte-costs.md#the-runs) took 380 s, but ended before any notice came.

**The answer.** c3728c66 takes **508 s under the target's faults, and 366 s without.** Both have the hash of 8e82dd9b. The limit is [about 100 s](the-target-at-8bd404e9.md#the-full-size-without-faults), by the same count as before.

The 128 workers had 4 cores and 16 GiB, and HDFS was on 124 machines of 2 cores. The input has 140B links and 11,971,911,502 URLs, and its seed is the one that earlier builds were measured on.
Both figures are single runs on shared VMs. **The earlier builds ran on other VMs,** and this set generated the input in 370 s where that of 8bd404e9 took 461. So a part of the gain is the machines'. The calm run came second, on warm workers.

```sh
kit/rig ... --stores 's[1-124]' --seed 9107 run full sites.parquet.store:140000M+churn@900 sites.parquet:140000M@800
kit/phases RESULTS/full-1-sites
```

[The events and the whole tables](../../bench/results/cluster/target-c3728c66) are kept.

## Without faults

Times are seconds from a phase's start until half, 90% and all of the workers had finished; for the rounds they are sums. Shares are of the workers' cores until the 90%, from the kernel's counters.
"Sending" is all processor time but the job's user time. "Host" is what the host took. "Data" is idle with work unfinished, and "others" idle after finishing.

| Phase | Half | 90% | Last | Computing | Sending | Host | Waits for disk | For data | For others | Why the last tenth was last | 8bd404e9 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|---|--:|
| Before the scan | | | 5 | | | | | | | | 14 |
| Scan | 137 | 139 | 142 | 59% | 25% | 9% | 1% | 6% | 1% | Hardly a tail | 192 |
| Merge | 40 | 42 | 45 | 71% | 12% | 5% | 3% | 6% | 3% | The same | 58 |
| Numbering rows | 11.8 | 13.0 | 16.2 | 35% | 22% | 8% | 6% | 20% | 9% | Waiting for data: 33% idle | 19 |
| Building partitions | 19.5 | 20.4 | 23.2 | 27% | 22% | 9% | 4% | 37% | 1% | The host took 22%, and they waited for data | 25 |
| The layout that follows | | | 13 | | | | | | | Not measured apart | 19 |
| Keys and tables | | | 5 | | | | | | | 4.1 times the keys | 14 |
| A move away from a slow disk | 4.1 | 19.6 | 24 | 6% | 8% | 6% | 0% | 29% | 50% | Waiting for data: 80% idle | 0 |
| 30 rounds | 22 | 32 | 53 | 31% | 17% | 11% | 0% | 20% | 21% | The host took 32%; 1.3 times the work | 55 |
| Output | 22 | 27 | 31 | 18% | 22% | 12% | 1% | 34% | 15% | The host took 23%; 38% idle | 35 |
| **All** | | | **366** | 40% | 17% | 8% | 1% | 33% together | | | **444** |

The typical round took 1.57 s and the slowest 4.3. A checkpoint took 1.9 to 5.2 s, and the last 11.8. The median worker held 10.7 GB of memory and 10.4 GB of disk, and the fullest 13.0 and 13.5.

## Under the target's faults

With `--store`. 17 workers died with their disks, and 13 more left after notice.

| Seconds of the job | What happened | Without faults | Why |
|---|---|--:|---|
| 0 to 190 | The scan, through 15 deaths | 148 | A cold start took 7 s more, a tenth of the work was lost, and 114 workers went on |
| 190 to 274 | The merge and the numbering of rows | 65 | Fewer workers, who also copied the dictionary to the store |
| 274 to 365 | Partitions and layout, with a death at 300 s | 42 | Three epochs. Why the one after the death lasted 48 s was not traced. Then one slow worker held up the keys for 11 s |
| 365 to 479 | 34 rounds | 80 | A round took 1.9 s. A death cost 18 s, of which the recovery was 7.4. Moves cost 6.3 s for a slow worker and 7.8 for the notice |
| 479 to 508 | Output | 31 | |

The cores computed for 35%, sent for 19%, lost 9% to their hosts and were idle for 36%. The median worker held 10.6 GB, and the fullest 12.9 GB of memory and 15.5 GB of disk.

## What stands in the way

1. **A death while partitions are built** still costs about 50 s. The step had run for 21 s, and ran for 46 more after the death, where it takes 36 in all. Then another epoch began, with no fault. A step that does not finish logs nothing, so the cause is unknown.
2. **The rounds' tail.** The median worker needs 22 s and the last 53. Their bytes fell to a third, and their time hardly changed, since [another worker is last in each round](../decisions/rounds-at-the-target.md), when its host takes its processor. Only work that can move within a round would help.
3. **The scan's processor time.** It is 39% of the job, with idle cores for 8%. zstd of the input is over a quarter of its work, and [no Java loop has 5%](../decisions/coding-of-runs.md).
4. **A move that is not prepared.** Without a store, the rows of a worker with a slow disk were built again while all waited for 24 s.
5. **Building partitions and the output wait for links** for a third of their time.

## One machine, in turn with 8e82dd9b

706632cf on 32 cores of a shared host, with seed 71. The first run of 8e82dd9b met a busier host. The last two rows have the bits of its run without faults; the outputs of the first two were not compared.

| Seconds | 8e82dd9b | 706632cf |
|---|---|---|
| 500M links of URLs to Parquet, on a fresh cluster of 4 workers of 8 threads | 25.9, 17.1, 16.8 | 15.8, 16.5, 16.5 |
| Its load | 19.7, 12.0, 11.8 | 11.8, 12.3, 12.3 |
| 800M numbered links, on the same | 16.6, 14.1, 13.5 | 13.9, 14.5, 14.7 |
| 330M links of URLs on 16 workers of one thread, with a kill every 6.7 s (`kill-T/4` of `bench/churn/run`) | 43.7, 37.2, 31.9 | 30.2, 30.6, 32.1 |
| The same, `starved` | 30.2, 27.9, 27.9 | 27.2, 29.1, 27.4 |

**One machine gains about 3% on URLs, and may lose as much on numbers.** A job of 16 s is mostly cold code, and has no link to wait for. The goal of 1.25 times is missed. Frequent kills no longer cost more than in the release.

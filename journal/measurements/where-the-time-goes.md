# Where the main job's time goes

Date: 2027-01-10. Status: standing.

**The question.** Every run at the target's size has used one seed. Does the build that is to be released meet 600 s under the faults on a new one, with the bits of a run without faults?
And what have the changes to repairs and to the price of moves done to the 50 s that a death cost while partitions were built?

**The answer.** abaa1f03 takes **499 s under the target's faults, and 405 s without,** with the same hash. [c3728c66](the-target-at-c3728c66.md) took 508 and 366 on the old seed.
So 600 s holds, and 400 s is missed both ways. The changes to repairs gained nothing that one run can show. The run without faults waited about 40 s for one slow disk.

The 128 workers had 4 cores and 16 GiB, and HDFS was on 124 machines of 2 cores. The input has 140B links and 11,875,378,216 URLs; its hash is f95ec8923d556c7f. No other build has run on this seed.
Both are single runs on shared VMs, and the calm one came second. These VMs generated the input in 400 s, and those of c3728c66 in 370. The hardware's limit is [about 100 s](the-target-at-8bd404e9.md#the-full-size-without-faults).

```sh
kit/rig ... --stores 's[1-124]' --seed 48213 run full sites.parquet.store:140000M+churn@900 sites.parquet:140000M@800
kit/phases RESULTS/full-1-sites
```

[The events and the whole tables](../../bench/results/cluster/target-abaa1f03) are kept.

## Without faults

Times are seconds from a phase's start until half, 90% and all of the workers had finished. The shares of their cores are [defined as before](the-target-at-c3728c66.md#without-faults).

| Phase | Half | 90% | Last | Computing | Sending | Host | Waits for disk | For data | For others | c3728c66 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Before the scan | | | 6 | | | | | | | 5 |
| Scan | 144 | 146 | 148 | 59% | 25% | 9% | 0% | 5% | 1% | 142 |
| Merge | 43 | 45 | 48 | 69% | 12% | 7% | 2% | 6% | 4% | 45 |
| Numbering rows | 15 | 17 | 23 | 30% | 21% | 12% | 5% | 20% | 12% | 16 |
| Partitions, layout and keys, with a move of 7 s | | | 50 | | | | | | | 41, and 24 for a move |
| 30 rounds | 23 | 32 | 53 | 33% | 16% | 10% | 0% | 21% | 20% | 53 |
| Output | 22 | 33 | 71 | 15% | 20% | 11% | 0% | 28% | 26% | 31 |
| **All** | | | **405** | 38% | 17% | 9% | 1% | 36% together | | **366** |

One worker's disk moved 18 MiB/s. It was the last in every checkpoint, so they took 14, 26 and 59 s, and only three were saved. The rounds did not wait, but the output did.
The job named that worker 41 s into the rounds, and kept it. c3728c66 had left out such a worker at once, for 24 s. The [new price of a move](../decisions/slow-machines-among-hundreds.md) probably explains the difference, and here it was the worse choice.

## Under the target's faults

With `--store`. 17 workers died with their disks, and 13 more left after notice. The median worker held 10.7 GB of memory and 10.6 GB of disk, and the fullest 12.5 and 15.1.

| Stage | Seconds | Without faults | What happened |
|---|--:|--:|---|
| Scan | 183 | 154 | 15 deaths |
| Merge and numbering of rows | 108 | 71 | Fewer workers, and copies to the store. Two epochs took in newcomers |
| Partitions, layout and keys | 82 | 50 | A death at 300 s |
| 33 rounds | 76 | 53 | A round took 1.45 s. A death cost 15 s, of which the recovery was 6 |
| The last checkpoint and the output | 50 | 73 | The notice came just as the rounds ended |

## What stands in the way

1. **The scan's processor time,** 148 s with 6% of the cores idle.
2. **Faults in the load cost 95 s,** most of it after the scan, where the cores are idle for 70 to 80% of the time.
3. **A slow disk holds up every checkpoint** of its own partitions, and the output waits for the last one, which has 39 GB.
4. **The rounds' tail.** The median worker needs 23 s and the last 53.

[One machine](peers.md) is no faster than with 8e82dd9b.

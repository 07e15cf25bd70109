# The target's first runs under faults

Date: 2027-01-10. Status: standing. [Where the time goes](the-target-at-c3728c66.md) has the later runs.

**The questions.** 8e82dd9b took 678 s for the target without any fault, and its mean worker was idle for 45% of that. One machine shows the same small blocks, but under 20% idle,
since its workers pass bytes through memory and are all equally fast.

1. In which phases do the workers wait, and for what? Do the changes to the load, the rounds and the output gain on real machines what they gain on one?
   The smallest cluster of the target's width answers that: 128 workers of one core with about a quarter of the input, old and new on the same machines.
2. How long does the new build take at the full size, without faults and under the target's? No build has a result under them.

**The answers.** The full size takes **444 s without faults and 636 s under them,** with the same bits. The target of 600 s is missed. The mean worker is idle for 34% of the first, and 44% of the second.
The small cluster gained only 6%, because it does not wait as the target does. Neither build has run at the full size on the other's machines.

Every figure is a single run on shared VMs, whose network is tunnelled through their own cores. Sets of such VMs differ twofold, and the 678 s were on another set.

```sh
kit/rig ... --stores 's[1-124]' --seed 9107 run full sites.parquet:140000M@800 sites.parquet.store:140000M+churn@900
kit/phases RESULTS/full-0-sites
```

## The full size, without faults

8bd404e9a on 128 workers of 4 cores and 16 GiB, with 124 DataNodes of 2 cores: 140B links and 11,971,911,502 URLs. It took **444 s, where the limit is about 100.** The ranks have the hash of 8e82dd9b. [The events and the whole tables](../../bench/results/cluster/target-8bd404e9) are kept.

Times are seconds from a phase's start until half, 90% and all of the workers had finished; for the rounds they are sums. Shares are of the workers' cores until the 90%, from the kernel's counters, read four times a second.
"Sending" is all processor time but the job's user time: mostly the tunnel and the kernel's part in network and disk. "Host" is what the host took. "Data" is idle with work unfinished, and "others" idle after finishing.

| Phase | Half | 90% | Last | Computing | Sending | Host | Waits for disk | For data | For others | MB/s in, out | Why the last tenth was last | 8e82dd9b |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|---|--:|
| Before the scan | | | 14 | | | | | | | | Joining, listing and the pilot, in turn | In the scan |
| Scan | 174 | 183 | 192 | 51% | 27% | 9% | 1% | 8% | 3% | 87, 38 | Waiting for data: 17% idle | 171 |
| Merge | 54 | 56 | 58 | 61% | 15% | 6% | 3% | 12% | 2% | 18, 18 | Slower machines: the host took 15% | 138 |
| Numbering rows | 14.5 | 16.7 | 19.0 | 39% | 18% | 8% | 6% | 19% | 10% | 32, 32 | Waiting for data: 33% idle | 27 |
| Building partitions | 17.5 | 19.8 | 25.3 | 34% | 25% | 9% | 3% | 19% | 10% | 72, 72 | The host took 23%; 1.2 times the work | 88 |
| Layout | 7.8 | 10.5 | 19.0 | 53% | 6% | 6% | 7% | 6% | 23% | 0, 0 | The host took 25%; 1.2 times the work | 31, with the next two |
| Keys | 2.1 | 3.0 | 5.7 | 24% | 15% | 9% | 3% | 39% | 11% | 22, 22 | 4.2 times the work | |
| Replies | 1.2 | 1.8 | 3.6 | 53% | 8% | 5% | 1% | 11% | 22% | 2, 2 | The host took 16% | |
| Making tables | 0.1 | 0.4 | 4.4 | 23% | 13% | 7% | 0% | 13% | 44% | 0, 0 | 2.7 times the work | |
| 30 rounds | 26 | 38 | 55 | 30% | 20% | 11% | 0% | 18% | 20% | 52, 52 | The host took 27%; 1.3 times the work | 92 |
| Output | 23 | 25 | 35 | 23% | 24% | 12% | 1% | 33% | 7% | 20, 112 | Waiting for DataNodes: 34% idle | 132 |
| **All** | | | **444** | 38% | 19% | 8% | 1% | 33% together | | | | **678** |

The tails, from 90% to the last, add up to 64 s. The typical round took 1.64 s and the slowest 4.8; a checkpoint of 10.8 GB took 2.8 to 6.2. One worker got 31% of its processor, and was left out after 6 s. No partition moved in the rounds.
The median worker held 11.9 GB of memory and 13.6 GB of disk, and the fullest 12.8 and 17.2.

**The limit** is counted for one worker, with 1.09B links, in two ways that agree.

- **Its link** carried at most 180 MB/s in and 220 out, for two seconds. It must receive 8.6 GB of input, about 2 GB of distinct names to number them exactly, and 1.4 GB in the rounds, and then send 2.3 GB of output. That is 77 s.
- **Its four cores** need an estimated 220 ns a link: 165 to unpack, split and look up the text, 17 to lay out, 30 for the rounds and 8 for the output. That is 240 core-seconds. The 18 GB that must pass either way cost 9 ms a MB, as measured here, which adds 160. Together that is 100 s.

It really computed for 701 core-seconds, spent 348 on moving 38 GB over the network and 48 GB to and from its disk, lost 101 to its host, and was idle for 617.

## The full size, under the target's faults

The same build and machines, with `--store` on the same HDFS. Of 31 workers that were lost with their disks, 13 had notice. It took **636 s,** or 1.43 times as long, and the hash was the same.

| Seconds of the job | What happened | Without faults | Why |
|---|---|--:|---|
| 0 to 211 | The scan, through 15 deaths | 208 | Tasks outlive their epochs, so this cost little |
| 211 to 284 | The merge, until a slow disk ended the epoch | 60 | |
| 284 to 348 | A death, and its runs and buckets made again | 0 | Half of the workers had finished after 17 s of the 25, and cores were 73% idle. A lost task is repeated whole by one thread |
| 348 to 456 | Rows, partitions and layout, with a death | 80 | The layout was interrupted |
| 456 to 582 | 34 rounds | 59 | 18 s for the move after the notice, and 26 s lost to a death. A round took 2.0 s, mostly on 113 owners |
| 582 to 636 | Output | 37 | Half had finished after 22 s, 90% after 36 and the last after 53. The last had a few parts each. The cause was not found |

Over all of it the cores computed for 29%, sent for 19%, lost 8% to their hosts and were idle for 44%. The fullest worker held 13.2 GB of memory and 19.8 GB of disk.

## A quarter of the input, on workers of one core

128 workers of one core and 4 GiB, with 36 DataNodes of one core: 38.4B links in 16,384 files, seed 4101. All three runs were on the same VMs.

| Seconds until the last worker had finished | efe77a3a, before the changes | 1e7c290fd | b580fbd39, under the faults |
|---|--:|--:|--:|
| Scan | 150 | 208 | |
| Merge | 109 | 62 | |
| Numbering rows and building partitions, with the steps between | 61 | 44 | |
| Layout and keys | 27 | 27 | |
| The whole load | 369 | 360 | 567 |
| 30 rounds | 58 | 61 | |
| Output | 58 | 34 | 40 |
| **All** | **498** | **466** | **731** |
| Computing, sending, idle | 44%, 27%, 20% | 43%, 28%, 19% | 31%, 28%, 33% |

The last two have the same hash. The first's output was still being read back when the machines were returned.

**Our wrong guess was that this cluster stands for the target.** It has the target's width, and its small blocks. But a worker of one core needs a quarter of the bytes a second, so its link never holds it up: the old load waited for about 5% of the scan and the merge.
Overlapping the network with the computing then has nothing to hide, and the new scan and merge lost 4%. Waiting for the link needs workers of four cores, at any width.

## What stands in the way

1. **The scan's work and bytes.** It is 192 s, and its cores are busy or taken for 87% of that. A worker writes 8.3 GiB of runs and rows, and forwards 6.3 GiB of names for a dictionary of about 1.5, in 650,000 pieces.
   It merges no runs before it sends them, so a name travels once for each file that has it. Runs that span files, or a merge before sending, would cut the bytes on the link and the disk, and the merge's 58 s too.
   *That was wrong:* a worker's runs share only [4% of their names](../decisions/forwarding.md#options). The repeats are between workers.
2. **Repairs in the load are done by few.** One death after the scan cost about 50 s with most cores idle. Lost tasks should be divided by file, and workers with notice should hand their results over.
3. **Tails, of 64 s without faults.** The last workers are mostly those whose hosts take a quarter of their time. In the rounds half of the workers need 26 s and the last 55, yet no partition moved.
4. **The output's tail,** of 10 s without faults and 17 with them.
5. **Rows cross the network once more:** a worker reads 10 MiB of its partitions' rows locally, and fetches 1.4 GiB. Its threads wait for half of that phase.

## One machine, in turn with 8e82dd9b

41e0a28e on 32 quiet cores, seed 61, with the same hashes. The first run of 8e82dd9b also generated the input, and met a busier host.

| Seconds | 8e82dd9b | 41e0a28e |
|---|---|---|
| 500M links of URLs, on 4 workers of 8 threads (`bench/churn/width`) | 28.3, 19.3, 18.9 | 20.0, 18.3, 18.4 |
| Its load | 18.6, 12.1, 11.9 | 14.4, 12.6, 12.9 |
| Its output | 5.8, 3.6, 3.5 | 1.8, 1.9, 1.9 |
| 800M numbered links, on 16 workers of one thread (`bench/churn/run`) | 22.4, 22.5, 20.6 | 22.2, 21.4, 22.6 |
| 330M links of URLs, on the same | 29.1, 21.5, 21.5 | 22.7, 22.6, 20.7 |
| The same, `starved` | 28.2, 29.7, 26.2 | 27.7, 29.3, 25.5 |
| The same, `kill-T/4`, which is a kill every 5 to 7 s | 33.2, 32.0, 30.0 | **44.8, 38.6, 35.9** |

Only the output is faster there. **Under frequent kills the new build is a fifth slower.** The cause was not traced; [spare results](../replaced/spare-results.md) and the warming of replacements on their one core are the suspects.

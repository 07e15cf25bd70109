# The main job after the move to files

Date: 2027-01-05. Status: standing.

**The job now finishes on a crawl-like graph, on 100 machines and on 50. On `web` it was 17% slower than ab46c19e to text and 2% slower to Parquet, where the goals were 1.4 and 1.5 times as fast.**
[Scaling](../docs/scaling.md) has the figures. This entry says where the time went, and what to try next.

## Where the time went

These are 40B `web` links on the same 100 one-core VMs, zstd to text, with a silent death. There is one run of each version, the old one first.
Figures are seconds on the mean worker, ab46c19e and then abf3def0. "Other" is the kernel, the network and the host.

| Phase | Wall | Executor | Idle | Other | MB sent |
|---|--:|--:|--:|--:|--:|
| Load | 81, 109 | 48, 56 | 21, 37 | 11, 14 | 134, 128 |
| A plain round | 3.86, 4.32 | 1.46, 1.33 | 1.35, 1.73 | 1.08, 1.30 | 51, 66 |
| A round beside a checkpoint | 6.54, 6.57 | 2.49, 2.17 | 1.60, 2.12 | 2.47, 2.32 | 191, 175 |
| Output | 48, 54 | 9, 10 | 12, 16 | 23, 23 | 2,250, 2,248 |
| The whole job | 293, 343 | 117, 122 | 90, 127 | 80, 90 | 4,930, 5,261 |

Of the 50 s lost, 37 are idle time, 10 are in the kernel and the network, and 5 are in the executor. So workers wait longer for the slowest one, and do little more work.
The cause is **not established**. In order of suspicion:

1. Workers now get even shares. Shares by speed were removed in 350cf213, on evidence from 16 VMs only. The slowest of 100 is slower than the slowest of 16.
2. About 16 s pass in the driver before the scan starts.
3. Totals are no longer sent as differences (3b77134e), which adds 15 MB to a round. That too was decided on 16 VMs.
4. The hosts are shared, and other clusters of ours ran on them meanwhile. In the second pair, to Parquet and with the new version first, the loads took 97 s (old) and 103 s.
   So the old version's own load varied from 81 to 97 s, and much of the first gap may be the machines. Rounds were slower in both pairs, by 14% and 6%.

The next step is to repeat the pair three times, and then to revert 350cf213 and 3b77134e in turn on 100 machines.

## Rows of URLs at full size

The same 40B `crawl` links as rows of URLs take 16.3 bytes a link in zstd. Even at two copies, that left about 8 GB free on a disk. One disk filled 237 s into the load, and two more after
502 s. Each time the job left those machines out and repeated the whole scan, on fewer disks. We stopped it there. Two things would help: smaller temporary files for names,
and keeping the other workers' part of a first scan after a fault.

## Wrong guesses

- **That 16 VMs predict 100.** There the new version was faster: 70.6 s against 81.2 for 2.4B `web` links to Parquet, and 129 to 130 s against 141 for 3.2B `crawl` links.
  Two mechanisms that address the slowest machine and the network were removed on that basis, and the run on 100 came too late to put them back.
- **That one pass without a shuffle would shorten the load.** On 16 VMs it took 30.3 s against 29.8, and on 100 it is slower.
- **That the JVM's settings mattered.** Neither a cap on the young generation nor other inlining limits changed the load.

## Shares by speed, on 16 VMs

For 3.2B `crawl` links, shares by measured speed gave jobs of 125.5 and 134.2 s, and even shares 130.1 and 128.6 s.

## Committing output in the background

A worker used to close and commit each partition's file before it began the next, and so waited on HDFS once for each partition. Since dc9a7f1b the commit overlaps the next partition's kernel.
For 500M `rmat` links on 100 VMs, the output took 2.4 to 8.4 s against 13 to 21 s on one set of machines. On the final set it took 6.3, 4.4 and 4.5 s against 7.6, 6.1 and 6.2,
which is 7% of a warm job. It does nothing for a large output, which saturates the core.

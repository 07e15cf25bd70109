# The main job after the move to files

Date: 2027-01-05. Status: standing.

**The job finishes on a crawl-like graph, with numbers and with URLs. On `web` it is 2% faster than ab46c19e to text and 5% to Parquet, which is within the noise, where the goals were 1.4 and 1.5 times as fast.**
[Scaling](../../docs/scaling.md) has the figures. This entry says where the time went in two attempts, the second first.

## The second attempt

It added [shares by speed](../decisions/shares-by-speed.md), [direct reads](../decisions/direct-io.md) and [totals as differences](../decisions/totals-as-differences.md). These are seconds on the mean worker for 40B `web` links to Parquet with a death,
ab46c19e and then a6a222aa. The hosts were much busier than in the first attempt, partly with 100 more VMs of ours.

| Phase | Wall | Executor | Idle | Other | MB sent |
|---|--:|--:|--:|--:|--:|
| Load | 141, 125 | 68, 73 | 53, 30 | 20, 21 | 253, 364 |
| A plain round | 6.29, 6.52 | 2.08, 2.10 | 2.77, 3.06 | 1.49, 1.42 | 50, 47 |
| A round beside a checkpoint | 10.1, 10.0 | 3.30, 3.17 | 3.64, 4.23 | 3.24, 2.67 | 199, 153 |
| Output | 41, 28 | 13, 9 | 14, 9 | 12, 8 | 922, 593 |
| The whole job | 450, 427 | 166, 167 | 184, 171 | 99, 89 | 3,883, 3,167 |

The executor does as much work as before. Leaving out pages without links saves a quarter of the edges, and reading the others from files, with their checksums, gives that back.
Half of the scan is zstd itself. Two fifths of the job is waiting for whichever machine is slowest at the time, which a cut made once, at loading, cannot follow.
A third pair, to Parquet, took 544 s (old) and 507 s (an intermediate build); the old one left out three machines while loading. The old version's Parquet output was not checked, since its digest program cannot read it.

*A mistake in the first attempt's figures:* the new package had been built without its start-up caches, and the old one with them. That cost the new version some seconds of each fresh run.

## A load that failed

One of six loads of a 40B `crawl` of numbers failed with no fault injected. A list of ids on one worker ended before its count, in the step that exchanges keys (`BufferUnderflowException`, on an intermediate build).
The same links loaded before and afterwards. Blocks on disk have checksums, so the bytes changed in memory or on their way into a block. Reading the page pool, the direct reads and the message buffers showed no cause, and
the machine's log showed no hardware error. **The same damage to another byte could have given a wrong answer.** Pooled blocks now have checksums too, so a repeat there is rebuilt and reported.
All finished runs on one input had the same hash.

A second search did not find the cause either:

- **The compiler.** That build kept dense lists as bitmaps, and a first byte read as zero gives exactly this exception. 120 JVMs wrote and read millions of such lists through the same
  classes, two thirds of them with the compiler's stress options, and none failed. The bitmaps have since gone.
- **The collector.** In JDK 25.0.0 to 25.0.2, G1 can move an array while native code writes to it (JDK-8377811), and users of zstd-jni have lost data that way. Our machines ran 25.0.3, which has the fix.
  But executors use G1 and those codecs, so the launcher now refuses the earlier updates.
- **The network's buffers** were the one place on the ids' way without a checksum, since TLS covers only the wire. Each batch of the shuffle now has one, and a mismatch repeats the epoch.

Later, [small blocks were found to come back with zeroed words](../bugs/input/small-blocks-are-read-with-zeroed-words.md) on that same JDK. A bitmap with zeroed words has fewer ids than its count, so that fits, but the load cannot be repeated to prove it.
It is no longer an open lead: the bitmaps and that copying have both gone, and a block's checksum now runs from the writer's array to the reader's.

## The first attempt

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

## Rows of URLs at full size

They [now finish](../replaced/text-ids-in-waves.md). At first they did not.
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

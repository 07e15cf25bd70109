# The main job's bottlenecks, in the order found

Date: 2027-01-04. Status: replaced by [edge-layout](../decisions/edge-layout.md).

All on 500M `rmat` links, 4 workers of 4 threads, 16 cores of an Intel Xeon VM (2 MB of L2 a core). Other work
kept the machine's load average between 10 and 90 throughout, and equal runs differed by up to 2x. So most
figures here are processor seconds from async-profiler, summed over the workers, which varied far less.

## 1. The scan missed the cache

The first whole job took 19 to 20 s, 11 s of it in rounds. The scan of the edges was 5 to 13 ns a link.

*Wrong guess:* with the busiest sources first, three links in four read the hottest megabyte, so we expected
2 ns. But the other quarter evicts that megabyte, and a miss is dear here. A loop of random reads cost:

| Array | 0.5 MB | 2 MB | 8 MB | 32 MB | 128 MB |
|---|--:|--:|--:|--:|--:|
| ns, one core busy | 1.2 | 2.7 | 4.3 | 5.3 | 10.7 |
| ns, 16 cores busy | 1.8 | 3.0 | 4.5 | 9.4 | 21.5 |

*Fix:* propagation blocking (copy the values to bins, then scan each bin), for only those links that would miss. It adapts to the graph: the near
sources are the busy ones in `rmat`, and those of the same site in `web`.

| Variant, 20 rounds in one process | Scan | Binning |
|---|--:|--:|
| Plain CSC, busiest sources first (the `baseline` commit) | 58 s | |
| Bins, near sources up to 1 MB | 50 s | 12 s |

That gained nothing. Masking the slots to 1 MB took the scan from about 150 to 65 ms a round, so it still
missed: the hardware does not follow a bin's 50 streams. Reading each bin in order just before its
edges, and halving the near set and the bin, took a round from 325 to 185 ms at the same load. A near set
of 256 KB was no better. Reading each segment in order first took binning from 17.4 to 13.5 s for 30 rounds.
Longer passes did as much (13.3 s) and the two do not add up; passes of 4 binned values a source were kept, since
they also halve the waits between task threads. Source segments alone were not built: for cold sources they combine
almost nothing, and are then this scheme with more bookkeeping.

## 2. Bytes

On one-core VMs a byte cost about 7 ns at each end. A share of an exact sum has about half of its 64 bits, so
values travel in groups of eight at the width of the widest (bit packing): 196 to 114 MB a round for `rmat`, and
118 to 64 MB for `web`, for 2.5 s of packing and unpacking in 30 rounds.

## 3. The compiler

The JIT took 35 of the job's 212 processor seconds. In one worker the optimising compiler spent 9.1 s, 3.3 s of
it on Netty and its callers, while the loader's loops waited in the same queue and ran as profiling code, with
four threads fighting over the counters. `lib/compiler.json` leaves code that runs once a frame to the quick
compiler, and stops the batch loops from being compiled again inside each caller: 3.2 s a worker, and 13 s in
all. The JVM prints one line about it when a worker starts.

## 4. Memory that was never given back

The workers held 10.2 GB, or 20 bytes a link, from the end of loading to the end of the job, with under 8 in
use. They now collect once after loading, concurrently, and shrink the heap (`SpareHeap`): 9.2 GB at the
highest sample and 5.1 to 5.8 GB in rounds, as resident memory with the JVMs included.

Later the main job held 9.6 to 10.5 GB in rounds. Collection logs showed that the collection always ran, but
that on 6 workers of 16 it found loading's 1 GB of slabs still live. We found nothing that kept them. Our reading,
not proved with a heap dump: concurrent marking starts from all young survivors, dead objects in the old
generation keep young ones surviving, and any one that leads to the pool keeps every slab. The pool now lets go
of its slabs when the partition group is built (`Blocks.discard`), and 12 logged workers of 12 shrank.

| 500M links, one seed, same answer | Resident in round 20 | Seconds |
|---|---|---|
| Before, 7 runs | 7.6 to 10.0 GB | 11.0 to 16.8, median 14.5 |
| After, 5 runs | 6.4 to 6.7 GB | 11.0 to 15.6, median 12.2 |

The times differ by less than their noise, and the peak is the same, 10 to 11 GB.

## 5. The scan's instructions

With the misses gone, the scan was 25 s for 30 rounds. It marked each target's last link with a bit, and stored
the running sum at a moving index (last in the parent of e671ad0). Storing every running sum in order, and
picking out the targets' afterwards, needs one bounds check and no mask: 18 s, for 2 more bytes a target.

## 6. Smaller things

The sort wrote at random into a part of the edge array that was not in the cache; clearing it first, in order, took
that loop from 3.7 to 1.8 s. *Failed:* a `web` graph has 38M pages, and its kernels take about 12 s. Running
the job's function in one loop and converting its values in another, without a branch, took 14 s, and was dropped.

## Where it stands

Whole process, from text, with `--workers 4 --threads 4 --checkpoint-every 5`, at load averages of 40 to 145.
These are no benchmark: they show that no shape falls off a cliff.

| Input | Whole job, s | Median round, s |
|---|---|---|
| `rmat`, 64 files | 15.7, 15.9, 17.0, 18.3 | 0.22 to 0.30 |
| One file | 14.0, 14.6 | 0.19 to 0.21 |
| 2,000 uneven files | 14.4, 15.0 | 0.20 to 0.22 |
| Three hubs | 12.9, 20.1 | 0.16 to 0.27 |
| Random 64-bit ids | 23.3, 28.1 | 0.23 to 0.29 |
| `web` | 14.3, 16.5, 17.9 | 0.22 to 0.27 |
| 16 workers of one thread | 17.1 | 0.26 |

## What is left

Of about 150 processor seconds: scan 18, binning and fetching 15, JIT 13, TLS and sockets 10, page faults 9,
parsing 8, unpacking runs 6, and a long tail. A round now moves about 15 bytes a link through memory, most of
it for the bins. A weighted scan takes twice as long as a plain one, and its round about 1.3x.

The `web` graph held 15 to 19 bytes a link in rounds, not 11: it has a page for every 13 links, and in one
run of two the heap did not shrink after loading. Section 4 has the likely cause; `web` was not measured again.
A last `rmat` run held 11.6 to 12.2 bytes a link in rounds, of which 7.7 were heap in use, and 18.6 at the
highest sample. A last run with a worker killed took 31.9 s (6.0 s to recover) beside a clean one of 18.5 s,
at a load average of 65; an earlier pair took 19.3 and 16.3 s.

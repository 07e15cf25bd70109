# The merge of names on large clusters

Date: 2027-01-08. Status: standing. Runs have since come to be [forwarded during the scan](forwarding.md), which this entry decided against.

## The problem

On [16 machines of four cores](../measurements/an-eighth-of-the-target.md) the merge of [names in buckets](names-in-buckets.md) took 94 to 116 s, where 05501d78 took 74. On 144 machines of one core it took 59 s, and translating the rows 43 more.
Named input did not finish on 1,000 simulated workers. The machines' samples and the workers' logs gave these causes:

| Seen | Cause |
|---|---|
| On 16 machines, half of the idle time lay in the stage's first 20 and last 15 s | A thread had four buckets of 400 MB. All threads fetched at once, and the last buckets ended far apart |
| With tasks that fetched ahead, 30 s passed with no traffic and 1.5 cores idle | Their inputs had overflowed to the disk, and came back a block at a time |
| The tunnel took 65 of a worker's 255 busy seconds | With TLS and copies, a byte that is sent costs about 16 ns there |
| On 144 machines, translating moved 53 MB a worker and kept the slowest machines busy for 40 s | Each of 4,600 runs asked every worker, through relays. A message costs such a machine over a millisecond |
| Serving 32 MiB took a holder 6 to 9 s | It made 37,000 direct reads of its disk, one at a time |
| The merge there fetched 9 bytes a link | Runs were short, so blocks had under 2 KB |

## What changed

- **Up to 16 buckets a thread,** larger ones first. They stay in memory, and one thread's fetch overlaps the others' merges. A run keeps about 800 keys for each, so short runs get fewer buckets.
- **Blocks end where buckets will** (`Cuts`). See below.
- **Fewer runs.** Chunks reach 512 MiB at 64 threads, and beyond 32 threads scan tasks grow, down to 10 a thread.
- **Four translating tasks a thread,** each for adjacent runs of one holder. Their rows are cut into two blocks for each partition. Before, a holder decoded a block again for every partition that it spanned.
- **A small input gets few buckets:** at least 32 keys of each run. So requests grow with the input, and not with the square of the cluster.
- **A fetch** keeps 8 to 64 requests in flight, by the size of the answers, and takes them in any order. The output asks for four windows of names ahead.
- **Fetching ahead is gone.** It never showed a gain.
- **Each worker logs a line for each step of tasks** that took a second: its tasks, their waits, and the bytes and blocks fetched, written and served.

## Blocks that end with buckets

A block that spans two buckets is fetched by both, and a small block compresses badly. By calculation the two cost 8% together with 256 buckets at an eighth of the target, 16% with 1,024, and 32% at the target.

| Option | |
|---|---|
| Choose the bounds before the scan, from a pilot | No waste, but another barrier, and the heads of sorted files are no sample. Not built |
| Large buckets, fetched in slices | No waste between slices, but the tail stays, and the disk's reads shrink. Not built |
| The holder trims the block | Half a plain block is as large as a whole compressed one |
| Each worker first merges its own runs | By estimate a third fewer bytes at 16 workers and hardly any at 128, for 80 ns a link. Not built |
| **Both cut at the shallowest gap of a binary trie, within a window of sizes** | No barrier and no knowledge of the input. Buckets vary by 60% either way |

Measured on 35M links of `sites` with 140B, cut as each cluster would cut them:

| Threads | Buckets | Mean block, bytes | Stored, bytes a key | Fetched, with headers |
|--:|--:|--:|--:|--:|
| 64 | 1,001 | 11,200 | 25.3 | 25.5 |
| 512 | 3,808 | 4,600 | 26.0 | 26.8 |
| 1,000, runs of 2.5M links | 3,726 | 1,400 | 28.6 | 31.0 |

With blocks twice as large the last row fetched 32.0.

## What a link costs

By calculation from those figures, with 0.25 keys a link in runs and 0.087 distinct ones.

| Bytes a link | Written | Read back | Sent |
|---|--:|--:|--:|
| Runs of names | 6.4 | 6.5 | 6.1 to 6.7 |
| Rows of positions | 1.05 | 1.05 | 0 |
| Numbers for the runs | 0.45 | 0.45 | 0.45 |
| The dictionary | 2.1 | 2.1, in the output | Where another worker holds it |
| Rows of ids | 1.3 | 1.3 | 1.3 |

| The merge, for one worker | 16 of 4 cores, 17.5B links | 128 of 4, 140B | 1,000 of 1, 40B |
|---|--:|--:|--:|
| Runs, and buckets, in all | 2,048; 1,024 | 12,000; 3,600 | 10,000; 4,000 |
| A bucket, MB | 110 | 260 | 75 |
| Requests, and KB each | 9,500; 700 | 11,000; 680 | 4,000; 75 |
| Reads of its disk, and KB each | 130,000; 54 | 340,000; 22 | 40,000, mostly from memory; 7 |

## What was not built

**Pushing runs during the scan.** The scan leaves the outgoing link unused, but its cores are 91% busy, and on these machines the network is those cores. Pushing would move the work and save none, and needs room for two copies.
It could pay where the network is slow and costs no processor time.

*A wrong guess:* that cache misses made a merge of thousands of runs slow. With 2,091 runs the tree takes 110 ns a key, and zstd 130.

## Results

These are seconds in single runs of whole builds, so other changes share the credit: on 144 machines, fetches that bypass the relays above all. The later runs had other machines. Those of four cores took twice as long to generate the input.

| | 16 machines: 7fbe254a | 905153cc | 144 machines: before | After |
|---|--:|--:|--:|--:|
| Scan | 104 | 129 | 54 | 34 |
| Merge | 116 | 69 | 59 | 26 |
| Translating rows | About 10 | 9 | 43 | 5 |

I had predicted 55 to 65 s for the merge on 16. A worker there fetched 6.6 bytes a link in 9,600 answers, none of which went to its disk. Its threads waited for 29% of the stage, at about 110 MB/s each way.


`LargeLoadTest` with named input, 1,000 workers, 128,000 files and a death now ends in about two minutes. It takes 27 steps, and 79 messages of 18 MB at the leader.

A simulated text load on 200 workers took over twice as long as at 05501d78, and now 16.7 s against 17.8, in one run each.

## What is left

- The merge on 16 machines seems bound by the tunnel, which has never carried more than 145 MB/s each way. Answering threads were busy for under a fifth of the stage. If that limit is not the processor's, pushing during the scan would pay after all.
- Building partitions there spent 33 s serving 1.5 GB. A holder reads and decodes a block at each end of a piece apart from the rest, to trim it. Try not trimming blocks that were cut for the partitions.
- The driver takes 1.7 s between the scan and the merge on 144 machines.

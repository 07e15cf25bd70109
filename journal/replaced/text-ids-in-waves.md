# Text ids at full size: waves, and a replica of each shard

Date: 2027-01-05. Status: replaced by [names in buckets](../decisions/names-in-buckets.md).

**400M links a machine as rows of URLs now finish, with a death, on disks that have 10 GB free. They take about three times as long as numbers, where the goal was twice.**
Temporary files peak at 3.4 to 5.5 GB a machine, where the goal was 4.

## The problem

[The external sort](../decisions/text-ids-on-disk.md) kept every chunk's names until the job ended, so that any shard could be merged again after a death. At 40B links that
[filled the disks](../measurements/main-job-on-vms.md). The design had assumed 90M names a machine in its chunks. There are 138M on 14 machines, and more on 100, at 38 bytes each after front coding.

The reason is the size of sites. In the generator's `crawl`, 30% of the pages are in sites of over a million, and a link goes anywhere in its site. Three files of 12.5M links from the
40B graph had 3.1M, 3.3M and 11.2M distinct names. So larger chunks help little: on 31M such links, chunks of 128, 384 and 1,100 MiB held 18.5M, 16.5M and 14.7M names.

For the same reason the input takes 16.3 bytes a link, and not the 7.6 of another crawl-like graph: it repeats few URLs, and their words are random. The generator uses zstd's
default level, 3. On one file that gave 14.6 bytes; a window of 128 MiB gave 13.8, and level 9 gave 11.5 in five times the time. The generator was left as it is.

## Options

| | Disk for names | Why not, or at what cost |
|---|---|---|
| Compress the chunks, and keep them | 2.9 to 4 GB, for the whole job | Too much beside the rows and the layout |
| Fingerprints of 128 bits for targets | 14 bytes for 21 | 43% of the pages are only targets, so their names must travel anyway |
| A directory of fingerprints in memory, in front of the sort | 0.6 GB | By estimate 190 s faster, and still over twice the time of numbers. It needs 750 MB of heap for 30M names, and a second protocol. Not built |
| Keep nothing, and read all input again after a death | 0.6 GB | Decompressing and parsing alone take over 100 s |
| **Merge in waves, and replicate the shards** | Up to 2.2 GB while loading; then 1.1 GB | Kept |

A wave is every n-th split. Its chunks are merged into the shards, and their names are deleted. Positions in a shard move with each wave, so the earlier ones are mapped forward once, at the end.
There are as few waves as the fullest disk allows, often one, since each ends in two barriers and writes the shards anew.

Rows are held once: a chunk's rows are rewritten with their ids, and the graph's loader takes those blocks as they are. Blocks of names are compressed with zstd at level 1, from 38 bytes a name to 21,
and travel in that form to the merge, to the replica and to the output. A saved graph's shards have no replica, as merging them again costs about as much as copying them.

## Measurements

`rig --seed 5104 run T rows.parquet:5600M+death@1500` on 14 one-core VMs, with two copies of the input in HDFS. Single runs, in seconds. The slowest VM generated its part in 2.2 times the time of the fastest.

| | Reading | Merging | Resolving | Whole load |
|---|--:|--:|--:|--:|
| Four waves, plain chunks, even shards | 403 | 311 | 56 | Stopped while building |
| Two waves, compressed chunks, shards sized by reading speed | 408 | 294 | 47 | 880 |
| The same with claimed shards, for `import` | 362 | 201 | 51 | 757 |

The second run's whole job took 1,357 s, with 100 for the recovery and 149 for the output. The same share as numbered pairs took 427 s on 100 other VMs; there was no room for both inputs here.

That `import` then filled HDFS while it wrote, because it kept the blocks that it had read, received and merged: about 6 GB a machine. It now keeps only the last.
Neither that nor the new path of the output has been run at this size, and so the next night has not been either.

Reading and merging keep the processor busy. For 215M links, one machine spent 33 s decompressing the input, 17 fetching and parsing it, 30 looking names up, 35 sorting them, and 27 coding and writing them.
In a merge, the kernel and the network take 45% of the core. No single part is large enough to close the gap.

**On one machine the change costs time.** For 100M links on four workers that share four cores, with one round and Parquet output, 0a9b1abd loads in 24.4 s (23.7 to 25.3) against 20.4 (17.8 to 23.1)
for 64128336, over three runs each in turn. The next night's load is level, at 9.5 s against 9.4. The cause has not been found. Compression is not it: in a profile of 50M links it takes
under 4% of the load's processor time, and on a busy machine the load took 15.3 to 17.8 s with it and 16.0 to 17.6 without, over three runs each. The replicas have not been timed.

## Wrong guesses

- **That compression would save time.** It costs about as much as the bytes that it saves. It stays for the disk.
- **That fewer waves would be faster.** They idle less at barriers, but the totals above are level.
- **That reading speed predicts merging speed.** Files differ threefold in cost, and a VM's speed drifts. With shards sized that way (8db9cabf) the mean machine merged for 108 s, and the last for 169.
  Since b134aea7 there are four shards for each thread, and workers claim them one at a time.
- **That the output was bound by HDFS.** Its profile showed the shards' holders, which decompressed each name and coded it again for the network, for several readers at once.
- **That the loader could refer to the chunks' files in every case.** `import` and `--by host` keep their rows across epochs, and a new numbering deletes those files. The simulator found it.

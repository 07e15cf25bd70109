# Checkpoints that wait for no single disk

Date: 2027-01-05. Status: standing.

**The problem.** A checkpoint file was saved only when every one of its three to six holders had synced. One full disk among six
workers stopped a serving job for the 186 s until that worker was killed. On 90 machines, one disk at 5 MiB/s made a
checkpoint take 7.2 s instead of 0.8. Besides, a checkpoint kept a third array of values for the rest of the job: 240 MB at
30M vertices a worker. [stripes](stripes.md) has the earlier work on what a checkpoint costs.

**The aim of half the time, and of half a round, is missed.** `bench/checkpoints` with 400M `web` links on a quiet 32-core
machine, three runs each in turn. All ranks were bit-identical. The later commit also has other work, such as the new edge layout.

| Workers | Commit | Checkpoint, s | In rounds | Added to the job's rounds, s | The job without them, s |
|---|---|---|---|---|---|
| 4 of 4 cores | ce631d0 | 0.315, 0.354, 0.380 | 2.3 to 2.9 | 1.15, 1.16, 0.71 | 6.9 to 7.6 |
| | 01bee5a | 0.231, 0.228, 0.267 | 1.8 to 2.0 | 0.84, 0.16, 1.06 | 6.7 to 7.0 |
| 8 of 1 core | ce631d0 | 0.256, 0.281, 0.266 | 0.8 to 1.3 | 0.04, 1.76, 1.58 | 11.0 to 13.9 |
| | 01bee5a | 0.221, 0.259, 0.274 | 1.0 to 1.2 | 0.42, 2.01, 1.55 | 11.5 to 13.2 |

There all workers share one disk, and a checkpoint writes about 330 MB to it. A disk of the same kind took 0.32 s for that
much from `dd`, so the disk probably sets these times; that was not tested. Rounds also drifted between jobs by more than
checkpoints add, so the last two columns say little. Machines with a disk each have to decide both figures.

## Not waiting for the slowest holder

| Option | Verdict |
|---|---|
| Take the worker out of the job | It costs an epoch, a full disk does not slow its rounds, and it cannot help when several disks fill. The detector of slow machines may still do it |
| A quorum write: one more stripe, and wait for all but one | Every healthy checkpoint sends a fifth more, and bytes are its main cost. It needs Reed-Solomon, and a further full copy to cover the writer's own disk. Not built |
| Start the checkpoint file again without the slow holder | A false alarm doubles the time, and among 600 writers there is one in every checkpoint. Kept only for when there is no spare holder |
| **A backup write of that one stripe or copy, racing the first** | Nothing extra is sent while all is well. The first checkpoint after a fault pays for noticing, and later ones avoid the holder |

A backup needs the stripe's bytes again. The writer makes a second pass over the snapshots, which give the same bytes, and
checks that by their checksums. A spare must keep the checkpoint file on as many racks, unless a copy would otherwise not be written.
With three workers there is no spare, and a checkpoint waits: it is not confirmed on fewer disks than the documents say.

**Wrong guess: that a holder which doubles a write's time is sick.** The first version (0e964ce) sent a backup once a holder
had held the writer up for as long as the rest had taken, and 0.1 s at least. With eight one-core workers on a quiet 32-core
machine, its checkpoints took 0.33 to 0.35 s against 0.27 to 0.32 s for ce631d0. Traces on a busy machine showed healthy holders
answering 0.1 to 0.2 s after the others, and backups that only added work; that these caused the whole loss was not shown.
The rule is now twice as long as the rest took, and never less than 0.1 s plus the stripe's bytes at 25 MB/s.

With one of seven workers' incoming link at 20 Mbit/s, its writers planned backups in the first checkpoint. The detector of slow
machines then took that worker out, so what later checkpoints would have cost was not seen.

**Two sick disks.** An independent check filled one disk of seven and hung another, and no striped checkpoint was saved again.
The full disk's stripe was given to the hung one, since any spare seemed better than a failed write, and a late holder was looked at
only once. A stripe is now dropped rather than given to a slow spare, and the choice is made again whenever the wait has doubled.

A test with a hung disk found a relative: a restore waited for ever on the worker's own disk, although other copies answered.
That read now has a deadline too, and the own disk is waited for only when nothing else has the bytes.

## Direct I/O

Holders wrote to the page cache and then synced, so the kernel copied every byte and found fresh pages for it, and the disk stood
idle until the end. Both forms were built, and took turns within one PageRank job of 41 checkpoints: six one-core workers, 240M
`web` links, one shared disk, on a busy machine.

| | The slowest writer: median, worst | Holders' processor time for one checkpoint, all six |
|---|---|--:|
| Through the page cache (0e964ce) | 255 ms, 399 | about 350 ms |
| **`O_DIRECT`, in blocks of 1 MiB** | **167 ms, 262** | about 60 ms |

The cost is that a survivor restores its own checkpoint file from the disk, not from memory. A file's last block, and so all of a small checkpoint file,
still goes through the cache. So does everything on a file system that refuses direct I/O.

## What a checkpoint pins

A dense table is now packed straight from its live array, by whoever needs that first: the saver, one of several packing
tasks, or a round that is about to overwrite the array. Only the packed bytes are kept, under 4 bytes a rank instead of 8, in
the pool of message buffers, and only until the checkpoint file is durable. Packing and unpacking no longer branch on whether a word is
full. The stored bytes are the same.

## The manifest

For 1,000 workers the root of the tree decoded and encoded every report, the leader did so again, and the manifest of 166 KB went
to ZooKeeper in three requests, one after another. Reports now travel as opaque bytes and leave out chains that did not change.
The index by holder is made when a worker asks for it, and a value of up to 256 KiB takes one request. Run on one
busy core for 1,000 made-up reports, the root's and the leader's steps took 31 ms instead of 48, and 200 instead of 350 in a fresh JVM.

**The leader's work still grows with the number of workers.** A record of constant size would name an index on the workers' disks.
That index must be durable before the manifest is written, which adds a round of syncs to save about 30 ms. It was not built.

## Not built

- **Differences from the last checkpoint** need its values in memory again, for a gain that [stripes](stripes.md) measured at a tenth.
- **Holding the next round** until the checkpoint file is sent would improve the ratio, and make nothing cheaper.
- **Repairing instead of saving again after a recovery.** [Re-replication](re-replication.md) could copy only the dead worker's checkpoint files.
  It would first have to check every survivor's copies, which a new checkpoint makes unnecessary.

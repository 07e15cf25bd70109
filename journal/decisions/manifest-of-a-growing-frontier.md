# A growing frontier's manifest is kept short, and written as differences

Date: 2027-01-10. Status: standing. It follows [the frontier on disk](frontier-on-disk.md#a-death-during-a-bulk-load).

**The problem.** On 16 VMs a bulk load fell from 192,000 to 82,000 URLs a second by 140M URLs. ZooKeeper took 57 to 80 transactions a second throughout, nearly all of them chunks of the manifest.

## What grows

A serving job's leader now logs twice a minute what its checkpoints cost. Eight workers with 128 partitions, on one machine, before the joining below:

| About so many URLs | Segments | Files | Saved in a checkpoint |
|--:|--:|--:|--:|
| 2M | 10,033 | 396 | 3.9 MB |
| 4M | 23,184 | 730 | 7.0 MB |
| 7M | 36,012 | 839 | 8.4 MB |
| 10M | 44,594 | 875 | 9.7 MB |

*A wrong guess* was that the pieces of sorted runs fill the manifest. Nothing had spilled, on the VMs probably neither. The segments are those of the tables' logs: each checkpoint adds one of 3 to 20 KB to each busy chain.
Eight of them were joined only if they made up no more than a 32nd of the log, so the first 5 MB of a chain stayed in 250 segments for good.

## The choices

**Joining.** A model of one chain gave the mean count of segments, and how often a byte is written again:

| Segments, and the log at the end | Before | Also runs of 32, up to 2 MiB | Runs of 32 in place of those of 8, above 64 KiB |
|---|--:|--:|--:|
| 3 KB, 16 MB | 169, 1.79 | 59, 1.99 | 28, 1.82 |
| 20 KB, 16 MB | 234, 0.61 | 44, 0.89 | 27, 0.95 |
| 50 KB, 8 MB | 82, 0 | 17, 0.94 | 17, 0.96 |
| 100 KB, 400 MB | 349, 1.44 | 345, 1.48 | 514, 0.85 |

The middle one was chosen, since no chain gets longer by it. Its limit is 1 MiB, so segments of over about 40 KB are left alone: a job with few partitions has those, has a short manifest anyway, and would pay 200 bytes for each URL.

**Differences.** A large value that replaces another is stored in ZooKeeper as a binary delta, in one transaction with the node that names it. It is written whole again after 256 deltas, or once they are as large as it is.

| Option | Why not |
|---|---|
| A log of changes to the manifest, in the core | It would spare the encoding too. But a store's copy has a manifest of its own, and every reader of the records and six of the simulator's invariants would have to replay the log |
| Chunks that are cut by their content | Every busy chain changes in each checkpoint, and a chain takes a few hundred bytes |
| Each delta against the last whole value | Deltas then grow with every checkpoint, so a whole value is due every five or ten |
| zstd with the last value as its dictionary | The controller would need native code |

The simulator replaces ZooKeeper, and so does not run this. `KeyIndexTest` ends terms before random requests instead.

**The leader's passes.** In a profile, a quarter of its event loop sorted all segments by their offsets, to check a few files. Now only each file's own are sorted, and choosing what to rewrite makes no object for a segment that stays.

[On the VMs](../measurements/vectors-and-frontier-on-many-machines.md#the-frontier-again), these changes and the patch for fourth copies together doubled the rate at 140M URLs, and a death's stall fell from 40 s to 2.4 s.

## What grew next: segments that are moved

There a checkpoint grew from 13 to 70 MiB. Counted by cause on one machine, the growth was all in segments that were moved to free their files.
A file holds what dies at the next join beside what lives for good, and only an eighth of it could be dead. What was moved lay beside new segments again, and so was moved again.

Each row is one run on eight workers with 128 partitions and 30M hosts, on four busy cores. The figures are for the half minute nearest to 12M URLs, and the rates were too noisy to compare.

| | New, MiB | Joined | Moved | Files | Their MiB |
|---|--:|--:|--:|--:|--:|
| Joins in different checkpoints for each chain, as on the VMs | 272 | 386 | 795 | 555 | 1,313 |
| The same, and three quarters of a chain in memory may be dead | 259 | 369 | 0 | 1,845 | 2,104 |
| All chains join in the same checkpoints | 270 | 274 | 262 | 364 | 1,347 |
| That, and moves in batches, filled up with any file that is an eighth dead | 323 | 402 | 484 | 318 | 1,335 |
| **That, but filled up only with files that are a third dead, and half of a chain may be dead, up to 32 MiB** | 397 | 422 | 0 | 577 | 1,757 |

- *A wrong guess:* joins were first spread over checkpoints, to avoid a large one. That left a live segment in every file. Together, they let most files die whole.
- Slack alone ends the moves, but files then pile up, and each costs the leader and its holders something in every checkpoint. The chosen slack costs a third more disk for tables in memory, and at most 128 MiB for each partition of a table.
- **Batches showed no gain at this size,** and the last row never reached them. They are kept for larger tables, whose slack runs out: in `ChainCompactionTest`, 2,000 MB of new segments are written with under 1,300 MB of moves, for 3,370.

None of this section has run on many machines, or beyond 14M URLs.

## What is left

- The leader still passes over all segments and files several times for each checkpoint, and each holder lists its files. With 25,000 segments an almost empty checkpoint took 83 ms on the busy cores.
- No fourth copy is made for 10 s after a change of workers, since the worker may only be restarting. That matters only for a second death, and was left.
- **Bytes for a new URL** are about 180 in checkpoints with `--memory 700m`: 60 for its row, 31 for its queue's tail, 68 in a run and 20 for the rest. Those go to four disks, and each merge adds 68 to five. So 1,000 bytes at any size needs compressed blocks.

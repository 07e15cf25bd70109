# Checkpoints as differences

Date: 2027-01-08. Status: replaced by [checkpoint-timeline](../decisions/checkpoint-timeline.md).
Differences (f3435aac) are no longer in the code.

**Problem.** PageRank's checkpoint takes one to two rounds, and should take at most 0.6. A profile gave packing a seventh of its time. The rest is moving and syncing three copies, so it follows the bytes.

**Options.**

| Option | Outcome |
|---|---|
| Save what each source last sent, beside the totals | Not built. It doubles the state; an epoch's first round sends whole values instead |
| Save sources alone | It was so already: pages without links hold the identity until the last round, and that is left out |
| Differences from an exact copy of the last checkpoint | Not built: 8 more bytes of heap a page |
| **Differences from the leading 24 bits of the last checkpoint** | Kept: 4 bytes a page. It is still exact, but a difference cannot be much shorter than the value less 24 bits |

Any dense table of one round does this, if a sample shows that it saves an eighth of the bits. A chain has at most six segments, so the disks hold, and a restore reads, up to about five times one whole checkpoint.
Partitions under 32,768 elements are saved whole, and so are all if dense tables take over a fifth of the heap.
Workers now look for a batch job's earlier files at each checkpoint, as they did for a serving job's. Files under `--checkpoints` are not looked for.

**Bytes**, in MB.

| Input | Whole | Successive checkpoints |
|---|--:|---|
| 125M `sites` links, every 5 rounds | 12.7 | 12.7, 12.0, 10.6, 9.8, 8.9 |
| 200M `web` links, every 3 rounds | 56.8 | 56.8, 54.4, 47.4, 44.4, 42.1, 40.0, 46.7, 47.4, 34.8 |

That is 15 and 19% over a job of 30 rounds, where a prototype's single checkpoint had suggested 40%. Ranks change in nearly all their bits during the first ten rounds.
A run of 40M `crawl` links that lost a worker after round 12 restored a chain, and gave the bits of a run without differences or faults.

**Time.** Rounds now also [give way to a checkpoint](../decisions/checkpoint-first.md) from 0.15 s, and only the idle time of the process's own cores ends that wait. The two changes were timed only together,
with `checkpoint-takes-longer-than-a-round` on four cores of a machine at a load of 80 to 100, two runs each in turn.

| | Checkpoint, s | Round, s |
|---|---|---|
| Before | 0.33, 0.40 | 0.19, 0.21 |
| After | 0.27, 0.25 | 0.20, 0.18 |

**The aim is missed**, and the case stays open. Its four workers share one disk, which alone took 0.14 s for 157 MB, or about three copies.

## What is left

- Fewer bytes: two stripes and a parity beside the writer's copy, wherever they are not used yet; saving what is sent, which is about four bits shorter.
- The bytes are copied four times between packing and a holder's message. No pass or sync has been removed.
- The first checkpoint takes two to three times as long as later ones, and the one after the last round holds every page.
- The simulator's partitions are too small to save differences. `ChainTest` covers them.

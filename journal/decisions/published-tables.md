# Published tables

Date: 2027-01-05. Status: partly replaced by [one-store](one-store.md): how files are kept, repaired and requested.

**The problem.** Tables ended with their job. To share a result, a job wrote files, and whoever wanted one key had to load them all. A published
table has to outlive its job and be served by workers, which run no job's code and have at most 512 MB of heap.

## What a row is

| Option | Verdict |
|---|---|
| Keep a job's last checkpoint under a name | It needs the job's codecs to read. PageRank stores no ranks, and a dense table has no keys without its graph. Not built |
| **A line of the job's output** | Every job already turns its state into typed fields, with the user's own ids. So `--publish` is an option of `Tables.output`, and no bundled job changed to get it |

## Where a row goes

| Option | Verdict |
|---|---|
| Leave it with the partition that wrote it, and record each partition's range of keys | No shuffle, but it works only for numeric graphs. Text ids are ordered by reversed host, and a user's job may write any key anywhere. Not built |
| Shuffle, sort by key, and keep a block index, as an SSTable does | It allows range scans, which nothing asks for. It needs sampled splitters, and an index in each worker's heap that grows with the table. Not built |
| **Shuffle, and sort by the key's hash** | Hashes are uniform, so shard, segment and block follow from multiplying. A lookup is two reads and the worker holds nothing. `Partitioner.hash` cuts the same range, so a later job's partition is consecutive rows on any cluster size |

A block's checksum covers its number and offsets as well. With a checksum of the rows alone, an index entry of zeros is a valid empty block, and
a damaged file would say "absent".

A shard is one checkpoint file, written and repaired by the code that does so for checkpoints. It is never striped, since a lookup should need one disk.

## Rows and checkpoints

Rows wait in the executors until the program returns. A checkpoint taken after a writing round would resume without them. They could be made durable in
every writing round, but then a table is several runs, and repeated keys are found only by merging those. Instead an epoch takes no checkpoint once it
has rows. Bundled jobs write in their last pass, so they lose nothing.

## Never a stale version

A read that names its version cannot be stale, whoever answers. Only "this is the latest" needs proof of leadership: a write to the metadata store, shared by all
requests that arrive during the one before (Raft's ReadIndex). A leader lease would avoid the write, but nothing else in Tessera trusts a clock for safety.
So the client offers both kinds of read.

## Figures

`bench/published/run SCRATCH 4000000 4`: 4 workers of 4 threads, 3 controllers and one client, on 22 cores of a busy machine (load average 90 to 115). The
two clients ran alternately, three times each, and every answer was checked. Single lookups came at 100,000 a second; the table gives the time within which 99% were answered.

| The client sends a batch of single lookups | Latest version, ms | Snapshot, ms | Batches of 4,096, million keys a second |
|---|---|---|---|
| Whenever fewer than four are unanswered | 336, 20, 18 | 17, 14, 13 | 1.8, 1.3, 1.4 |
| **Whenever fewer than two are, or 64 keys are waiting** | 27, 14, 14 | 7.9, 9.1, 10.0 | 1.4, 1.8, 1.5 |

Batches that share a write to the metadata store are answered together. The first then took all waiting keys, three tiny ones used up the limit, and later keys waited a whole
round trip. Publishing the 4M rows took 3.1 and 3.7 s on a cluster that had just started.

**The target is missed as measured:** 99% within 10 ms holds only for snapshots, and the table was a tenth of the 40M keys that it asks for. The rest of the delay is
presumably the metadata store's write on a disk shared with other work; that was not measured apart, nor was a quiet machine.

Later, one run on a quiet 32-core machine with 40M keys met it: 99% within 7.0 ms for the latest version (12.3 while warming up) and 3.2 ms in a snapshot,
and 3.2M keys a second in batches. Publishing took 6.5 s. A second such run, at 90fa74cd, gave 7.3 ms (7.9 while warming up), 2.6 ms and 3.4M, with no wrong answer.

## What the simulator found

Four planted bugs are caught within 76 seeds. Random seeds and the directed tests found these real ones:

- A connection from the leader to a worker that had gone silent was used for ever, and reads of that shard never ended (5 seeds in 300). Log requests had
  the same fault. A request that times out with nothing heard meanwhile now replaces the connection.
- A client that was retrying a read of a destroyed version kept that version from being removed. Only reads that succeed count as use now.
- Each partition waited its own 20 s for a destroyed table. After one gives up, the others get one attempt.
- Re-replication chose the same targets again after one of them could not reach the only copy, for ever (1 seed in 1,500). Checkpoints share that code. Such a
  target is now passed over for that checkpoint file.
- **A wrong guess:** that lookups would find lost copies. They go to the first holder, so when files vanished under running workers, one after another, the
  second and third copies went unnoticed and the table was lost. A worker's periodic sweep now also reports the files that it should have and does not.

## The frontier

The frontier cannot be recomputed, so ordering it must not put its saved state at risk. Ranks are therefore not saved in it at all: each queue in use has a heap
in memory, filled by batched lookups, and thrown away at each new version. Rewriting 100M saved URLs each night was the alternative. The one change to the saved
state's meaning is that a URL after a queue's cursor may already be leased, which the tables of leases and dates show.

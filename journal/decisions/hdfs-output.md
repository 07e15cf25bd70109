# Output on a network that dislikes new paths

Date: 2027-01-04. Status: standing.

**The problem.** On 600 machines output took 13, 40 and 68 s when it finished at all, and on 1,000 it never did
([scale](../measurements/scale.md)). HDFS picks two DataNodes at random for each block, some machines could open no new path, and one
failed writer made all write again. What follows was measured on 8 one-core VMs with 536M `web` links, which give 156 MB
of output a machine. It has not been run at a size where paths break.

## Which DataNodes

A worker names its favourites to the NameNode: its own machine, then others of its column in the grid, which all talk to
each other already. The row was the first idea, but the last row can have one member, and a row is likely to share a
rack. `generate --part` has no grid, so it steps through the DataNodes in name order by 1, -3, -1 and 3. That is four
peers each, and eight holders to read again what a dead machine wrote; a fixed pair would have left that to two.
At first the stride changed with every block. [It now changes with every file](split-boundaries.md).

HDFS obeys: `fsck` showed 128 of 128 generated blocks and 64 of 64 parts exactly where they were asked for. By its
source, it ignores load for a favourite but not racks, and if the favourites lie on one rack it may put all three copies
there. So we check each block, and if need be adopt DataNodes that it chose freely. With all five workers on one of two
racks, 40 of 40 parts had a copy on the other.

## Stalls

[Asking a DataNode whether it is there](silent-datanode.md) misses two that answer us and cannot reach each other. A
pipeline that has acknowledged nothing for 4 s (12 s if it once did) is now left, at most three times a file and with
twice the patience each time, after which we wait. With one of five DataNodes unreachable from the others, twelve files
took 7 s in place of 87.

Nothing fails for being slow. Only a worker among 32 or more gives up, so that the job can leave it out: when all copies
of a block have been silent for 10 s, or once when the NameNode has for 20 s. Four silent DataNodes still fail a write,
but now only while all four stay silent. The controller read twelve samples of the input in turn, each over a cold path;
it now reads them side by side and does without late ones.

**A mistake, found by reading.** The last line of a block runs into the next, and a read of both pooled their DataNodes. While
any of them answered, the worker never gave up. With the second block's only DataNode stopped, such a read was still waiting
after a minute. Each block is now judged alone, and the read fails after 10.5 s.

## Writing only what is missing

| Option | Why not |
|---|---|
| Skip the kernels of finished partitions | A kernel may also send updates, and those would be lost |
| Keep a part if the pass starts from the same checkpoint | With automatic checkpoints it seldom does |
| Rename the old file to the new epoch's name | A stale worker could take away a file that the metadata store counts on |
| Run every kernel, and compare (kept) | |

A worker remembers a hash of each part's fields. When the round runs again it holds the fields back unformatted, and
reports the old file if they are the same, or else writes them. So nothing rests on determinism. **Wrong guess: that
the lines would come in the same order.** A restored hash table visits its keys in another, and the ledger kept almost
nothing, so the hash now ignores the order of lines. A pass that reads from other workers, as the ledger's does, waits
for a dead one and so keeps less: 46 to 111 of 120 parts in the simulator, where a pass of local reads keeps 117.

After the first worker fails to write, the epoch goes on for 2 s, and all that fail by then are left out together.

| A worker and its DataNode stopped (`kill -STOP`), 15 rounds | Without | Limit | With | Parts kept | Second pass |
|---|--:|--:|--:|--:|--:|
| 2.5 s into the output | 28.5 s | 45.6 s | 42.2 s | 25 of 64 | 7.1 s |
| 4.5 s into it | 27.7 s | 44.6 s | 36.5 s | 50 of 64 | 3.7 s |

Both outputs had the hash of an undisturbed one.

## Where the time goes

A fast machine was half idle while a slow one had no idle time at all. Its profile, in seconds: the DataNode 2.0 (0.8 of
it the kernel finding fresh pages), the network's tunnel 1.5, formatting 0.5, the spool and other system time of the
kernel's thread 0.4, the JIT 0.3. Waiting for disks was about 1%, and renaming took 0.1 to 0.3 s. So formatting,
checksums and syncing were left alone.

| Seconds of output | Fresh JVMs | Second, third run |
|---|--:|--:|
| Own machine and the next two | 11.7 | 10.1, 10.5 |
| Packets of 480 KiB in place of 64 | 9.9 | 7.7, 8.2 |
| Packets of 256 KiB, which are kinder to a DataNode's heap, and shares cut by speed | 10.6 | 8.2, 7.9 |
| And copies placed by speed in rounds | 9.8, 9.2 | 7.5, 7.6, 7.9 |
| By the square root of that speed (kept) | 9.2 | 7.5, 7.5 |

**Wrong guess: that placing copies by speed would save 3 s.** It saved about half a second, little more than runs differ.
Machines differ less in writing than in rounds, and a fast one that was given too many copies became the last to finish.
The square root was no faster here, but heaps less on any one machine. Placing copies by speed was
[later removed](slow-machines.md), with the estimator that it needed.

# Built partitions as files

Date: 2027-01-08. Status: standing for kept graphs. Within a job, [rows move instead](work-follows-speed.md).

**The problem.** A built partition was its rows, which each new owner laid out. On 16 machines with 17.5B links that took 8 s of every recovery and move, on one thread, and a later job could keep nothing of it.
The obstacle is that a layout is not a partition's. A worker combines the external edges of all the partitions of a group, and each partition's routing table names the groups of all workers.

Rows that give no measurement were decided by argument.

| Option | Verdict |
|---|---|
| Always groups of one | No. On one worker with 32 partitions, a graph without locality would send about ten times as many totals |
| Only files of whole groups, which an adopter filters | Kept for later jobs, which usually get the same groups. After a death, eight adopters would each fetch all of the dead worker's external edges |
| Whole groups, filtered by those who hold their files | No. It needs a catalogue of groups, and one lost file would spoil the others of its group |
| **Within a job, split off groups of one when a copy is wanted; join them if a worker adopts over two** | Kept. Any file of a partition is as good as another, so stages, replicas and the store handle it as they did rows |

Splitting and joining are one operation, `Regrouping`, which reads only the target blocks. For that each of those now has a bit for each key, which says whether it is a sink.
Blocks are copied from a file into the heap and not mapped, since the loops of a round run on arrays.

A job without faults, moves or a store writes no files. It drops a partition's rows once they are laid out, and keeps only those of the scan. With `--store` the files are uploaded in place of those rows.
On `sites` they are about 1.5 times as large as the rows, by estimate, and they exist later, so a death during the layout or the upload still reads the dead worker's splits again.
A graph that is only saved, or only has its vertices read, has no edges in its layout, and moves as rows.

**Measured.** 100M `sites` links as URLs with `--store`, on six one-thread workers that shared four busy cores; single runs, with the same bits.
Writing the files took 1.3 and 1.7 s of a load of 29. A recovery then took 1.2 s in all, of which adopting took under 0.3; building and laying out had taken 7 to 8 s at the load.

## What is left

- A partition that has no file anywhere is laid out by one thread.
- Only a worker that owns nothing reads its files before the pause of a move. All exchange keys during it.
- With `--store` the load waits while the files are written, though not while they are uploaded.

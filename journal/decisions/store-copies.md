# Notice, and copies in a store

Date: 2027-01-08. Status: standing, but for [what waits for the store](confirming-after-the-store.md) and [when a leaver may go](presence-of-copies.md).

**The problem.** Rented machines go many at once. Three of a group of six destroy a checkpoint, and a built partition draws on all of the input. On 16 machines with 17.5B links as URLs, every death after the load had the whole input read again,
which took 240 s, and the job never ended. SIGTERM was a crash.

Rows that give no measurement were decided by argument.

## Notice

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Where is it recorded? | In the worker's heartbeats | In the metadata, as a drain is. Notice promises nothing, and ends with the process |
| Does a leaver still count? | Yes. It is the last choice as a holder | Leaving it out would stop a serving job on three workers for the whole grace |
| Is a batch checkpoint repaired at once? | Only a file that would have no copy left | The job saves again within a round or two |
| Who hears SIGTERM? | The worker. Executors ignore it | YARN, Slurm and systemd signal every process |
| YARN's warnings | The master asks the leader, and then gives the container back | YARN's call to signal a container needs a Kerberos login that the master may lack |

## Saved files

A `StoreCopy` belongs to a `Dataset`, and works through the `Transfer` that backups use. Whatever becomes a dataset gets one with `Dataset.copyTo(layout.kept(id))`.

| Option | Why not, or why |
|---|---|
| The checkpoint's writer sends a fourth copy | A slow store would hold up rounds, and tables and repairs would need paths of their own |
| **Workers copy the recorded files, and the copy has its own manifest** | Chosen. It lags by a few heartbeats and the copying, and reads the disk once more |
| Copy back to the workers before a restore | Kept for tables and serving jobs, through `Repair`. A batch job reads the store in place, since it soon saves again |

Two wrong guesses, both found by an independent check:

- *That a batch job may take an older copy at once.* After a change of leader it gave up a good checkpoint while the workers were still dialling. Only the same checkpoint is now taken without the usual wait.
- *That any file which the store has may be repaired from it.* With an older copy, only some could be. Disks that were then put back deleted their own files of those, and acknowledged updates were lost. Repair now needs a current copy.

## Results of a load

A byte costs a core 17 to 28 ns to send. Parsed runs of URLs take about 8 bytes a link, so copying all of them would cost a third of the scan, to spare a tenth of it after a large loss.
They are copied only if their task took over 250 ns for each byte. Built partitions and the dictionary's buckets are always copied, since making one again needs every run that was lost or dropped.

Nothing records these files: a name holds the stage, the task, the digest and the length. A job without faults never lists the store. The load's decisions go in one file, because a mixture of two plans could number names wrongly.
A worker that is short of disk drops its built partitions only once they are uploaded.

## Measured

PageRank on 125M `sites` links as URLs, 30 rounds, a checkpoint every 5, on four cores of a busy machine. The store was a local directory, so the network's cost is not in these figures.

| Four workers, no fault, in turn | Seconds |
|---|--:|
| Without a store | 27.8, 26.7, 29.5 |
| With one | 27.2, 28.4, 27.4 |

The results took 3.4 to 3.8 bytes a link. At 28 ns a byte that would add about 6% to a job of 1,630 ns a link, before its checkpoints.
On six workers whose disks were so small that they dropped both rows and built partitions, three lost disks in turn cost recoveries of 1.6, 3.7 and 4.2 s, after a load of 34 s. No input was read again, and the ranks were bit-identical.

## What is left

- A loss between the scan and the end of the build still reads the lost workers' splits again, and a loss before the first checkpoint is copied goes back to round 0.
- A planned move fetches ahead only from workers. What is only in the store is read during the pause.
- Results stay in the store until the job ends, even those of a plan that was given up.
- Records and vectors are read again from the input.
- Decommissioning ran once on a real YARN with Kerberos, with idle workers. What the master does on either warning is tested without YARN (`WarningsTest`). The chart has met no cluster. No test has a store on HDFS or S3.

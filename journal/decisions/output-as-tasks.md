# The output as tasks

Date: 2027-01-08. Status: standing.
A slow worker's parts are [now lent to others](lending-output.md).

**The problem.** On 16 machines, one death at the end of an output of 34 s cost 59 s. Survivors kept their parts, but only by running every kernel again and comparing its lines,
which meant spelling out 1.5B URLs and holding them on the local disk. The dead worker's parts were written again.

Rows that give no measurement were decided by argument.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| When may a kernel be skipped? | If it ran on the tables of the same checkpoint, and changed none. The engine sees that from its calls | A declaration by the job, which could be wrong, and which existing jobs lack. Assuming that kernels are deterministic: inexact sums are not |
| Where is that recorded? | In a small file beside the parts, with the kernel's aggregates | On the leader, which would need a write to the metadata store for each part, or lose them with its term. On the worker, which dies |
| Who reads it? | Each owner, by its name, and only in a recovery | The driver, from a listing. It would have to pass all aggregates on |
| What about a slow store? | The part is given up, and the same thread runs its kernel again | A second run beside the first. It needs an idle thread, lets two kernels work on one partition, and the round must still wait for the loser's call to return |
| What about a slow worker? | The job's health checks leave it out, as before. That now costs only the unfinished parts | Running its task elsewhere at once. That worker would need the partition's tables, vertices and names, which is a move |
| Does the output wait for the last checkpoint? | Only until that has begun | Until it is recorded. A fault in those seconds would repeat the same rounds, and every job would pay |

Comparing lines stays, for kernels that change tables and for passes that begin at no checkpoint.

*A wrong guess:* that the last round could be saved when the pass is ordered. A program may compute for long before that, so it is saved at the expected last round too.

*Another:* that a receipt costs nothing. On 144 machines they took an output of small parts on HDFS from 7.6 and 4.9 s to 12.5 and 10.0.
So on a remote store only large or slow tasks get one. That has not been timed. A receipt that is only a name would be cheaper, but has no room for aggregates.

**Measured.** 100M `sites` links as URLs on six one-thread workers, with a silent death at 40% of the output; one run, with the same bits.
No round was repeated, 41 of 48 parts were kept, and the second pass took 0.8 s against 3.4 for a whole one.

## A slow store

One worker with one thread wrote three parts of 121 MB to a stand-in for S3 on loopback, which held some requests for 6 s each. These are single runs. Both outputs were exact, and left no unfinished upload.

| Slow | What happened | The job took |
|---|---|--:|
| The second part's first upload | It was aborted after 6 s, and written again in 0.6 s | 11.5 s |
| Every upload after the first | One was written again, and then no more were given up | 53.5 s |

## What is left

- The parts in flight are lost with the epoch: one on each thread. Smaller parts would need a kernel that can be resumed.
- A recovery adopts and restores a lost partition even if its task is done.
- A part is given up only between two writes, and only if the worker has finished another.

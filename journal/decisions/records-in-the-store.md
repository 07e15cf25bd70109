# The records are in the store too

Date: 2027-01-10. Status: standing. [One order](order-of-records.md) now decides which records count.

**The problem.** A store had every acknowledged update, but only the controllers' records could read it. `yarn application -kill` deleted those. So did one failure of the master on a site that allows one attempt, which we then saw on a real YARN, and so did two lost disks while a third controller was down.
[The reference](../../docs/reference/records.md) says what a user gets. The options were weighed by argument, and only the chosen ones were built.

## Where the copy is made

| Option | Why not, or why |
|---|---|
| A write is done only once the store has it | Simple, but epochs, checkpoints and reads all write, so an outage would stop everything |
| A snapshot now and then | Loses what was confirmed since. Records run to tens of megabytes, so one for each update is out |
| **A log behind the controllers' writes, and a gate for what confirms or deletes** | Chosen. The copy is always a state that the controllers had, so leaders of one ensemble need no fence between them. [Two ensembles of one cluster do](../bugs/stores/replaced-controllers-take-the-records-back.md). Writes that nobody waits for go together, once a second |

Deletions wait at the gate as confirmations do. That is also what keeps a replaced cluster from deleting, since it can never get past the last record that its successor read. A full store would then stay full, so it may delete what was cancelled or dropped without the record.

## The fence

| Option | Why not, or why |
|---|---|
| Create each file only if it is absent | Not every S3 store or Hadoop file system can |
| **Write, and then list the owners** | Chosen. It needs only listings that show finished writes, and costs one request |
| Make the new cluster a [fork](forks.md) | It would leave a copy of everything behind at each start, and fence nothing |
| List the owners for every read | A request to S3 for each lookup. Reads have a lease of 2 s instead, which the successor waits out |

Reads must go on while the store is away, and a replaced cluster must not answer them. A cluster that is cut off from its store cannot tell the two apart. At first we kept the reads, and stated the limit; [a lease has since ended it](read-lease.md).

## What it costs

Three workers and three controllers on four cores of a busy machine, 8e82dd9b and the new build in turn, three times each. Each figure is the median of 200 updates, one at a time, with `bench/controllers/UpdateCost.java` shortened. The new build has other changes too.

| Store | Before, ms | After, ms | 32 clients before, a second | After |
|---|---|---|---|---|
| A directory | 58, 43, 34 | 52, 53, 47 | 414, 586, 671 | 507, 530, 551 |
| HDFS, one DataNode | 104, 44, 72 | 79, 80, 86 | 317, 583, 251 | 334, 257, 250 |
| s3proxy | 46, 47, 54 | 61, 50, 79 | 459, 530, 401 | 425, 511, 128 |

So an update takes about 10 ms more, for one write and one listing, though the noise is as large. The last run on s3proxy may have overlapped the next benchmark. AWS was not measured.

PageRank on 20M links with `--store` took 4.2, 4.1 and 3.6 s before, and 4.3, 4.7 and 3.8 s after, as a cluster's second job. To tell the log's part, one build ran it seven times each with the job's store alone and with the cluster's: 3.0 to 4.8 s, median 3.60, and 3.4 to 4.4 s, median 3.51. The ranks were identical.

## Wrong guesses

Most were found by `LostClusterRun`.

- **That one failed request means that the store is away.** An erased cluster then said that it had no jobs. It now takes 2 s of failures, and controllers without any records wait for the store.
- **That skipping terms once is enough.** A cluster that was lost again before its first snapshot got the same term twice, and its workers stopped it. The skip now grows with each generation.
- **That a short last file was never confirmed.** It may have been cut short later. Files now get their names only once they are whole.
- **That a cluster's own workers still have the checkpoint which the store's records name.** They may have deleted it for a later one. A job with no copy in the store had confirmed nothing, and begins again.
- **That a store which is on another file system than before is missing.** It may have been mounted at last (`upgrade-binds-the-store-to-a-bare-mount-point`).
- By argument, before it was built: that a worker which has seen a later record is reason enough to take the store's. The store's may have been written from an old backup. Only lost disks, or later records in the store, are.
- **That an application which YARN reports as ended has no containers.** In one run of `YarnIT` on a busy machine, its directory was there again after `yarn down`. By reading, the leader's next record had made it. The master now stops the controllers before it ends.

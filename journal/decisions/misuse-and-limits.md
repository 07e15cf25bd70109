# Other threads, large values and changed inputs

Date: 2027-01-05. Status: standing.

Three small ways in which a job gave a wrong answer or failed for no good reason.

## A kernel's own threads

Views buffer updates without locks, so a parallel stream lost some in silence.

| Option | Why not |
|---|---|
| Lock every call | An uncontended lock costs several times what a buffered update does |
| A buffer for each foreign thread | Reads wait on the kernel's task thread and output lines have an order, so only updates could work; and the kernels already use every core |
| **Refuse, and remember the refusal** | Chosen |

Every call already checked a flag, "the kernel has returned". It now compares the calling thread with a field that is cleared when the
kernel returns, which covers both faults with one test. The cheapest update there is, to one of 1,024 hot keys, took 5.01 to 5.05 ns with
the flag and 5.05 to 5.21 with the thread, in four runs of each in turn.

The exception alone is not enough: an executor's future swallows it, and so may a kernel. It is kept for the epoch, and thrown again when
any kernel of that worker returns and at each barrier. The same went for aggregates, output lines, a vertex kept after its visit, and the
program's controller. A parallel stream that happens to run wholly on the kernel's thread succeeds, with the right answer. A thread that first
touches its partition after the job's last barrier gets the exception, but cannot fail a job that has ended.

## Large values

An answer to a remote read had to fit in one frame, so a value of over 48 MiB could be written but read only by its owner. It now comes in
chunks of 8 MiB; the owner's version is frozen for the round, so they agree. Reading the code for relatives found two more: a prefetch of 256
long keys made a question that was too large, and a value of 512 MiB was saved in a checkpoint that could then not be restored. Keys are limited to
32 MiB and values to 256 MiB, checked where they are written and at each of the three places that merge.

## Changed inputs

A local file's version included its change time, to catch an edit that keeps the size and sets the modification time back. But `chmod` and a
new hard link advance it too.

| Option | Why not |
|---|---|
| Drop the change time | Such an edit would mix two inputs after a reload |
| Accept a new change time if the mode or the link count differs | Refuses a `chmod` that changes nothing, and misses an edit beside a `chmod` |
| Hash each file when it is listed | One machine would read the whole input once more |
| **A CRC32C of each split as it is parsed, compared on a reload** | Chosen. Vectors had one already. The bytes are in the cache, and HDFS and S3 skip it |

This gives up one case: such an edit, made while the file is first being read, is no longer noticed.

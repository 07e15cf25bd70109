# A deleted checkpoint directory makes a batch job leave out healthy workers

Date: 2027-01-06. Status: open.

**Who found it.** A tester of [the fix that caused it](executor-without-mount-takes-checkpoint-for-lost.md).

**How it shows.** A batch job's directory in `--checkpoints` is deleted, and a worker dies. The job starts again after about 55 s, where a984cfef took 2 s, and on fewer workers. Its result is right.
If only the files are deleted, it goes on at once.

**The cause.** To a worker, a deleted directory looks like a lost mount, so the restore blames the worker. Nobody makes the directory again, so a new executor there is refused too.

**Why it stays.** No fix was tried. Undoing the other fix would be worse, since one lost mount would again throw away a sound checkpoint.
The leader could make the directory again once it has given up the checkpoint, but [not under an empty mount point](checkpoint-directory-under-empty-mount-point.md).

**The test.** `CopiesTest.batchJobWhoseCheckpointDirectoryIsDeletedKeepsItsWorkers` is expected to fail.

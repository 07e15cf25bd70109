# A batch job failed when its checkpoint could not be read from its store

Date: 2027-01-06. Status: fixed.

The independent review of 13fc7636 found it: `batch-job-fails-without-its-checkpoint-store` and `hdfs-lost-checkpoint-block-fails-batch-job`. An error from `--checkpoints` during a restore failed a job that could have started again from its input.

**Cause.** The error counted as an outage of storage, which is retried a few times and then fails the job.

**Fix.** It now counts as a checkpoint that is out of reach, as when its holders are absent. A batch job tries for 12 s, reports `checkpoint_lost`, and starts again. A serving job keeps trying. A read that hangs for a minute, plus a second for each 100 kB, counts as an error.

**Test.** `CopiesTest.batchJobStartsAgainIfItsCheckpointStoreIsOutOfReach`.

**Cost.** An outage of the store that lasts over 12 s during a recovery now costs a batch job its saved rounds. No earlier result is affected.

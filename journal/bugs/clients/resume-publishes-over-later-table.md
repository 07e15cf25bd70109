# `resume` replaced a later job's table, or the output of a later job after an upgrade

Date: 2027-01-06. Status: fixed.

**Found** by a developer, by reading the code. Monday's job fails, Tuesday's finishes, and somebody resumes Monday's.

**Cause.** [The fix for outputs](../output/resume-replaces-later-jobs-output.md) did not cover published tables. Nor did it cover jobs that release 0.1.0 admitted, which have no record of the output that they are to replace.

**Fix.** Jobs and table versions are numbered by one clock. `resume` is refused if the table's latest version was written after the job was submitted, unless by a job that is known to be older.
A job with no record is resumed only over an output that is known to be older: that of a listed earlier job, or of a job with its own name, since a later one would have erased it.

**Test.** `PublishedTablesTest.failedJobIsResumedOnlyUntilALaterOnePublishesItsTable` and `OutputOwnershipTest.aFailedJobOfTheFirstReleaseIsResumedOnlyOverAnEarlierJobsOutput`.

**Cost.** Nothing stored changes. Before such an old job is resumed, any other output, such as Spark's, has to be moved away. Of two jobs that run at once, the one that ends last still publishes last.

**Affected.** If a failed job was resumed or attached to after a later one had finished, the table or directory holds the older job's results. `tessera table list` and `_SUCCESS` name the job.

# `restore --jar` accepted a jar that did not fit the backup

Date: 2027-01-06. Status: fixed.

**Found by** a developer, by reading the code. With a new aggregate before the old ones, the restored program read one aggregate's recorded value as another's.
With other tables or a new shared value, the command exited with 0, and the job then failed.

**Cause.** The declarations were compared only once the job ran, and of aggregates and shared values only a change of order was noticed.

**Fix.** The admission of a restored job compares them, so the command exits with 2 and leaves nothing. No aggregate or shared value may have moved, and the number of shared values must stay, because each round's fingerprint depends on it.
An aggregate that is added at the end is empty in the rounds that are replayed; reading it used to fail the job.

**Tests.** `ServingStateTest`: `jarThatDeclaresSomethingBeforeTheOldHandlesIsRefusedByRestore` and `aggregateThatAJarAddsAtTheEndIsEmptyInARoundThatIsReplayed`.

**Cost.** A jar that moves an aggregate is refused even if its program never reads it. A backup of format 5 has no declarations, so [its own jar is asked](old-backup-is-not-checked-against-a-new-jar.md).

**Affected.** A job that was restored with a jar that moved its aggregates, if its program read them.

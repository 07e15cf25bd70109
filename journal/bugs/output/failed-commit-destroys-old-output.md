# A commit that stopped half way left neither output

Date: 2027-01-06. Status: fixed.

**Found** by the independent review of 13fc7636, in four cases. `failed-commit-destroys-old-output`: `cancel` of a job that had failed in its commit deleted the rest of the new files.
`interrupt-during-commit-destroys-old-output`: without `--cluster`, a signal killed a commit that needed over 5 s more.
`s3-cut-answer-in-commit-destroys-old-output` and `export-commit-fails-at-first-error`: one broken answer from S3 ended the commit of a job, and of an export.

**Cause.** Only the metadata store knew how to finish a commit, and several paths removed that record or the staged files after old files had gone.
A job retried only `IOException`, and an export nothing.

**Fix.** A commit that has begun is finished.

- Jobs and exports share `OutputDirectory.publishPatiently`, which retries unchecked I/O errors too. A failed export keeps its staged files.
- `cancel` refuses a failed job whose commit can still be finished, and says to resume it. A new leader takes no cancel for a commit that it inherits.
- A signal to a local run or an export waits for the commit.
- The plan of the commit is staged with the files. The next job or export that claims the directory finishes an interrupted commit first, and so does a leader that forgets the failed job.
- A commit checks that all of its files are still staged before it removes any old one.

**Test.** `OutputDirectoryTest` stops a commit at every call to the store. Also `OutputOwnershipTest`, `ThrowawayClusterIT.aSignalDuringTheCommitWaitsForIt` and `ExitStatusIT.anExportWhoseCommitFailsKeepsItsFiles`.

**Cost.** A commit writes one more small file, `_plan-EPOCH` in its staging directory, and makes a few more listings; the time was not measured. Ctrl-C can take as long as the commit.
A job that failed in its commit cannot be cancelled while its store is down.

**Affected.** An output directory without `_SUCCESS`, after a failed or interrupted run with `--overwrite`, may hold parts of two runs. Run the job again. No command reported success for it.

**Mended after testing.** A tester of this fix copied the old output back after a failed commit, and the commit was later finished over it (`forgotten-commit-mixes-restored-output`). In 13fc7636 `resume` did the same, with exit 0.
A commit is now given up if another `_SUCCESS` has appeared, or a moved file has another length (`OutputDirectoryTest.aCommitIsNotFinishedOverAnOutputThatWasCopiedBack`). Parts of equal lengths that are copied back without their `_SUCCESS` took [another fix](commit-mixes-parts-copied-back-without-marker.md).

# `resume` replaced a later job's output

Date: 2027-01-06. Status: fixed.

**Found** by the independent review of 13fc7636, in `resume-replaces-later-jobs-output`.

**Cause.** A failed job that has staged nothing gives up its claim, and made a new one when it was resumed, as a new job would.

**Fix.** A job's first admission records which output it is to replace (`JobMetadata.Context`). Once a resumed job has its new claim, it is refused if the directory holds another.

**Test.** `OutputOwnershipTest.aFailedJobThatStagedNothingIsResumedOnlyUntilAnotherCommits`.

**Cost.** One more entry for each job in stored format 6. A job that an earlier release admitted has none, and is resumed as before.

**Affected.** If a failed job with `--overwrite` was resumed or attached to after a later job had finished, the directory holds the older job's results. `_SUCCESS` names the job.

# A job that was cancelled during its admission could still run

Date: 2027-01-06. Status: fixed.

**Found by** a developer, by reading the code. Only the leader's memory had the cancel. If the leader changed before the submitter heard of it, the submitter asked again, and the job ran although `cancel` had succeeded.

**Fix.** The cancel is recorded before anyone is told, and so is one for a submission that a new leader has yet to hear of. The last 1,000 are kept.

**Tests.** `SubmissionsTest`: `jobThatWasCancelledDuringItsAdmissionIsNotAdmittedByTheNextLeader` and `cancelThatOvertakesItsSubmissionAtANewLeaderStillCounts`.

**Cost.** The store gains the entry `cancelled-submissions`, which earlier builds ignore. The format's number stays.

**Affected.** Such a job ran, and showed in `status`.

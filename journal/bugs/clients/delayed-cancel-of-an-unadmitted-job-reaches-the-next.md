# A delayed cancel of a job that was never admitted reaches the next

Date: 2027-01-09. Status: open.

**Found by** an independent check of [the fix for delayed requests](delayed-http-request-reaches-a-later-job.md). A running job with an acknowledged update was cancelled. It also shows on 25a9d41d.

**Cause.** `Submissions.nanosSinceReuse` knows only erased jobs. One that was cancelled in its admission was never a job, so its name seems new.

**Fix.** None has been tried. The leader could keep the time at which an admission of the name last ended without a job.

**Test.** The open case of this name.

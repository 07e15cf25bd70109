# A delayed cancel, resume or drop reached what had the name later

Date: 2027-01-09. Status: fixed.

**Found by** an independent check of [the fix for delayed requests](delayed-http-request-reaches-a-later-job.md). A cancel for a job in admission was held up, and then cancelled the next job, which had an acknowledged update. By the code, a resume without a `submission` and a drop without a `version` were not guarded at all.

**Cause.** The leader called a name reused only if a job of that name had been erased. But a cancel may be meant for a job that was never recorded, or for none.

**Fix.** An HTTP cancel, resume or drop that names no submission or version reaches only what is older than the request can be, whatever had the name before. Rollback, promote and the drop of a graph already had to name a version, and versions only grow.

**Test.** `HttpApiIT.cancelResumeOrDropThatMayBeOlderThanTheFirstUseOfANameDoesNotReachIt`, and the case of this name. Both failed without the fix.

**Cost.** Such a request gets one 429 if the job or version came, or the leader changed, since its connection was opened or last answered.

# Notice to all workers but one lost a serving job

Date: 2027-01-09. Status: fixed.

An independent check of 25a9d41d found it. Six of seven workers got notice together. A job without a store went on acknowledging updates for their whole grace, and was lost with their disks.

**Cause.** A serving job does not move to one worker, so it kept its leavers. Each checkpoint was written to those, and replaced one that repair had just copied to the worker that stayed.

**Fix.** If any worker stays or has come, such a job saves what it has, stops, and waits for workers, as it already did when the notices came one by one. If nobody stays, or it has a store, it serves on.

**Test.** `ServingUnderNoticeTest`. Four of its five cases were seen to fail without the fix.

**Cost.** The job stops answering at the notice, and not at the end of the grace, until it has two workers again.

# An executor that had lost its mount took the checkpoint for lost

Date: 2027-01-06. Status: fixed.

**Found by** a developer, by reading the code. If a running executor lost its mount of `--checkpoints`, the next recovery failed a serving job, saying that every copy of a file was missing. A batch job started again from its input.

**Cause.** An executor looks for the job's directory only when it first joins the job. In a later restore, a file that it could not open counted as gone.

**Fix.** A restore takes a file for gone only if it then sees the job's directory, and still not the file. Otherwise it is the worker's storage that has failed: the job goes on without that worker, or waits if all are like it.

**Tests.** The three in `CopiesTest` whose names end in `HasLostItsMount`.

**Cost.** A serving job whose whole directory was deleted now waits for it to be put back, instead of failing.

**Affected.** No results. The files stayed, so `resume` continues such a job.

# A leak in one job fails a steady job that has borrowed from it

Date: 2027-01-07. Status: fixed.

**Who found it.** A tester of [the fix that lends memory](job-that-fits-fails-for-a-neighbours-garbage.md). On 705956eb the steady job failed sooner.

**How it shows.** A job without `--memory` keeps more than an equal share, on a loan from a small job. The small job then leaks without end. The steady job fails, and the leaking one fails 2 s later.

**The cause.** When a lender needs its memory back, the borrower fails at once. The worker cannot yet know that the lender would not fit even alone.

**The fix.** [Heaps are reserved](../../decisions/reserved-heaps.md), and a job whose reservation is not free waits.

**The test.** `JobProcessesTest.jobThatLeaksBesideALargeOneFailsAlone`.

# `wait` raised `NotFound` for a finished job

Date: 2027-01-09. Status: fixed.

**Found by** an independent check of 356f5e24.

**How it showed.** A client that was paused while 50 other jobs ended was told that nothing had changed, and its repeat counted twice.

**Cause.** The clients passed on the answer for a name that is not listed.

**Fix.** In Python, in Java and on the command line, the outcome of a job that was accepted and is no longer listed is unknown.

**Test.** `test_the_outcome_of_a_forgotten_job_is_unknown`, seen to fail without the fix.

**Cost.** None.

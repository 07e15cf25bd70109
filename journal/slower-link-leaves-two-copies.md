# A worker that was crowded out of a slow link passed for cut off

Date: 2027-01-07. Status: fixed.

**Who found it.** A tester of [the fix for slow links](slow-link-leaves-one-copy.md).

**How it showed.** On a link of 2 Mbit/s that dropped packets, one reader crowded out the other, and a table was published with two copies (`slower-link-leaves-two-copies`).

**The cause.** A worker forgot between attempts that it had received part of the file.

**The fix.** It remembers that for two minutes. One that never gets a chunk still cannot be told from one that is cut off.

**The test.** `CopiesTest.workerThatHasFetchedPartOfAFileIsWaitedForThoughItsNextAttemptsGetNothing`.

**The cost.** After a real cut in the middle of a copy, a job on one or two workers waits two minutes longer before it goes on with fewer copies.

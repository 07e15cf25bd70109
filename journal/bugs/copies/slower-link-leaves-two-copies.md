# A worker that was crowded out of a slow link passed for cut off

Date: 2027-01-07. Status: fixed since, by [copies that follow recorded membership](../../decisions/copies-follow-membership.md).

**Who found it.** A tester of [the fix for slow links](slow-link-leaves-one-copy.md).

**How it showed.** On a link of 2 Mbit/s that dropped packets, one reader crowded out the other, and a table was published with two copies, in three runs of four. The case is `slow-link-leaves-one-copy` with `RATE=2mbit`.

**The cause.** A worker forgot between attempts that it had received part of the file.

**The fix.** It remembers that for two minutes.

**The test.** `CopiesTest.workerThatHasFetchedPartOfAFileIsWaitedForThoughItsNextAttemptsGetNothing`.

**The cost.** After a real cut in the middle of a copy, a job on one or two workers waits two minutes longer before it goes on with fewer copies.

**What is left.** With the fix, the case still showed in two runs of four. A worker that gets no chunk of 128 KiB within 5 s, in two attempts, cannot be told from one that is cut off. Repair makes the third copy once the link is free.
Not taking it for cut off while another worker still copies was considered: a real cut would then start that other copy again for ever. `CopiesTest.workerWhoseChunksAllComeLateIsWaitedFor` is expected to fail.

# A table was published with one copy after broken paths had healed

Date: 2027-01-07. Status: fixed.

**Who found it.** A tester of the fixes to counting copies.

**How it showed.** A job ran on one of three workers, whose paths to the other two broke for a minute. Half a minute after they had healed, the next job published a table with one copy. The loss of that disk destroyed it (`healed-cut-leaves-one-copy`).

**The cause.** A worker that is cut off does not count towards the copies that a file needs. That verdict held for every job for ten minutes, unless the worker fetched a file, and nothing asked it to.

**The fix.** The verdict holds only for the job or table whose file the worker could not reach. Their repair keeps trying it. Any other finds out for itself (`CopyCount`).

**The test.** `CopiesTest.workersThatWereCutOffFromAnEarlierJobCountForTheNextTable`.

**The cost.** While such a cut lasts, each new job and each publication on one or two workers waits for the fetches to fail, which takes 20 s for each new file and 20 s more.

# Among three jobs, loans of memory formed a circle, and a lender failed

Date: 2027-01-07. Status: fixed.

**Who found it.** A tester of [the fix that lends memory](job-that-fits-fails-for-a-neighbours-garbage.md), which caused it.

**How it showed.** A large job borrowed from two small ones, which then grew and borrowed in their turn. When the three no longer fitted, a small one failed, and not the large one (`circle-of-loans-fails-a-lender`).

**The cause.** Each lender named its latest borrower, so the debts could form a circle. The failure went round it, and every job got its whole heap back.

**The fix.** A job that borrows because it has lent passes the debt on to the first borrower.

**The test.** `JobProcessesTest.threeJobsThatGrowInTurnFailNoneOfThem`. Since heaps are reserved, all three jobs of the case fitted, and it could not be set up. The two small ones now grow to 1,200 MiB, so that one job must wait.

**The cost.** None.

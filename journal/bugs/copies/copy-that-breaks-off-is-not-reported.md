# The leader ignored the report of a copy that broke off

Date: 2027-01-07. Status: fixed.

**Who found it.** A tester of [the fix for slow links](slow-link-leaves-one-copy.md), which caused it.

**How it showed.** A copy that failed after some of its bytes had arrived was given up only at its time limit, a minute or more later (`copy-that-breaks-off-is-not-reported`).

**The cause.** The leader's list of outcomes lacked the new one.

**The fix.** It has it now.

**The test.** `CopiesTest.copyThatBreaksOffIsReportedAtOnce`.

**The cost.** None.

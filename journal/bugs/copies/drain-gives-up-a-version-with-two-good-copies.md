# A drain gave up a version that had two good copies

Date: 2027-01-09. Status: fixed.

**Who found it.** An independent check of durability.

**How it showed.** A worker with an empty disk was drained while the two other holders were stopped. An earlier version of a table was given up.

**The cause.** A holder that had been away for 10 s counted as a lost disk.

**The fix.** A version is given up only if every holder has looked for its copy in vain. See [What is known of a copy](../../decisions/presence-of-copies.md).

**The test.** `TableVersionsTest.drainGivesUpNoVersionWhoseHoldersAreOnlyAway`, which failed without the fix.

**The cost.** If those holders never return, that drain waits until later versions push the lost one out, or the table is dropped.

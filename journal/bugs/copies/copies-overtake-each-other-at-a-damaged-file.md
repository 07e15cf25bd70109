# Copies of a damaged file overtook each other for ever

Date: 2027-01-09. Status: fixed.

**Who found it.** The simulator, in [a trial that did not land](../../measurements/trials-that-did-not-land.md).

**How it showed.** A job that published from one worker never ended if its only copy was damaged near its end.

**The cause.** A target that could not read was taken for crowded out if another had advanced meanwhile, and began again. Two targets excused each other in turn.

**The fix.** A target that has begun again excuses nobody, until one finishes.

**The test.** `CopiesTest.tableWhoseOnlyCopyIsDamagedAtItsEndIsWrittenAgain`, seen to fail without the fix.

**The cost.** None known.

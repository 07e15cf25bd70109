# A drain moved a table onto workers that had been released

Date: 2027-01-09. Status: fixed.

**Who found it.** An independent check of the core.

**How it showed.** A table's three holders were drained, and the three workers that were copying it got notice. The drains succeeded, the leavers exited with 0, and the table was lost.

**The cause.** The leader released the leavers, which held no recorded file, and then let the repair record their finished copies in place of the old ones.

**The fix.** [The rule for excused workers](restore-is-confirmed-onto-workers-that-have-left.md).

**The test.** `NoticeTest.drainMovesNoFileOntoReleasedWorkersAlone`, seen to fail without the fix.

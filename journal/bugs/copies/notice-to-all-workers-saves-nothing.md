# Notice to all workers saved nothing

Date: 2027-01-09. Status: fixed.

An independent check of 356f5e24 found it. The workers ran rounds for their whole grace. Their replacements repeated 655 and 869 rounds, although the job had a `--store`.

**Cause.** A checkpoint was requested only for a move, and with no worker left there was none.

**Fix.** A batch job saves its next barrier, ends its epoch, and waits for workers. The leavers go once the store or a newcomer has that checkpoint.

**Test.** `StoreFallbackTest.batchJobRepeatsNoRoundWhenAllItsWorkersLeaveWithNotice`. It was seen to fail without the fix.

**Cost.** A job that could have finished within the grace now finishes on the replacements. A round that outlasts the grace is still repeated.

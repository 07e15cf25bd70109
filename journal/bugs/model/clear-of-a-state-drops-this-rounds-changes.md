# Clearing a state dropped this round's changes

Date: 2027-01-09. Status: fixed.

**Found by** an independent check of 356f5e24, as `clear-of-a-state-drops-this-rounds-changes`. A kernel cleared a `State` and added 7, and the next round read 0.

**Cause.** The value was dropped at the barrier, whatever had followed the `clear`.

**Fix.** It is dropped at once. A state has one version, so changes from before the `clear` go with it.

**Test.** `RowsAndStateTest.changesAfterAClearAreKept`. It failed without the fix.

**Cost.** A kernel can no longer read the old value after its `clear`.

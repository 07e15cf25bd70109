# A large value lost other keys of a spilled table

Date: 2027-01-10. Status: fixed.

**Found by** an independent check of the fix for [large values](values-of-a-few-megabytes-run-a-spilling-table-out-of-memory.md). No release had it. With no fault, 38,677 of a million keys were absent, and a second round made half of the values wrong.

**Cause.** That fix combined a batch of sorted writes once one key had many. Combining moves a result of another size to the end, so the keys before it were committed out of order. The random test's values were too small to get there, and the fix's own test stopped short of the commit.

**Fix.** The earlier keys are committed first, and only the busy key is combined. A run's writer now refuses keys that do not ascend.

**Test.** `SpillTest.keyWithManySpilledWritesLeavesItsNeighboursInOrder`, and the case of this name.

**Cost.** One comparison of keys for each record of a run.

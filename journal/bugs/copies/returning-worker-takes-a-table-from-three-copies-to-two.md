# A worker that returned took a table from three copies to two

Date: 2027-01-10. Status: fixed.

**Found by** an independent check of 0.4.0, as `returning-worker-takes-a-table-from-three-copies-to-two`. A table was on one worker and two controllers. When a second worker returned, it was moved to the two workers alone.

**Cause.** Only a table's first writing asked controllers. Any repair dropped their copies, and none replaced that of a controller which died.

**Fix.** Writing and repair ask for the same number of stand-ins: [the one count](../../decisions/one-count-of-copies.md).

**Cost.** None.

**Tests.** `LostWorkersTest.tableKeepsAControllersCopyWhenOneOfTwoLostWorkersReturns`, and `tablesCopyOnAControllerThatDiesIsMadeAgain`.

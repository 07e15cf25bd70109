# Nine elections in an outage stopped the start from the store

Date: 2027-01-10. Status: fixed.

**Found by** an independent check of 0.4.0. The leader changed nine times while the store was read-only, and then lost its disk. It took the store's records and halted, since a worker had seen a later term.

**Cause.** An import skipped a fixed eight terms.

**Fix.** It also goes beyond the mark of every worker that it has heard in its 32 s of waiting. A worker that appears only later, with a still higher term, halts the leader as before.

**Cost.** None.

**Tests.** `RecordHistoriesTest.lostControllersGoOnHoweverManyLeadersTheStoreHasMissed`, and the case `nine-elections-in-an-outage-stop-the-start-from-the-store`.

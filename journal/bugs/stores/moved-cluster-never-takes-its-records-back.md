# A cluster that had been moved by copying never took its records back

Date: 2027-01-10. Status: fixed.

**Found by** an independent check of 0.4.0. A cluster was moved by copying its state, and later lost its controllers. They waited for an operator, though every worker was well.

**Cause.** The store had the original's records and the copy's, and empty controllers could not tell which were theirs.

**Fix.** They take the only ones that include what the workers have seen confirmed. Without such a worker they still wait. So does a cluster that an operator had let begin without its store, once that shows such records; it used to answer as an empty one.

**Cost.** Empty controllers read each copy's records.

**Tests.** `RecordHistoriesTest.lostControllersOfACopyTakeItsRecordsOnlyIfItsWorkersShowThatTheyAreTheirs`.

# A table was published on two disks, and updates rested on a silent one

Date: 2027-01-10. Status: fixed.

**Found by** a review of the design of 0.4.0, whose manual stated both. Beside a lost worker, a table or a restore was confirmed with two copies if no controller took a third. A serving job's older files kept theirs on the silent worker.

**Cause.** Both were chosen, so that a batch job always ends and updates never stall.

**Fix.** Both wait for three disks that answer: [the one count](../../decisions/one-count-of-copies.md), which has the cost.
A cluster whose only other machine had died also passed for one machine, where a controller may stand in beside a worker. `Membership` now records that it has several, in format 12.

**Tests.** `CopiesTest.publishingBesideALostWorkerFailsWithoutAThirdDiskAndCanBeResumed`, `RestoreCopiesTest.restoreWaitsUntilAControllerHasTakenTheCopyOfALostWorker`, `ThirdCopyTest.updateSurvivesTwoMoreDisksThoughTheAbsentWorkersIsGoneToo` and `clusterWhoseOnlyOtherMachineHasDiedIsNotTakenForOneMachine`.

# A leader on older records answered before it had heard the workers

Date: 2027-01-09. Status: fixed in part.

**Found by** an independent check of durability. A version was published while one of three controllers was down. The other two lost their disks, three of six workers were late, and the old version was given as live.

**Cause.** Only workers knew of the loss, and the leader did not know that it had any to wait for.

**Fix.** [The records name the cluster's disks](../../decisions/known-disks.md), and such a leader waits. That entry has the cost, and the two cases that leave no trace.

**Tests.** `ControllerDisksTest.olderRecordsAreNotServedWhileTheWorkersThatKnowBetterAreLate`, which was seen to fail with the wait switched off.
So was `newWorkerThatMetOlderRecordsDoesNotStopTheGoodOnesWhenTheyArePutBack`: a leader that waits gives no new worker its older mark.
`EmbeddedEnsembleIT.pausedLeaderBeginsANewTermIfTheOthersComeBackEmpty` was not run without the fix.

**A replaced test.** `aDeadWorkerDoesNotStopAClusterThatLostPowerAndTwoControllersDisks` demanded, of three controllers, an answer in a state that cannot be told from this bug's. It now drains the worker first.

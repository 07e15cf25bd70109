# A leader whose disk hung stopped the cluster

Date: 2027-01-06. Status: fixed.

**Found by** the independent review of 13fc7636, as `hung-disk-of-leader-stops-cluster`. The leader's event loop blocked at its next line of log, while its ZooKeeper went on leading through the other two disks.

**Cause.** Nodes wrote their logs on whichever thread logged. Nothing noticed a disk that neither works nor fails.

**Fix.** Each node's log file and standard error have a thread and a bounded queue each (`BackgroundLog`), on workers too. A leader also needs its disk for jars, so `DiskWatch` forces a small write every 2 s.
When one takes 10 s, `status` names the controller. If it leads, and a majority is sound without it, it gives up its quorum, and cannot lead again until the disk answers.

**Tests.** `LogsTest.aLogThatTakesNothingHoldsUpNoThread`, `DiskWatchTest` and `EmbeddedEnsembleIT.leaderThatResignsCausesAnElectionAndLosesNothing`.

**Cost.** A node that is killed may lose its last lines of log, and a log that is stuck drops what comes after 10,000 entries, and says so. No data or result was affected.

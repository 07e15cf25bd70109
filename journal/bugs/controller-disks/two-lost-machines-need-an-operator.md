# After two of three machines lost their disks, the cluster again waited for an operator

Date: 2027-01-09. Status: fixed in part.

**Found by** a run of all fixed cases, in which `two-lost-machines-wait-for-old-names` and `drained-full-disk-is-awaited-for-an-hour` showed again. Nothing was lost, and `status` named the workers to drain.

**Cause.** [The rule against stale answers](../../decisions/known-disks.md) waited for every known worker's disk, even if the controller that was left was up to date. It could not tell that from one that was behind. It also remembered a drained worker for a minute.

**Fix.** A controller that keeps running [can prove that it missed no write](../../decisions/write-leases.md). It then takes an empty worker for the one that had its name or place. A drained worker is forgotten as soon as it has gone.

**What is left.** If that controller restarted too, or the others fell silent, it sees just what it would had they gone on without it. It still waits.

**Tests.** `WriteLeasesTest`, `AcknowledgementsTest`, and in `ControllerDisksTest`, `emptiedWorkersNeedNoOperatorIfTheThirdControllerSawTheOthersEnd` and `workerThatWasDrainedAndStoppedIsNotAwaited`. Those two were seen to fail with the fix switched off. Both cases hold again, unchanged.

**Cost.** Of three controllers, one whose ZooKeeper stops while its process runs, as on a full disk, holds one write up for 2 s at most.

# The drain of a lost worker trusted empty disks

Date: 2027-01-10. Status: fixed.

**Found by** an independent check of 0.4.0, as `drain-of-a-stopped-worker-trusts-empty-disks`. A worker that was off had the only copy. Its drain exited with 0 as soon as another holder was back with an empty disk.

**Cause.** A restarted holder's copy counted before it had looked for it. So it did for acknowledgements, for the end of a notice, and in `survives_lost_disks`.

**Fix.** A drain and a notice count only copies that the holder's present process has written or checked, and a confirmation only those that it has found: [the one count](../../decisions/one-count-of-copies.md).
A drain of a worker that died during an earlier one answered "no worker named" for good, and now ends like that of a lost one.

**Cost.** The drain waits until restarted holders have read their files.

**Tests.** `LostWorkersTest.drainOfALostWorkerWaitsWhileTheOthersAreBackWithEmptyDisks`, `updateWaitsUntilARestartedHolderHasFoundItsFiles` and `drainOfAWorkerThatDiedDuringItCanBeRepeated`.
The case now leaves the controller no room. Otherwise that takes a copy, and the empty disks decide nothing.

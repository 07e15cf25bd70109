# `drain` returned while its worker had the third copy of the records

Date: 2027-01-06. Status: fixed.

**Found by** a developer, by reading the code.

**Cause.** While a controller is behind, a worker keeps the third copy of the metadata. A drained witness was replaced, but `drain` did not wait until its successor had the copy.
If that worker's disk was then wiped, and two controllers' disks were lost before the copy was made, acknowledged records were gone.

**Fix.** The leader notes which worker the last saved write relies on. `drain` waits until the third controller or another witness has it, and `status` says so. With no other worker to take over, it returns as before, [unless the cluster has had three](drained-worker-was-the-only-link.md).

**Tests.** In `ControllerDisksTest`, `drainOfTheWitnessWaitsUntilAnotherHasTheRecords` and `drainOfTheLastWorkerDoesNotWaitForAnotherWitness`.

**Cost.** Such a drain waits for one copy of the metadata, which was not measured. **Affected:** only clusters that lost two controllers' disks right after such a drain.

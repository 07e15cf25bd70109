# A serving job on two workers never failed of its own bug

Date: 2027-01-06. Status: fixed.

**Found by** a tester of [the fix that caused it](../copies/two-full-disks-fail-job.md), as `crashing-service-on-two-workers-never-fails` and `service-on-two-workers-waits-for-missing-library`. With two of its three workers left, the job tried for ever.

**Cause.** The failure was put down to the machine until a second machine failed alike. But the job needs two workers, so no other ever got those partitions.

**Fix.** Such a failure is excused only if the job can do without the machine. Otherwise it counts against the job's attempts.

**Test.** `JobFateTest.servingJobThatCanSpareNoWorkerFailsOfItsOwnBug`.

**Cost.** If the machine really is at fault, such a job fails as it did in 13fc7636. It keeps its updates, and can be resumed. **Affected:** no result.

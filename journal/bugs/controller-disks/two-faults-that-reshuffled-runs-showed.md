# Status overlooked a new jar, and a healthy disk was named slow

Date: 2027-01-09. Status: fixed.

**Found by** two tests of the simulator, when [one more file on each worker](../../decisions/known-disks.md) reshuffled their runs. Each failed before its fix, and passes unchanged.

- `ControllerDisksTest.statusCountsAJarThatAControllerCannotStore`: until the leader's next tick, `status` did not count the jar of a job that it had just accepted. It now counts from the acceptance.
- `SlowMachinesTest.clusterThatIsSlowEverywhereLosesNobody`: 8 MiB were added to each disk's recent work. Where all disks had moved 4 MiB, the median cost was 0.022 s a MiB in place of about 0.07, so a disk that was twice as slow was an outlier, and one stall had it named.
  The 8 MiB are now a floor. Letting them fade with the time in use was tried first, and failed: the disks had been used too briefly.

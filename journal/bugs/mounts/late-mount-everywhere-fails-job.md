# An input that was mounted late on every machine failed its job

Date: 2027-01-06. Status: fixed.

**Found by** a developer, by reading the code. After a loss of power, the nodes may all start a few seconds before the file system of a job's input is mounted. The job failed as bad input, even if it served.

**Cause.** [The check for a missing mount](missing-mount-is-bad-input.md) needs one machine that sees the files.

**Fix.** If a load fails under a leader that has inherited the job, and an input's path has no files, the driver looks again for a minute. If any machine finds files there, it was an outage.

**Test.** `JobFateTest.inputThatNoMachineSeesAfterALossOfPowerIsWaitedForAWhile`.

**Cost.** Once the leader has changed, a job whose input was really deleted fails a minute later. A mount that takes longer still fails the job, and `resume` continues it.

**Affected.** No results or stored data.

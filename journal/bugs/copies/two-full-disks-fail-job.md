# One machine's fault ended a job

Date: 2027-01-06. Status: fixed.

**Found by** the independent review of 13fc7636, as `two-full-disks-fail-job`, `job-fails-with-some-disks-full`, `one-full-disk-fails-slow-job`, `full-tmp-on-one-worker-fails-job`, `idle-service-fails-for-one-bad-machine`, `worker-without-mount-fails-job`, `worker-without-mount-fails-running-job`, `name-lookup-failure-on-one-worker-fails-job`. The simulator showed the full disks too, with seeds 5003101819 and 12003102469 and those in [open-failures](../../open-failures.md).

**Cause.** A machine was left out only after two failures within a minute, and any recovery took it back 15 s later, while every failure counted against the job. An idle serving job never cleared its counts. A missing mount and an unknown host counted as bad input, and a native library that did not load as a bug.

**Fix.** Failures with no new round between them count as repeated, however far apart. A full disk counts at once. Only a move takes a machine back. Further crashes on one machine, and crashes of an idle job, do not count against the job. `Symptom` names the errors that one machine alone may have; they end the job only if most workers have them.

**Test.** `JobFateTest`: `jobGoesOnWithoutSeveralFullDisks`, `machineThatFailsOnlyAfterMinutesIsLeftOut`, `faultThatEveryMachineHasEndsTheJobSoon` and `idleServingJobOutlastsAnyNumberOfCrashes`.

**Cost.** An input file that has gone, or a directory that no worker shares, ends the job after several attempts instead of one. A job with `--checkpoint-every 0` does not take a machine back. **Affected:** no results or stored data.

# On a user's ensemble, a controller with a full disk led

Date: 2027-01-06. Status: fixed.

**Found by** a tester of the operator's tools, as `full-controller-leads-on-outside-zookeeper`. Such a leader refused every new jar. One that lacked a job's jar never recovered that job, and `status` showed nothing wrong with it.

**Cause.** Only the embedded ensemble noticed a full disk.

**Fix.** With `--zookeeper`, `DiskWatch` also tries to write 2 MiB every 2 s, and `status` names a controller that cannot. While it hears another that has no problem, it gives up the seat and does not take it. So does one whose disk hangs.

**Tests.** `DiskWatchTest.diskThatRefusesAWriteIsReportedUntilItTakesOne` and `LeadershipTest.controllerThatAbstainsLeavesTheSeatToAnother`.

**Cost.** That write, which is not forced. **Affected:** no data or result.

# A long job was forgotten as soon as it stopped

Date: 2027-01-06. Status: fixed.

**Found** by a tester of the core, in `long-job-is-forgotten-as-it-stops`: after 50 short jobs beside it, a failed job lost its checkpoint, and `--attach` ran a finished one again.

**Cause.** Stopped jobs were forgotten in the order of their submission.

**Fix.** They are forgotten in the order of their last events, which are their ends.

**Test.** `SubmissionsTest.jobsAreForgottenInTheOrderInWhichTheyStopped`.

**Cost.** None.

**Affected.** On a cluster with over 50 stopped jobs, a long job may have run twice, or could not be resumed.

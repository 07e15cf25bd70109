# --attach refused a serving job that had been restored

Date: 2027-01-10. Status: fixed.

**Found by** an independent check of the operator's tools, on 0.4.0. A scheduler kept a job alive with `run --attach --detach`. After a backup, a cancel and a restore under its name, that command was refused.

**Cause.** A backup records the job's actual number of partitions, which was compared with the command's default.

**Fix.** A command that leaves the number open matches a serving job with any.

**Test.** The case of this name.

**Cost.** None. **Affected:** no result.

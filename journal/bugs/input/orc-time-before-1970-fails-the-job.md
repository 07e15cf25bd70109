# A time before 1970 in Arrow's ORC failed the job

Date: 2027-01-09. Status: fixed.

**Found** by an independent check of the clients, in `orc-time-before-1970-fails-the-job`. The job failed with "nanos > 999999999 or < 0".

**Cause.** Arrow writes the fraction of such a second as a negative number, which `java.sql.Timestamp` refuses.

**Fix.** `OrcRecords.instantOf` adds it up as an `Instant`.

**Test.** `LakeTablesTest.orcKeepsFractionsOfSecondsBefore1970`.

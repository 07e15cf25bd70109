# Updates were refused, and yet were in the output

Date: 2027-01-06. Status: fixed.

**Found by** the independent review of 13fc7636, as `refused-update-counts-when-serving-job-ends`. A job served for a while and then wrote its table. Its last updates were refused, but had counted.

**Cause.** When the program returned, every call that no checkpoint covered was refused. Some of them had been handled, and the output had been written from their effects.

**Fix.** `CallQueue` keeps the replies of those calls, and sends them once the job is recorded as done. If the commit fails or the leader changes first, the outcome is reported as unknown. Only calls that were never handled are refused.

**Test.** `LastCallsTest.exactlyTheAcknowledgedUpdatesAreInTheOutput`.

**Cost.** Such a job's last calls wait for its output's commit. The protocol has a new reply, `OutcomeUnknown`.

**Affected.** The output of a job that served and then ended by itself may hold updates whose clients were told that they were refused.

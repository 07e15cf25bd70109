# A file name that was too long was waited for as an outage

Date: 2027-01-06. Status: fixed.

**Found by** a tester of [the fix that caused it](../copies/two-full-disks-fail-job.md), as `long-output-name-is-waited-for`. The job waited for 30 minutes.

**Cause and fix.** `Symptom` took that error for a store out of reach. It now counts as a refusal, which gets a few attempts.

**Test.** `JobFateTest.nameThatIsTooLongIsNoOutage`. **Cost:** none. **Affected:** no result.

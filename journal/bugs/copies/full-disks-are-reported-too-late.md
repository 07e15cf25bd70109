# With every disk full, a job that could not load took too long to say so

Date: 2027-01-06. Status: fixed.

**Found by** a tester of [the fix that caused it](two-full-disks-fail-job.md), from the code. The fault check's scenario `full_disks_under_input` gives such a job 180 s to fail.

**Cause and fix.** Before its first load, a job waited out an outage for 180 s from its first fault, and then for one more attempt. It now waits for 150 s. The scenario is unchanged.

**Test.** `RetriesTest.jobThatNeverLoadedStopsWaitingWellWithinThreeMinutes`. **Cost:** a job that has loaded nothing outlasts 30 s less of an outage. **Affected:** no result.

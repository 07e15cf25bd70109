# Going back to 33b22c0c stranded a serving job whose input had a new time

Date: 2027-01-06. Status: fixed.

**Found** by a tester of the operator's tools, in `going-back-strands-serving-job-on-touched-input`. After going back from a984cfef, the job and every restore of its backup failed with "the input changed".

**Cause.** a984cfef [shortened the record of digests](touched-file-among-many-strands-serving-job.md), and still called it stored format 6. So going back was allowed, and 33b22c0c found no file in the record, nor the entry that says by which rules the job parses its input.
It is [the mistake of 13fc7636](going-back-a-release-fails-jar-jobs.md) again: an old field got a new meaning. No record suits both builds, since a984cfef takes a full digest to mean the rules of 33b22c0c.

**Fix.** The stored format is now 7, which both refuse and leave unchanged. Nothing else that is stored differs from a984cfef's.

**Test.** `StoredFormatsTest.formatIsNotThatOfBuildsWhichMisreadShortDigests`.

**Cost.** A cluster that has run this build cannot go back, not even to a984cfef. Restore backups that the earlier build made.

**Affected.** No data was lost. A job that failed after going back from a984cfef resumes on this build.

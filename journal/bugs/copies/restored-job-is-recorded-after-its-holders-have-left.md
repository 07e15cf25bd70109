# A restored job was recorded after its holders had left

Date: 2027-01-09. Status: fixed.

**Who found it.** An independent check of the core.

**How it showed.** All three workers got notice while a restored serving job was being admitted. They exited with 0 at once, the restore succeeded, and the job's state was on no worker.

**The cause.** With fewer than three workers staying, the leader looked only at recorded files before it released the others. The job's files were pinned, but not yet recorded.

**The fix.** The holders of a staged dataset's pinned files [count as last holders](restore-is-confirmed-onto-workers-that-have-left.md).

**The test.** The case `restored-job-is-recorded-after-its-holders-have-left`, which showed the bug in both runs before the fix.

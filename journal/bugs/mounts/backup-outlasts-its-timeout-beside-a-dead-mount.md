# A backup outlasted its timeout beside a dead mount

Date: 2027-01-09. Status: fixed. It was never released.

**Who found it.** An independent check of [the proof that a directory is shared](backup-lands-under-the-commands-bare-mount-point.md), which caused it.

**How it showed.** The backup's directory was on the command's own disk, and one of two workers got an I/O error there. The command waited without end, and named no problem.

**The cause.** A worker that could not look neither found nor missed the directory, and the timeout runs only while the leader names a problem. A restore with `--checkpoints` had the same gap.

**The fix.** Both now say that too few workers have looked, and give up at their timeout.

**What was not done.** The check's own case demanded that the backup succeeds, and that a new store is used. But this is just how a bare mount point looks while the share is down, so the wait stays, as a cost of that proof.

**The test.** The case of this name, for the backup only.

# On one machine, a brief loss of the mount can cost a batch job its checkpoint

Date: 2027-01-07. Status: fixed by [recording the identity of file systems](../../decisions/file-system-identity.md).

**Who found it.** A tester of [the fix for deleted checkpoint directories](../job-fate/deleted-checkpoint-directory-stops-checkpoints-and-drain.md), which caused it.

**How it shows.** The leader and the workers are on one machine, and the mount at `--checkpoints` is away for 12 s. A batch job then saves under the mount point. If a worker dies after the mount returns and before the next checkpoint, the job starts from round 0. Its result is right.

**The cause.** The leader makes a missing directory again if most workers see its probe, and on one machine they always do.

**Why it is open.** Tessera does not record which file system a directory was on, so this looks like a deletion. The fix was kept, since without it a job whose directory was deleted never saved again, and `drain` hung.

**The test.** The case `brief-loss-of-mount-costs-batch-checkpoint` is expected to fail.

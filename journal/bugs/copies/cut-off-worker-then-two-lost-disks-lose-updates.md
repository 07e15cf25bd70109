# With one of three workers cut off, two lost disks lost a job

Date: 2027-01-10. Status: fixed.

**How it showed.** One of three workers was cut off for 20 s, and an update was acknowledged. The other two disks were lost, and with them the whole job.

**The cause.** After 10 s of silence the number of copies fell to two, and checkpoints were recorded on two disks.

**The fix.** [Only a drain lowers the number](../../decisions/one-verdict.md). The store or a controller's disk takes the third copy.

**The test.** The case of this name; `ThreeDisksTest`; and the invariant `AcknowledgedSurvivesTwoDisks`.

# On three workers, publishing waits for a full disk

Date: 2027-01-06. Status: open.

**Found by** a tester of [the fix that caused it](one-copy-on-four-workers.md), as `publishing-waits-for-a-left-out-full-disk`. The job leaves the full worker out, and then waits for its disk. 13fc7636 finished.

**Cause.** Two promises meet: that a job finishes without such a machine, and that a table survives any two lost disks given three workers. Two disks cannot keep the second, and 13fc7636 broke it in silence.

**Decision.** The fix stays, since too few copies is the worse bug. `status` says what the job waits for, and draining the worker ends the wait. To keep both promises, a controller's disk would have to hold the third copy.

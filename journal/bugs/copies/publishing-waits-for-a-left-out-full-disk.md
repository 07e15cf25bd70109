# On three workers, publishing waits for a full disk

Date: 2027-01-06. Status: fixed, wherever a controller has a disk of its own.

That controller now takes the copy, by [the one count](../../decisions/one-count-of-copies.md); `LostWorkersTest.tableIsPublishedOnThreeDisksThoughOneWorkersDiskFails` shows it. With three disks in all, what follows still holds.

**Found by** a tester of [the fix that caused it](one-copy-on-four-workers.md), as `publishing-waits-for-a-left-out-full-disk`. The job leaves the full worker out, and then waits for its disk. 13fc7636 finished.

**Cause.** Two promises meet: that a job finishes without such a machine, and that a table survives any two lost disks given three workers.

**No fix keeps both.** Take three machines with one disk each, every one of them a worker and a controller, and fill one disk.

1. When the job exits with 0, its table has been published, and must survive any two lost disks.
2. The full disk has taken none of the table, so all of it lies on the other two. That is so for any placement or code.
3. If those two are lost, so is the table. Its input may be gone by then, so it cannot be computed again.

So the job must wait, or break the promise, as 13fc7636 did in silence. The ways around this fail too:

| Way | Why not |
|---|---|
| A controller's disk holds the third copy | It may be the same disk, as above. Elsewhere it holds the metadata, and a large table that filled it would cost that controller its vote |
| Reserve room on each disk | A table's size is not known until it is written |
| Publish with two copies, and add the third later | Two lost disks would meanwhile destroy a table whose job had reported success |

**Decision.** The job waits, since that costs only time, and `status` names the disk. Freeing it ends the wait. So does starting any other worker, even one with too little memory to run the job, such as on a controller's machine.
After 150 s the job fails, names the disk, and can be resumed (`CopiesTest.publishingFailsOnceADiskHasStayedFullAndCanBeResumed`, seen to fail while it waited without end).
Draining the full worker accepts two copies. `CopiesTest.publishingBesideAFullDiskEndsOnceItIsDrainedOrAnyOtherWorkerJoins` shows both.

# An update on top of a file under repair was lost with two disks

Date: 2027-01-09. Status: fixed.

**Who found it.** An independent check of durability.

**How it showed.** A serving job acknowledged an update while its saved input had two copies. Two more lost disks destroyed the job.

**The cause.** The rule for recording a checkpoint counts an absent worker's copy, and recording was acknowledging.

**The fix.** The reply to an update is held until every file has all its copies on live workers, or the store has them. Tightening the rule for recording would have held up reads and moves too.

**The test.** `ConfirmationTest.withoutAStoreAnUpdateWaitsForTheRepairOfWhatItBuildsOn`, which failed without the fix.

**The cost.** After a worker's death, a serving job without a store acknowledges nothing until the repair is done.

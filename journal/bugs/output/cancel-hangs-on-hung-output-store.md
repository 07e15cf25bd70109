# A job could not be cancelled while its output store hung

Date: 2027-01-06. Status: fixed.

**Found** by the independent review of 13fc7636, in `cancel-hangs-on-hung-output-store`.

**Cause.** A job's end was shown, and its executors freed, only after the first attempt to remove its temporary files had returned.

**Fix.** The leader waits 20 s for that attempt. The removal stays recorded, and goes on afterwards.

**Test.** `OutputOwnershipTest.aJobIsCancelledWhileItsOutputStoreHangs`.

**Cost.** On a slow store, temporary files can outlast `cancel` for a while.

**Affected.** No results or data.

# An erased store stayed "current"

Date: 2027-01-09. Status: fixed.

**Who found it.** An independent check of durability.

**How it showed.** The store lost `kept/`. `status` went on saying `current`, nothing was copied again, and the table was lost with its workers.

**The cause.** Workers take a missing directory for a missing mount, and a failed look changed nothing.

**The fix.** A copy that cannot be seen is `unknown`. The leader makes the directory again if the store is on the volume that was recorded for it. Tables and graphs of release 0.2.0 have no such record, so there `status` asks for the directory to be made.

**The test.** `StoreTest.tableThatTheStoreHasLostIsCopiedAgain` and `storeThatCannotBeSeenIsNotCalledCurrent`, which failed without the fix.

**The cost.** `in_store` has one more value.

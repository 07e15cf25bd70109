# A damaged copy in the store stayed "current"

Date: 2027-01-09. Status: fixed.

**Who found it.** An independent check of durability.

**How it showed.** Files that were cut to no bytes were never copied again.

**The cause.** Only the files' names were looked for.

**The fix.** `StoreUpkeep` compares their lengths every minute, and scrubs them.

**The test.** `StoreTest.tableThatTheStoreHasLostIsCopiedAgain`, which failed without the fix.

**The cost.** Each copy is read back: after a minute for each megabyte, and at least daily. Damage that keeps the length is unknown until then.

# Three lost workers lost updates despite a store

Date: 2027-01-09. Status: fixed.

**Who found it.** An independent check of durability.

**How it showed.** Of 11 acknowledged updates, one was left. Notice to all workers lost the last 5 to 9 s likewise (`notice-to-all-workers-leaves-the-store-behind`).

**The cause.** The store got a copy at most every 10 s, and a table or graph only after it was published.

**The fix.** Nothing is confirmed before the store has it. See [Confirming after the store](../../decisions/confirming-after-the-store.md).

**The test.** `ConfirmationTest`, all of which failed without the fix.

**The cost.** An update waits for a write to the store, and none is acknowledged while that is away. A job that publishes waits for it too.

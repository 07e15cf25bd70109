# One worker without the store stopped all updates

Date: 2027-01-09. Status: fixed.

**Who found it.** A tester of [confirming after the store](../../decisions/confirming-after-the-store.md), which caused it.

**How it showed.** S3 fell silent for one worker of four, and no update was acknowledged for 58 s.

**The cause.** A copy had 60 s, and the next one chose the same worker.

**The fix.** After 2 s another worker is asked, and for a minute others go first. A listing that hangs is repeated on another worker too.

**The test.** `ConfirmationTest.workersThatCannotWriteToTheStoreAreNotAskedForEveryUpdate`, which failed without the fix. Only the case covers silence.

**The cost.** A store that is slow for all gets some files twice.

# Adding a worker to end a drain stopped all saving

Date: 2027-01-07. Status: fixed.

**Who found it.** A tester of [the fix for links](drained-worker-was-the-only-link.md), which caused it.

**How it showed.** A controller was down, and the drain of the worker beside it waited for another worker. Once one was added, nothing more was acknowledged (`waiting-drain-stops-saving-when-a-worker-is-added`).

**The cause.** A worker lost the right to vouch when its drain began.

**The fix.** It keeps it until its drain has ended.

**The test.** `ControllerDisksTest.workerWhoseDrainWaitsVouchesForTheOneThatIsAddedToEndIt`.

**The cost.** None.

**What is left.** A new leader cannot know whether a drain has ended, and [assumes so](inherited-waiting-drain-stops-saving.md). Restart that worker if saving then stops.

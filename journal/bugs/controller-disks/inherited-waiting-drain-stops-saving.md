# After a failover, adding a worker to end a drain stops all saving

Date: 2027-01-07. Status: fixed, by [five voters](../../decisions/five-voters.md).

**Who found it.** A tester of [the fix for drains that wait](waiting-drain-stops-saving-when-a-worker-is-added.md). It came with [the fix for links](drained-worker-was-the-only-link.md).

**How it shows.** A drain waits for another worker, and the leader beside that worker dies. A worker is added, and nothing is acknowledged until that controller is back, or the drained worker restarts. Nothing is lost.

**The cause.** The store records that a drain has begun, but not that it has ended. A new leader must assume that the worker may be erased, so it does not let it vouch for the added one.

**Why it is open.** Recording the end would change the stored format once more, and was not tried. The fix for links was kept, since without it acknowledged records could be lost.

**The test.** The case `inherited-waiting-drain-stops-saving` is expected to fail.

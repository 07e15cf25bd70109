# After an upgrade, one dead worker of three stopped a job's updates

Date: 2027-01-09. Status: fixed. It was never released.

**Who found it.** An independent check of [the fix](upgrade-binds-the-store-to-a-bare-mount-point.md) that caused it.

**How it showed.** The upgrade gave a serving job a store on the leader's own disk. One of three workers never returned, and the job confirmed nothing until the leader was restarted.

**The cause.** The proof of the store demanded as many workers as a file had copies before the upgrade, even after the leader had given one up.

**The fix.** Once the absent ones have been given up, more than half of that number is enough: two of three. The one worker beside the leader still proves nothing alone.

**The test.** The case of this name, which showed the bug before the fix.

# After an upgrade, one dead worker of three stops a job's updates

Date: 2027-01-09. Status: open. A fix lost data, and was undone.

**Who found it.** An independent check of [the fix](upgrade-binds-the-store-to-a-bare-mount-point.md) that caused it.

**How it showed.** The upgrade gave a serving job a store on the leader's own disk. One of three workers never returned, and the job confirmed nothing until the leader was restarted.

**The cause.** The proof of the store demanded as many workers as a file had copies before the upgrade, even after the leader had given one up.

**The fix that failed.** Two of three were made enough. The same check then showed [a loss](upgrade-takes-a-bare-mount-point-if-one-worker-is-late.md), so the wait is back. 0.2.0 recorded only its workers' names, so the leader cannot tell a dead worker of its own machine from a late one of another. `status` names the remedies: start a third worker, or drain the dead one. Restarting the leader ends it too.

**The test.** The case of this name, which is expected to fail.

# A glob left out a link into a mount that the leader lacked

Date: 2027-01-07. Status: fixed.

**Who found it.** A tester of [the fix for mounts within an input](mount-within-input-is-left-out.md).

**How it showed.** `days/2` was a symbolic link into a mount that the leader lacked. With `--input 'days/*/words'` the job left that day out, and exited with 0 (`link-into-missing-mount-is-left-out`).

**The cause.** A broken link is no directory, so the glob did not search it, and nobody was asked.

**The fix.** A broken link is one of [the gaps that the driver asks the workers about](marker-hides-missing-mount-within-input.md). If it is broken for them too, a glob passes it by, as a shell does.

**The test.** `ListingTest.linkIntoAMissingMountIsAGapThatItsMountFills`.

**The cost.** None.

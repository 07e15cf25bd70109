# `generate` wrote under a bare mount point

Date: 2027-01-09. Status: fixed.

**Who found it.** A reading of the code, after the same bug in `backup`.

**How it showed.** It wrote below a mount point of `/etc/fstab` that was not mounted, and reported success.

**The cause.** It never looked at the mounts.

**The fix.** It makes the check that `backup` and `table export` make.

**The test.** `PartFilesTest.nothingIsWrittenBelowAMountPointThatIsKnownToBeBare`, seen to fail without the fix.

**The cost.** None.

# A backup landed under a bare mount point

Date: 2027-01-09. Status: fixed.

**Who found it.** An independent check of the operator's tools.

**How it showed.** A mount that `/etc/fstab` names had not come up. `backup` and `table export` wrote below it and exited with 0, and their files were hidden once it was mounted.

**The cause.** Only jobs asked whether the machine knows of a missing mount.

**The fix.** Both commands ask before they make their directory.

**The test.** `BackupClientTest.backupWritesNothingBelowAMountPointThatIsKnownToBeBare`, which failed without the fix. Only the case covers the export.

**The cost.** None.

# An unreadable `lost+found` hid a missing mount within an input

Date: 2027-01-07. Status: fixed.

**Who found it.** A tester of [the fix for markers under a mount point](marker-hides-missing-mount-within-input.md), which caused it.

**How it showed.** The leader lacked the mount of `days/2`, which had a `lost+found` that the nodes may not list. The job left that day out, and exited with 0 (`lost-and-found-hides-missing-mount`).

**The cause.** A worker answered that it saw no data at the first error anywhere below the mount point.

**The fix.** It passes over a directory that it may not list, and looks at the others.

**The test.** `ListingTest.directoryThatMayNotBeListedHidesNoDataBesideIt`.

**Found next.** A tester of this fix found the same for a glob that searches `lost+found`, such as `days/*/*/words` (`lost-and-found-under-glob-hides-missing-mount`). A worker now passes over it there too, and the test covers that.

**The cost.** None.

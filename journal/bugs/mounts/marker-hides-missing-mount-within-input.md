# A marker under a mount point hid that a part of the input was not mounted

Date: 2027-01-07. Status: fixed.

**Who found it.** A tester of [the fix for mounts within an input](mount-within-input-is-left-out.md).

**How it showed.** The leader lacked the mount of `days/2`, and the bare mount point held a `.keep` file. The job left that day out, and exited with 0 (`marker-hides-missing-mount-within-input`).

**The cause.** The driver asked the workers only about directories that were empty.

**The fix.** It asks about every part of the input in which it finds no data (`InputGaps`): a directory with only hidden or empty files, or one below which the rest of a glob matches nothing.
The workers look for what the input would include there, so files that it would not include no longer make a job wait.

**The test.** `JobFateTest.leftoverUnderAMountPointWithinTheInputHidesNothing`.

**The cost.** Every worker lists those parts before the first load. To bound that, a directory with over 100 entries is not taken for a bare mount point.

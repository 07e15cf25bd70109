# A worker that was drained for its full disk was awaited for an hour

Date: 2027-01-07. Status: fixed.

**Who found it.** A tester of [the fix that keeps absent workers listed](returning-worker-stops-saving.md), which caused it.

**How it showed.** Such a worker was drained and erased. Two controllers then lost their disks, and the leader waited for it (`drained-full-disk-is-awaited-for-an-hour`).

**The cause.** The choice of a witness saw only drained workers with good disks, so it expected this one back.

**The fix.** It sees them all.

**The test.** `ControllerDisksTest.workerThatWasDrainedForItsFullDiskIsNotAwaited`.

**The cost.** None.

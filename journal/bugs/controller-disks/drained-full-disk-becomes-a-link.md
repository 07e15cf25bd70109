# A worker that was drained for its full disk later became the only link

Date: 2027-01-07. Status: fixed.

**Who found it.** A tester of [the fix for links](drained-worker-was-the-only-link.md).

**How it showed.** While a controller was down, a worker with a full disk was drained. Its disk got room, it vouched for an added worker, and it was erased. After two lost machines, with the added worker late, an acknowledged key read as absent (`drained-full-disk-becomes-a-link`).

**The cause.** The choice of a witness saw only drained workers with good disks, so it never noted that this one's drain had ended.

**The fix.** It is told so when `drain` returns, or `status` first says "is drained".

**The test.** `ControllerDisksTest.workerThatWasDrainedForItsFullDiskDoesNotBecomeALink`.

**The cost.** As after any other drain of that worker, the added one cannot stand in until the controller is back.

# `drain` gave up the only disk that led to the witness

Date: 2027-01-07. Status: fixed.

**Who found it.** A tester of the fix for [added workers](added-worker-is-not-awaited.md), as `drained-worker-was-the-only-link`. A new simulator test found the second way.

**How it showed.** A controller is down, and a worker is added. The one worker that the absent controller knows, apart from those on the other two controllers' machines, is drained and erased.
Those two machines lose their disks. The leader waits for the drained worker, and is given an empty one of its name while the added worker is late. It starts on old records, and stops for good when that worker returns.
In the second way, the last worker that could be a witness was drained and erased, with the third copy on it.

**The cause.** `drain` asked only who had the third copy, and only if another worker could take it. It did not ask how the absent controller would find that copy.

**The fix.** A witness that vouches for a newcomer is a *link*, and the store lists the links (`WitnessDisks`).

- A link's drain waits until every controller has the roster, or a worker that they all list has taken its place. Such workers are now preferred as witnesses, so that usually happens at once.
- A worker whose drain may have returned vouches for nobody, until it restarts.
- Once a cluster has had three workers, a drain waits for the third copy even if no worker can take it.
- `status` says to start every worker that still has its disk, before any name is given to an empty one.

The leader could instead refuse an empty worker's word. But the disk is gone by then, so an operator would have to overrule it, knowing no more than it does.

**The tests.** The case, and in `ControllerDisksTest`: `drainOfTheOnlyLinkToTheWitnessWaitsForTheController`, `workerWhoseDrainHasEndedDoesNotBecomeALink` and `drainOfTheLastOfThreeWorkersWaitsForTheController`.
`acknowledgedRecordsSurviveThoughWorkersWereDrainedAndReplaced` draws histories at random, and `drainOfALinkEndsOnceAWorkerThatEveryControllerListsHasTakenItsPlace` guards the way on.
`everyWorkerCanBeReplacedWhileAControllerIsDown` expected all seven drains to return, which was this bug. It now expects six.

**The cost.** While a controller is down, the drain of the last worker that it knows waits for it. So does a rolling restart that drains each worker, since one that left the roster returns as a newcomer.
Vouching takes one more write. The list is part of stored format 8; an upgrade while a controller is down does not know the links that were made before it.

**What it does not cover.** A link that is erased without a drain is a third lost disk.

**Affected:** only clusters that erased a drained worker while a controller was down, and then lost the other two controllers' disks.

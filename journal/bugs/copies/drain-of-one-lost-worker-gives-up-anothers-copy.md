# The drain of one lost worker gave up another's copy

Date: 2027-01-10. Status: fixed.

**Found by** an independent check of [the one count](../../decisions/one-count-of-copies.md), as `drain-of-one-lost-worker-gives-up-anothers-copy`. With no third disk, the drain of a dead worker moved files onto two, and struck the good copy of one that was only off.

**Cause.** An exception, so that the drain and the repair would not wait for each other. An invariant had objected, and was relaxed for it.

**Fix.** The exception is gone, and the invariant is as it was. A lost worker stops counting when its drain is asked for, as a live one does.

**Cost.** That drain waits until the other worker returns or is drained too, or a third disk comes.

**Test.** `LostWorkersTest.drainOfOneOfTwoLostWorkersWaitsForThatOfTheOtherWithoutAThirdDisk`.

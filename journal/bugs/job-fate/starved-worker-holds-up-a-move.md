# A starved worker held up a move, and was never judged

Date: 2027-01-09. Status: fixed, apart from what remains.

**Found by** trying in the simulator [a lead from 496 machines](../../measurements/trials-that-did-not-land.md), that workers are left out as slow during a move.
A worker was starved a thousandfold just as a move began to wait for its barrier. That round took 560 s, and only then was the worker named. Outside a move it is left out after 23 s.

**Cause.** While a move waited, only the workers that it was to leave out were charged for the waiting.

**Fix.** Once a move for another reason has waited 20 s, all members are judged as usual, and the job may roll back without one.
Judging them from the move's start was considered: a worker that is named then is left out by a move that only adds newcomers, without handing over.

**Test.** `MovesTest.workerThatIsStarvedWhileAMoveAwaitsItsBarrierIsLeftOut`. It failed without the fix.

**Cost.** Such a rollback repeats work, as it does outside a move. **Affected:** no results.

## What remains

- The lead itself holds. A worker that is named during a move's set-up is left out at once, and its partitions are made again: `MovesTest.workerThatIsStarvedDuringTheSetUpOfAMoveHandsItsPartitionsOver` (known-bug).
  A set-up follows the rule of a recovery, which does not wait for a slow worker. No fix was tried, since a hand-over from one that is starved so badly may take longer than making its partitions again.
- The 20 s are too long for a notice. With a grace of 25 s and a bystander starved a hundredfold, the leaver went before the move, and the job recovered as from any death.

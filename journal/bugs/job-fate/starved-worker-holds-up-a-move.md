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

- The lead itself held, and was fixed later. A worker that was named during a set-up was left out at once, and its partitions were made again. It now [hands them over](../../decisions/path-of-a-recovery.md) for as long as making them again would take, from 2 to 10 s: `MovesTest.workerThatIsStarvedDuringTheSetUpOfAMoveHandsItsPartitionsOver`.
- The 20 s are too long for a notice. With a grace of 25 s and a bystander starved a hundredfold, the leaver went before the move, and the job recovered as from any death.

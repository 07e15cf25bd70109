# The ensemble's soak ended without a write on busy cores

Date: 2027-01-09. Status: fixed.

**Found by** two runs of `ensemble/soak` that shared four cores with other work, and were put down to that.

**Cause.** It showed again with five members and six busy loops on one core (seed 1, `kill`). The soak began its next fault 4 s after restarting two members, which needed 20 s just to start. It killed two more, so four of five were down, and it then demanded a write.
The two that had restarted rightly [waited for the others](../../../docs/operations.md#when-controllers-wait).

In one of the first two runs, five never formed. That did not show again: on this core they took 39 s from reading their disks to the first term, close to the soak's minute once the JVMs' start is added.

**Fix.** The test was wrong. It now begins a fault only when every member has voted, and prints how long that took. It fails, with that cause, if one has not within the same 4 s. Busy cores need `REJOIN_SECONDS`.

A fixed minute came first, and an independent check found it weaker than the old test. The time of the first boot was tried as the limit next. Both runs missed it, since a rejoin is mostly the same start of a JVM.

**Test.** With a minute allowed, the same run confirmed 6,958 writes in 6 terms, and lost none. The limit of 4 s has not been run on idle cores. **Cost.** None.

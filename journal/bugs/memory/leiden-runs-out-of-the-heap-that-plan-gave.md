# leiden ran out of the heap that plan gave

Date: 2027-01-09. Status: fixed.

**Found by** an independent check of 356f5e24, as `leiden-runs-out-of-the-heap-that-plan-gave`. It failed after some 65 rounds.

**Cause.** `plan` left out the coarse graph, and the last levels, which one worker finishes.

**Fix.** A reservation can say what a job builds later, and `plan` adds that. A run still checks a built graph by its true size, so no job that fits is refused.

**Test.** `PlanIT.leidenIsGivenRoomForItsCoarseGraphs`. It was not run without the fix; the case was.

**Cost.** `plan` asks for 415 MiB in place of 185 in the case, which is for the worst coarse graph.

# With two of five down, a third that restarted waited for them

Date: 2027-01-09. Status: fixed.

**Found by** an independent check of durability. Three of five were up, and nothing was answered.

**Cause.** It could have formed a quorum with the absent two, and forgotten that. Only three members made quorum constraints.

**Fix.** [Five make them too](../../decisions/constraints-of-five.md). That entry has the cost.

**Tests.** `EmbeddedEnsembleIT.withTwoOfFiveDeadAThirdCanRestartEvenWithAnOldDisk` and `VoteGuardTest`. They were not run without the fix; the case of this name shows the bug there.

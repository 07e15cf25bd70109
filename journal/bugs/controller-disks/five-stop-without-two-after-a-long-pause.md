# Three of five controllers elected nobody after a long pause of two

Date: 2027-01-09. Status: fixed in part.

**Found by** an independent check of [the fix that caused it](restart-with-two-of-five-down-stops-the-cluster.md), as `five-stop-without-two-after-a-long-pause`. Two were paused for over a minute, and went on as two others were killed.

**Cause.** The fifth had promised to join no quorum without one of the dead two, and only they could release it.

**Fix.** That promise ends once both their ports refuse connections. [The decision](../../decisions/constraints-of-five.md) has the options, the model, the cost and what is left.

**Tests.** In `VoteGuardTest`, `constraintEndsWithBothPartnersOnlyIfTheOthersWereMerelySilent` and `constraintThatMayHaveEndedCountsOnlyWithTheSameDisk`. They call new code, so they were not run without it. The case showed the bug, and now holds.

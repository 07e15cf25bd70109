# A refused job ran all the same

Date: 2027-01-09. Status: fixed.

**Found by** an independent check of 356f5e24.

**How it showed.** An import was refused for a missing input. The input came, and the job ran and replaced the graph.

**Cause.** A copy of the request crossed the refusal, and was admitted anew.

**Fix.** The copies of a submission or resume share an id, and the leader remembers its last 200 refusals. A new leader does not know them.

**Test.** `RetriesTest.copyOfARefusedRequestIsRefusedThoughTheCauseHasGone`, seen to fail without the fix.

**Cost.** None.

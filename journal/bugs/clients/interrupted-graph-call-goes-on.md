# An interrupted call went on

Date: 2027-01-09. Status: fixed.

**Found by** an independent check of 356f5e24.

**How it showed.** Ctrl-C during the admission of a mistaken `load` cancelled nothing, and the graph was replaced.

**Cause.** Only the wait for the job was guarded.

**Fix.** An interrupted submission is cancelled by its number. So is [an earlier job that the call was attaching to](interrupted-attach-goes-on.md).

**Test.** `test_a_call_that_is_interrupted_while_it_submits_cancels_its_job`, seen to fail without the fix.

**Cost.** None.

# A call on a graph that was interrupted while it attached went on

Date: 2027-01-09. Status: fixed.

**Found by** reading [the earlier fix](interrupted-graph-call-goes-on.md). With `attach=True`, Ctrl-C during the submission left the job running, even one that the call had just resumed. A moment later it would have cancelled it.

**Cause.** Only the call's own submission was cancelled.

**Fix.** A call on a graph also cancels the job of its name, if that has its code and arguments. `Cluster.run` does not: it promises no cancel, and may be attaching to a serving job, whose data a cancel would discard.

**Test.** `test_a_call_that_is_interrupted_while_it_attaches_cancels_that_job`, which failed without the fix. **Cost:** none.

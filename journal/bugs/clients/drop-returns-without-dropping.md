# A drop returned without dropping

Date: 2027-01-09. Status: fixed.

**Found by** an independent check of 356f5e24.

**How it showed.** If a change or publication ended within the call, the column, graph or version was still there.

**Cause.** A version that had moved on was taken for one that an earlier copy of the request had dropped.

**Fix.** A drop succeeds only if all that its client saw is gone, and is otherwise refused. A piece that changes carry over remembers its first version.

**Test.** `RetriesTest.dropIsRefusedIfAChangeHasCarriedItsPiecesOver`, seen to fail without the fix.

**Cost.** A drop that races with a job must be repeated.

# leiden asked for workers that could not help with a hub

Date: 2027-01-09. Status: fixed.

**Found by** an independent check of 356f5e24, as `leiden-asks-for-workers-that-cannot-help-with-a-hub`. It asked for 2, 3 and 5 workers in turn.

**Cause.** A vertex held all its neighbours' labels to choose among them, in 128 bytes an edge. The advice took all memory to be divisible among workers.

**Fix.** A vertex with over 131,072 edges never chooses; its neighbours choose it, and its edges are streamed. Hubs that are linked only to hubs would then never join, so a first level with hubs is always contracted, which merges repeated edges. On two generated graphs with hubs of 200,000 and 400,000 links, the modularity was the same to six digits. For `cdlp` and `inlinks`, which still reserve memory for a hub, the error asks for heap if the hub takes over half of the room.

**Test.** `MemoryCheckTest` covers the advice, and `LeidenTest.hubsThatNeverMoveGatherTheirNeighbours` and the test after it the result. Neither was seen to fail without the fix; only the case shows the memory.

**Cost.** A hub moves only in a level where it has fewer edges.

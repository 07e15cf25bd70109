# A column that is saved in one store is lost with the workers if its graph's other store has gone

Date: 2027-01-09. Status: open.

**Found by** an independent check of the fixes after 83fa6cce.

**Cause,** by reading. `EpochPublishedTables.copyToStore` skips a graph that has any copy, and `StoreCopy.covers` holds for a store that cannot be reached.

**No fix was tried,** for lack of time.

**Test.** The case of this name is expected to fail.

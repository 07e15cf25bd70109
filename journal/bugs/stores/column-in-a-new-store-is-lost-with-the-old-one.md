# A column that is saved in one store is lost with the workers if its graph's other store has gone

Date: 2027-01-09. Status: fixed.

**Found by** an independent check of the fixes after 83fa6cce.

**Cause.** A dataset had at most one copy in a store. A column's job skipped a graph that had any, wherever it was and however long ago it had been seen. So the column was also lost if its own store had just been emptied.

**Fix.** A graph gets a copy in each store that one of its columns is saved in, and the job ends only once that copy has been listed anew. Repair reads from the newest copy whose store answers. All go when the graph does.

| Rejected | Why |
|---|---|
| Move the graph to the new store | The columns in the old one would depend on the new one, and one job with a scratch store would take the graph out of a durable one |
| Refuse the job | Every nightly job would fail after a change of the cluster's store |

**Test.** `KeptGraphFaultsTest.columnIsReadFromItsOwnStoreAlone` and `columnTakesItsGraphToAStoreThatHasJustBeenEmptied`, which failed without the fix, and the case of this name.

**Cost.** A job that saves a column in a store waits for one more listing. The first in another store also waits for a copy of the graph, which takes room there.

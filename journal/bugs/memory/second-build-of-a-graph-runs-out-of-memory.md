# The second build of a graph ran out of memory

Date: 2027-01-10. Status: fixed.

Found by an independent check of 20e4c8be, in the case `second-build-of-a-graph-runs-out-of-memory`. A table that passed the memory check, and worked for any number of rounds, failed the job when the same graph was built again.
The last build and the tables on its vertices stayed reachable until the new ones were whole, so both were in the heap at once.

A build now first empties the graph, as a build without edges does. That costs two more steps for each build but the first. The case shows it, since it needs a real heap.

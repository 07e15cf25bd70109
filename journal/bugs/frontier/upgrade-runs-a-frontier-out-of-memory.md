# An upgrade ran a frontier out of memory

Date: 2027-01-10. Status: fixed.

**Found by** an independent check of upgrades, on 0.4.0. A frontier of 330,000 hosts served under 0.3.0 with `--memory 640m`, and failed after the upgrade, from which a cluster cannot go back.

**Cause.** Each partition moved all its queues to the present tables in one round, with all of them and their writes on the heap.

**Fix.** Passes of their own move as many queues and dates as the partition's room holds, and save where they stopped. The passes that move URLs between hosts begin only once all partitions are done, since a queue that arrived earlier would take the number of one that has yet to move. They have the same budget now.

**Test.** `FormerQueuesTest`, with passes of two reads and a recovery before each, and the case of this name.

**Cost.** The upgrade looks up the date of each URL of a queue in use, where it used to scan the dates. **Affected:** no result.

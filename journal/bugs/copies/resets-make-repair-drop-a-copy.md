# Resets of the leader's connections made a repair leave two copies

Date: 2027-01-07. Status: fixed since, by [copies that follow recorded membership](../../decisions/copies-follow-membership.md).

**Who found it.** Seed 8008307242 of the simulator, on 1a2f8afe.

**How it shows.** A fault resets the leader's connections, and it gives up all four workers at once. Two come back at once, and the other two, whose heartbeats are relayed, are not answered for at least half a second.
Meanwhile a repair moves files from three holders to the two that the leader counts. Nothing was lost, but until the next repair those files would not survive the loss of two disks.

**The cause** is not settled. The leader may be too quick to give up a worker whose heartbeats still arrive. Or `SavedMeansDurable` may be wrong to count those workers, as with [seed 3103261](../../decisions/simulator.md#two-invariants-that-were-wrong).

**Why it is open.** It was found in the last run of seeds, and no fix was tried.

**The test.** `SimulationTest.resetsAtTheLeaderCostNoFileItsThirdCopy` is expected to fail.

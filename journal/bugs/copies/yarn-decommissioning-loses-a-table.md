# Decommissioning the workers' machine under YARN lost a table

Date: 2027-01-09. Status: fixed.

**Found by** an independent check of the operator's tools, on a real ResourceManager. All workers were on a machine that got an hour's warning, and an empty machine had room. The published table was lost.

**Cause.** The master asked for a replacement only after it had given a container back, so the last holders had nobody to copy to. After ten minutes it gave them back anyway.

**Fix.** A decommissioned worker runs on outside its slot, and the slot asks for a successor at once. That is recorded, so the next master goes on with it.
A container is given back only once the leader has released its worker. The notice is repeated in calls of 3 s while the container runs; the one long call could outlive it, and reach a successor of the same name.

A preempted worker gets a successor only if it still runs after 20 such calls. YARN usually kills it after 15 s. A successor might have copied nothing by then, and would keep the worker from returning to its files.

**Test.** The case `yarn-decommissioning-loses-a-table`, in which the hand-over now takes 15 s; `WarningsTest` and `ContainerPlacementTest`.
`WarningsTest.containerIsGivenBackThoughNoLeaderAnswers` demanded the second half of the cause. `containerIsKeptUntilALeaderSaysThatItHasHandedOver` replaces it.

**Cost.** During the hand-over the application has more containers than workers. Without a leader, a decommissioning takes as long as YARN allows.
If no worker stays and the queue has no room for even one successor, [only a store helps](yarn-decommissioning-without-room-loses-a-table.md).

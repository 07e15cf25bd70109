# A majority on new disks waits for an operator

Date: 2027-01-10. Status: standing.

**The problem.** One of three controllers is down, and a record is confirmed that only a new worker hears of. The other two lose their disks, and that worker stays away.
The leader [waited for the workers that it knew](known-disks.md), heard them all, and served the old records (`ControllerDisksTest.olderRecordsAreNotServedIfOnlyAnUnknownWorkerKnowsBetter`).
It sees exactly the same after a power loss that costs two disks, so it must wait in both cases or be wrong in one.

**The rule** is in `DiskCheck`. A leader acts if a majority of the disks that its records name are accounted for. Otherwise it waits for `tessera accept-records`, as etcd waits for `--force-new-cluster`.

| Option | Why not, or why |
|---|---|
| Confirm nothing without a worker that the absent controller knows | That was [the witness](../bugs/controller-disks/added-worker-is-not-awaited.md): adding a worker could stop a cluster |
| Count only recorded disks that vote now | One controller is down, and another is replaced while its partner vouches for it. Only one disk is lost, yet an operator would be needed |
| Assume that an absent controller has its disk | It may have taken part with an empty one, and died. `ABSENT_IS_INTACT` in the model serves old records |
| **Also count a member that caught up from a majority of the recorded disks** | Chosen. The election guard had that proof already, and only needed to keep the disks' ids |
| Take leases alone as proof, and forget the workers | It would delete the list of workers, and the wait for `drain`. But a firewall that rejects connections feigns the end of a process, and workers' marks catch that today. Telling a FIN from a reset was weighed: a killed process with an unread request sends a reset too |
| **Leases count once the known workers are back** | Chosen, as before. No state that waited now goes on, except by the proof above |
| Wait too when every disk is new | Each moved, copied or restored cluster would stop, though an operator has just put it there. It waits for its known workers, as before |

The first version asked for an operator after two controllers had only got new addresses, since the records name each disk by its address. A case that puts proxies between controllers showed that. Such a leader now waits only for its known workers, as before.

**A hole in the leases.** They prove that no write was missed since they were given, and were taken to cover all time. Two empty controllers join an outdated third, give it leases, and one of them restarts: the third then had its proof.
Waiting for the workers had hidden that. A lease now names the disks that gave it, and counts only if the records know those (`LEASE_OF_ANY_DISKS`).

Only the survivor has the leases, but a controller with a copied disk can win the election. So members now pass their proofs on with each poll.
A term's first write also waits until it can name a majority of the disks, or a power loss just after it would need an operator.

**The cost.** One command after two of three controllers lose their disks, if the third restarted or only saw them fall silent. The same holds if two of the first three lose theirs just as a cluster grows, before the five have had a leader. Five controllers need none after any two disks.

**What is left.** Disks that go back in place, a restore of every controller, and a feigned end followed by two lost disks are still noticed only by workers.

**Evidence.** `takeover.pml` holds in 573,752 states, and its three planted bugs are found. `ControllerDisksTest.withoutAnOperatorNoAnswerLacksAWrite` draws such histories at random.

# A witness that joined while a controller was down was not waited for

Date: 2027-01-06. Status: fixed.

**Who found it.** A tester of the fixes to the [witness](two-lost-controller-disks.md), as `added-worker-is-not-awaited`. a984cfef has it too.

**How it showed.** Three machines each have a controller and a worker. One goes down, and a worker is added on a fourth, which becomes the witness. An update is acknowledged.
All lose power, the other two machines come back empty, and the fourth is late. The leader starts on the old records, and a read gives 1 for 11, with exit 0. When the fourth returns, the cluster stops.

**The cause.** The survivor's roster lacks the added worker, and a leader waits only 5 s for workers that it does not know. It sees just what it would if it had never been down, and no worker had joined.

**The fix.** A write counts as saved on a witness only if any surviving controller would find that witness (`WitnessChoice`).

- A worker enters the roster as a *newcomer*, whose copy does not count. It becomes *known* once all three controllers have that roster, or a known witness has. A survivor then asks the workers that it knows, and their copies name the next.
- A witness on the machine of a controller that has the roster may be lost with it. So it makes only such workers known as are on those machines too.
- A known worker that is absent stays on the roster while it is needed, so that its return is enough. A drained one still hands over to newcomers.
- The first workers of a cluster are known at once. So a survivor whose roster is empty waits until some worker has a copy, or an operator says that none will.

| Option | Why not |
|---|---|
| After two lost disks, always wait for an operator | It gives up a promise in every such case, to guard against a few |
| Count only workers that the absent controller itself has listed | Workers could not be replaced while a controller is down |
| Let a newcomer count if a worker beside a live controller knows it | That is the tester's case: the knowledge is lost with the two disks |

**The tests.** In `ControllerDisksTest`: `witnessThatJoinedWhileTheSurvivorWasDownIsAwaited`, `newWorkersDoNotStandInForAWitnessThatTheSurvivorNeverKnew` and `workerThatJoinsWhileOneOfThreeMachinesIsDownIsNoThirdDisk`.
`acknowledgedRecordsSurviveThoughWorkersCameAndWentWithoutTheSurvivor` draws such histories at random.
`everyWorkerCanBeReplacedWhileAControllerIsDown` and `operatorCanSayThatNoWorkerHasACopy` guard the ways on.

**The cost** is availability. While a controller is down, nothing is acknowledged in two more cases, until it or a known worker is back. `status` says so, and names them.

- Every known worker is gone too. The roster has workers on up to seven hosts.
- The known workers that are left are all on the two live controllers' machines, and a newcomer is elsewhere. **So adding only a worker to a cluster of three machines, of which one is down, stops it from saving.** Without that worker it goes on with two disks, as before.

A cluster that loses two controllers' disks before its first worker has joined needs an operator. Each change of the roster that adds a worker takes one more write.
The stored format is the same, but a newcomer's host begins with a plus sign.

## What a tester of this fix found

| Case | Cause | Fix and test |
|---|---|---|
| `drained-worker-stops-failover` | A new leader knew of no drains before its first write. It listed a drained worker as a newcomer, which held that write up | It reads the drains first. `ControllerDisksTest.drainedWorkerThatStillRunsDoesNotHoldUpAFailover` |
| `unlisted-worker-stops-saving` | The roster had one worker for each host. When that one crashed with its controller, the next was a newcomer | On up to four hosts it has two for each, so a leader may wait for up to 13 after two lost disks. `WitnessChoiceTest.eachOfAFewMachinesHasASecondKnownWorker`. If both crash, and a third runs there, saving still waits, as the second cost above says |
| `replacement-with-old-name-is-not-awaited` | A worker on a fourth machine was known by the name that it took over, and the old worker later answered for it | A name that leaves a controller's machine is a newcomer. `ControllerDisksTest.workerThatTakesTheNameOfTheAbsentControllersWorkerIsANewcomer` |

Three more have entries of their own: [a replaced worker that comes back](replaced-worker-answers-for-its-namesake.md), [the drain of a link](drained-worker-was-the-only-link.md), and [a worker that returns](returning-worker-stops-saving.md).

**Affected:** only clusters that lost two controllers' disks after a worker had joined while the third was down.

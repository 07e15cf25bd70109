# After two machines' disks were lost, the leader waited for their workers' old names

Date: 2027-01-06. Status: fixed in part.

**Found by** a tester of fixes, as `two-lost-machines-wait-for-old-names`. Each of three machines had one disk, a controller, and a worker without `--name`.
Two came back empty, their workers made up new names, and the leader waited for the old ones until an operator acted.

**Cause.** The fix for [reused addresses](reused-address-stands-in-for-witness.md) let only a worker with a witness's name answer for it. A made-up name is lost with its disk.

**Fix.** The roster notes which controller's machine each witness is on. A worker of another name answers for a witness only if all of these hold (`Roster.speaksFor`):

- The witness was on a controller's machine, and the worker is on that controller's machine now, with the same address and state directory. A controller that is given some other worker's old address does not pass.
- That controller's disk is new.
- The worker's state directory is new too. Either it has never followed a leader, or its process began on an empty one and has been told of only one version of the store.
  That allows for a surviving leader, which leads for two more seconds but can finish no write. [An independent check](../../checks/f39f1916.md) found that the first fix did not.
- No other witness had [the same host and state directory](one-new-worker-answers-for-many.md).
- The witness's name was made up. One that was given comes back by itself.

**Tests.** `ControllerDisksTest.aWorkerWithAnEmptyDiskAnswersForTheOneThatWasInItsPlace` is back, with its workers on the controllers' machines.
`workerInTheWitnessesPlaceDoesNotAnswerForItInDoubt` takes the conditions away one at a time. `newWorkerThatHeardTheOldLeaderStillAnswersForTheOneInItsPlace` has the surviving leader, and the case runs both with it and with a surviving standby.

**What is left.** If a worker without `--name` comes back empty on any other machine, or at another address, the leader still waits for an operator: it sees just what it would if the witness were late and its address reused.
It also waits if the new worker heard the old leader and was then restarted. `ControllerDisksTest.unnamedWitnessThatComesBackEmptyNeedsNoOperator` shows the first, with one worker and with the two of the test that a984cfef passed.
And an empty worker that passes is believed, as one with the witness's `--name` is. If the old worker's disk survived and was moved elsewhere, it must be started first. `docs/operations.md` says both.

**Cost.** A leader may write the roster once or twice more while it looks names up; this was not measured. The stored format is the same, but a witness's host may now begin with a controller's address.
**Affected:** no data, and no release.

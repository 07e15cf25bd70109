# A replaced worker that came back answered for the one that had taken its name

Date: 2027-01-07. Status: fixed.

**Who found it.** A tester of the fix for [added workers](added-worker-is-not-awaited.md). That fix covered only workers on a controller's machine.

**How it showed.** A worker is replaced under its `--name`, and the new one becomes the witness while a controller is down. The other two controllers lose their disks, and the old worker comes back first.
It has no later copy, so the leader starts on old records.

**The cause.** The roster knew workers by name alone.

**The fix.** A worker's state directory has an id, the name of an empty file `disk=ID`. Heartbeats carry it, and the store lists it for each worker on the roster (`WitnessDisks`). A worker that only changes its address keeps it.

- A listed name that appears with another disk is a newcomer. So the absent controller is led to a roster with the new disk before that disk counts.
- A leader that searches for copies does not take the word of a disk that had the name before the listed one, and `status` says so. It tells that from the last revision that the disk has seen.
  An empty namesake, or a later one, still answers: that is how an operator says that a disk is gone.

**The tests.** In `ControllerDisksTest`: `replacedWorkerThatReturnsDoesNotAnswerForItsNamesake` and `acknowledgedRecordsSurviveThoughWorkersWereDrainedAndReplaced`.
`workerThatOnlyChangesItsAddressStaysKnown` and `rosterOfAnEarlierBuildTakesItsWorkersDisksAsTheyAre` guard the ways on.

**The cost.** While a controller is down, a worker that comes back empty under its `--name` is new to it, as one without `--name` always was. If no known worker can vouch for it, [nothing is saved](added-worker-is-not-awaited.md) until the controller is back.
Heartbeats are up to ten bytes longer, and a worker's first start writes one more file. **Stored format 8** adds the entry `witness-disks`, and reads formats 5 to 7. The first leader after an upgrade takes the disks as they are.

**What it does not cover.** A copy of a state directory has the same id, so a worker's disk that goes back to a snapshot is a third lost disk.

**Affected:** only clusters that lost two controllers' disks, and then started a worker whose name had been given to another.

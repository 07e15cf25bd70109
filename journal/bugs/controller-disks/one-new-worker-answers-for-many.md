# One new worker answered for every witness that had its host and state path

Date: 2027-01-06. Status: fixed.

**Found by** reading the code of [an earlier fix](two-lost-machines-wait-for-old-names.md), and confirmed with a unit test.

**How it would show.** Containers on a controller's machine use the host's network, and the same path for separate volumes. After that controller and another have lost their disks, one empty worker there is taken for all of them.
The leader does not wait for the one that holds the latest records, and starts without them.

**Cause.** The host and the path were taken to name one directory.

**Fix.** If two witnesses on the roster share them, only a worker with a witness's name answers for it (`Roster.speaksFor`).

**Test.** `RosterTest.newWorkerAnswersForNoneOfTheWitnessesThatSharedItsHostAndPath`.

**Cost.** If such workers have no `--name` and do lose their disks, the leader waits for an operator. If the roster lists only one of them, an empty worker there is still believed, as `docs/operations.md` says.
**Affected:** no release.

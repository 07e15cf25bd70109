# One full or hung disk of three stopped updates

Date: 2027-01-10. Status: fixed.

**Found by** the tests of [the controller's disk](../../decisions/controller-as-third-disk.md), which left it unbuilt. The case is `full-disk-of-one-of-three-workers-stops-updates`.

**Cause.** A live worker counted as a disk whether or not it took writes, so no controller was asked.

**Fix.** A writer leaves the copy of a stuck holder to the leader if a controller could take it. A worker that has refused a copy is then replaced by a controller, for 15 s and then twice as long each time: [the one count](../../decisions/one-count-of-copies.md).

**Cost.** Each new trial of that worker delays an update by a second or two.

**Test.** `ThirdCopyTest.controllerStandsInForALiveWorkerWhoseDiskFails`.

# A witness that joined while a controller was down is not waited for

Date: 2027-01-06. Status: open.

**Who found it.** A tester of the fixes to the witness. a984cfef has it too. It is a wider form of [a known limit](two-lost-controller-disks.md).

**How it shows.** Three machines each have a controller and a worker. One goes down, and a worker is added on a fourth, which becomes the witness. An update is acknowledged.
All lose power, the other two machines come back empty, and the fourth is late. The leader starts on the old records, and a read gives 1 for 11, with exit 0. When the fourth returns, the cluster stops.

**The cause.** The survivor's roster lacks the added worker, and a leader waits only 5 s for workers that it does not know.

**Why it is hard.** The survivor sees just what it would if it had never been down, and no worker had joined. In that case the cluster has promised to go on without an operator.

**A fix that has not been tried.** After two disks are lost, wait for an operator unless some live worker shows that the survivor's roster is the latest. That gives up the promise above after a loss of power.
Or acknowledge nothing on a witness that the absent controller's roster lacks, which stops saving if all the listed workers are gone.

**The test.** `ControllerDisksTest.witnessThatJoinedWhileTheSurvivorWasDownIsAwaited` is expected to fail.

**Until then,** start every surviving worker before the emptied controllers.

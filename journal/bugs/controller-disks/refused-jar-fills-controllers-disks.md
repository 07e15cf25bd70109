# A refused jar kept the controllers' disks full

Date: 2027-01-06. Status: fixed.

**Found by** a tester of the controllers' fixes, as `refused-jar-fills-controllers-disks`; 33b22c0c has the same code. A jar of 45 MiB was refused by a leader with 40 MiB free.
Its part stayed, a retry did the same to the next leader, and the cluster stopped. Nothing was lost.

**Cause.** A failed write left its temporary file.

**Fix.** The file is deleted within a second, unless a job uses that jar. It then stays, so that the controller counts as full and does not lead without the jar.

**Test.** `JarsTest.aRefusedJarLeavesNothingBehind`.

**Cost:** none. A part that an earlier process left is still only replaced by the next jar. **Affected:** no results.

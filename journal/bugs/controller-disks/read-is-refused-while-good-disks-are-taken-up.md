# A read was refused while the good disks were being taken up

Date: 2027-01-09. Status: fixed.

**Found by** an independent check of the fixed cases: `disks-put-back-before-workers-are-overwritten` failed in 6 of 10 runs.

**Cause.** In the failing run that was examined, nothing was overwritten. The leader halted, and two members began to take up their good records 0.5 s later. A read that arrived in between got a final error.

**Fix.** For 10 s after it has recorded what it lacks, a halted leader tells clients to ask again. **Cost:** where no disk has the records, the error comes 10 s later.

**Test.** `ControllerDisksTest.requestIsNotRefusedWhileTheControllersTakeUpTheGoodRecords`, which was seen to fail with the fix switched off.

# A controller that was killed as it started took its disk for a copy

Date: 2027-01-09. Status: fixed.

**Found by** an independent check of upgrades, from the code. After three kills during start-up and one erased machine, its leader had once waited for an operator. That run was not repeated, so this cause of it is an inference.

**Cause.** Each start rewrote the file with the disk's id, and then the record of that file's inode. A kill between the two left them as a copy would. 0.2.0 has no such ids.

**Fix.** A start leaves the id alone, makes a new empty file, and records both inodes in one atomic write. An upgrade that was killed before that write begins again. Only the first start after format 8 still needs two writes; a kill between them can cost a wait, but no data.

**Tests.** `DiskIdTest.startThatEndsBeforeItsLastWriteKeepsTheId` and `upgradeThatEndsBeforeItsLastWriteStillHasTheDiskOfFormat9`.

# A worker was left out for another's full disk

Date: 2027-01-09. Status: fixed.

An independent check of 356f5e24 found it. Three of four disks were full when PageRank published, and the job left out the only sound worker.

**Cause.** A writer reported a holder's failure as a plain `IOException`, and the leader blames whoever reports one.

**Fix.** `Fault.OfHolder` names the holder, and counts against that worker's disk.

**Test.** `FullHoldersTest.workerIsLeftOutOnlyForItsOwnDisk`. Without the fix it failed because no full disk was named.

**Cost.** While fewer than three disks accept writes the table is still not published, and the job waits.

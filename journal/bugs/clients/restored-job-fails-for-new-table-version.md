# A restored job failed if its program had used a published table's version

Date: 2027-01-07. Status: fixed.

**Who found it.** A tester of the operator's tools.

**How it showed.** A serving job passed `table.version(controller)` to a kernel. After table and job were restored, the job failed as "not deterministic", and the updates in its backup were out of reach (`restored-job-fails-for-new-table-version`).

**The cause.** A restored table has a new number, and the program's replay saw that.

**The fix.** The program and its kernels go on seeing the number that was recorded at the job's first load. Backups of earlier builds have it too.

**The test.** `ServingStateTest.restoredJobSeesTheVersionOfAPublishedTableThatItBeganWith`.

**The cost.** That number may differ from the one that `table list` shows.

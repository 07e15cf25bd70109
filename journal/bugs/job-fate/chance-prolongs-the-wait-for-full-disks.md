# With every disk full, a job that could not load kept starting its wait again

Date: 2027-01-09. Status: fixed.

**Found by** the fault check's scenario `full_disks_under_input`, which gives such a job 180 s to fail. It was still trying then, after some 40 attempts. 0.2.0 does the same.

**Cause.** The wait of 150 s begins anew with progress, and holding more splits than ever counted as that. A few splits fit the heap before the first write fails, so by chance the workers held 2, then 4, then 6 of 40. They dropped them again when they were left out.

**Fix.** Part of a load between two faults of disks is no progress. A job still tries every disk before it fails.

**Test.** `LocalFilesTest.fewSplitsThatFitWithoutADiskDoNotProlongTheWaitForFullOnes`, which was seen to fail without the fix. The scenario is unchanged. **Affected:** no result.

**A second cause.** The scenario held once after that fix, and [failed with another seed](../../checks/d27a8df6.md#runs). Once every disk has failed, that is an outage, and the charges against the workers are erased.
The job then took each disk for one that it had yet to try. So after its 150 s it gave up only at the end of a turn through all the disks, at 10 s an attempt.
It now tries every disk once, and from then on only the time counts. The transcript `fate/machines.txt` has the case.

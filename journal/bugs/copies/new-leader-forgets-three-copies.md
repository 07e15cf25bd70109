# A new leader let a serving job go down to one copy

Date: 2027-01-06. Status: fixed.

A developer found it, by reading the code. A serving job that ran on one or two workers of a larger cluster had three copies. If the cluster shrank to two workers, the leader changed, and one more worker went, the job acknowledged updates that were on one disk.

**Cause.** Only the leader's memory knew that the job had had three copies, once no file of its checkpoint had.

**Fix.** The write that first records three copies also adds the empty entry `all-copies-ID`, which goes when the job does. `CopiesTest.servingJobThatHadThreeCopiesIsNotSavedOnOneDiskByAnyLeader` shows it.

**Cost.** Such a job now waits for a second worker under every leader. No existing record changed, so the format keeps its number. A job without the entry gets it with its next checkpoint, if the last one had three copies.

**Earlier data.** A `checkpoint` event with `survives_lost_disks=0` shows where this happened. Copies were added as soon as workers returned.

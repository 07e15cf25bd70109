# A large cluster refused a graph that `plan` accepted

Date: 2027-01-06. Status: fixed.

Found by the independent review of 13fc7636, in the case `large-cluster-refuses-what-plan-accepts`: an even graph that took 88% of the room
ran on 8 workers, and was refused on 300.

**Cause.** Ranges were cut by a sample of about 100,000 vertices whatever the number of workers, so the largest share was 20% above the
mean.

**Fix.** When memory is short, the sample has 2,048 to 4,096 vertices for each worker, up to 3 million in all. A worker whose threads kept a
sparser sample reads its stored rows again. If no cut leaves every worker ample room, the last one evens out the vertices alone, with the
least tolerance.

**Test.** `GraphTableTest.anEvenGraphFitsManyWorkersThatHaveLittleRoomToSpare`.

**Cost.** Only when memory is short: a larger report, about 100 MB more in the driver at 600 workers by estimate, and possibly one more pass
over the stored rows. Not measured.

**Earlier results affected.** None: the job failed, and wrote nothing.

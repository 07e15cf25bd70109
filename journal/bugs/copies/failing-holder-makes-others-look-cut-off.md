# A failing holder made the other workers look cut off

Date: 2027-01-06. Status: fixed.

Seed 17007500575 of the simulator found it on 705956eb. On three workers, a table was published with one copy, on a disk that had just died, although another worker had a good disk and good paths.

**Cause.** A worker that reaches none of a file's holders [is not waited for](one-copy-on-four-workers.md). The leader took a worker for one if it failed to read a file that another target of the same top-up had read.
But the holder is a target too, and reads its own disk first. If its disk or its process failed right after that, every other target failed, and each lowered the number of copies that were needed.
That also held for the files of other jobs, for up to ten minutes. Checkpoints and acknowledged updates go the same way as tables.

**Fix.** A worker is cut off only if it fails in two attempts running, and another target has read the file in the second. So the file could be read after the worker's first failure.
A holder that has failed cannot read the file in the second attempt either, and the job then writes it again.

**Test.** `CopiesTest.workerIsNotTakenForCutOffWhenTheHolderFailsAfterMakingItsOwnCopy`.

**Cost.** A job that needs a copy from a worker that is really cut off waits for one more attempt before it goes on without it: a second, and the time that the worker takes to give up its read.
A tester found that this is one more for each file that is being copied, at about 20 s each: two small jobs took 185 s, against 25 s before.

# A move waited 30 s for a store that it did not need

Date: 2027-01-09. Status: fixed.

An independent check of 356f5e24 found it. With a `--store` that did not answer, a move held the rounds for 30.8 s in place of 1.2 s.

**Cause.** Every epoch listed the store, to learn which results were still to be uploaded.

**Fix.** After the first load, an epoch lists the store only if it lacks a result. Otherwise each worker uploads, in the background, what it has neither written there nor read from there. The case's move now takes 0.5 s.

**Test.** `StoredLoadTest.moveDoesNotWaitForAStoreThatHangs`. It was seen to fail without the fix.

**Cost.** Partitions that move from worker to worker are uploaded once more. A recovery that does lack a result still gives a silent store 30 s before it reads the input again.

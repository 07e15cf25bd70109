# A serving job failed although its store had everything

Date: 2027-01-09. Status: fixed.

An independent check of 356f5e24 found it. Three workers returned with their names and empty disks. The job failed, and answered nothing until it was resumed.

**Cause.** A restore that found every copy missing failed a serving job at once, unless repair had already copied the files back.

**Fix.** The job [reads the store's copy](../../decisions/reading-the-store-first.md) and turns to it. It waits while the store cannot be read, and fails only if that copy is bad or lacks something that a client was told.

**Test.** `StoreFallbackTest.servingJobWaitsForASlowStoreWhenItsWorkersReturnEmpty`. It was seen to fail without the fix.

**Cost.** The state is read from the store twice before the job answers.

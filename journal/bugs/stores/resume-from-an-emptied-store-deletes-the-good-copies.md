# Going back to a bad copy in the store deleted the good ones

Date: 2027-01-09. Status: fixed.

An independent check of 356f5e24 found it. The workers were away with sound disks, and the store had lost its files. `resume --from-store` failed, and the workers deleted all of the job's state when they returned.

**Cause.** The store's manifest was recorded before any of its files had been read. A batch job did the same by itself, and lost its rounds.

**Fix.** `StoreCheck` [reads the copy first](../../decisions/reading-the-store-first.md). The command is refused if that fails, and a batch job goes on waiting for its holders.

**Test.** `StoreFallbackTest.operatorWhoChoosesABadCopyCostsTheDisksNothing` and `batchJobWithABadCopyWaitsForItsHolders`. Both were seen to fail with the check taken out.

**Cost.** A recovery from the store reads the lost part of the checkpoint twice. `resume --from-store` waits for a live worker.

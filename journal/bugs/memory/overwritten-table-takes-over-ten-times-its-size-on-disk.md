# A table whose values change in every round takes over ten times its size on disk

Date: 2027-01-10. Status: open, and halved.

**Found by** an independent check of tables that spill, on 0.4.0. 9M numbers, of which nine tenths changed in each round, took 26.1 times their size on three workers, where the manual allows ten.

**Cause.** The newest run is also the list of the round's changes, so no merge could take it. A checkpoint then saved up to three runs and a merge, three times each.

**Fix.** In part. When a merge of all is due and the round's writes pay for it, it is made within the commit, and marks the records that did not change. A checkpoint then has each entry once. The case takes 12.6 times, in one run.

What is left, by counting: two checkpoints of three copies and 19 bytes an entry are 7.1 times. The worker's own run, the one that a checkpoint still reads, and the round's sorted writes come on top. A round that changes under half leaves dead records too. Ten times would take smaller records or fewer copies.

**Test.** `SpillTest.valuesThatChangeInEveryRoundAreSavedOnce` for the part that is fixed. The case of this name is expected to fail.

**Cost.** A bit in a saved record, which format 11 never set. **Affected:** no result.

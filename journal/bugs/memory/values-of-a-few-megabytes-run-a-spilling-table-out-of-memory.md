# Values of a few megabytes ran a spilling table out of memory

Date: 2027-01-10. Status: fixed.

**Found by** an independent check of tables that spill, on 0.4.0. 1 GiB in values of 4 MiB failed under `--memory 400m`, and the same in values of 64 KiB did not.

**Cause.** A merge opened up to 64 runs of each level, and a cursor holds a whole block, which has at least one record. By reading, all the spilled writes of one key also shared a block, and were gathered before they were merged.

**Fix.** The fan-in follows from the runs' largest block, for pending writes and for committed runs, and the last merge is made in passes. Runs of pending writes end their blocks anywhere, and a key's writes are combined as they are read.

**Test.** `SpillTest.largeValuesAreMergedAFewAtATime`, and the case of this name.

**Cost.** Large values are merged in more passes. **Affected:** no result.

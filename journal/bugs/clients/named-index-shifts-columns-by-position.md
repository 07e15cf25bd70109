# A named index shifted columns that were given by position

Date: 2027-01-09. Status: fixed.

**Found by** an independent check of 356f5e24.

**How it showed.** `load(frame, columns=[0, 1])` read the index and the first column.

**Cause.** A named index was written first.

**Fix.** With positions it is written last. The first attempt applied them to every frame of a job, and so refused a series of seeds; they apply only to `input` and `changes`.

**Test.** `test_positions_do_not_count_a_named_index`, seen to fail without the fix.

**Cost.** None.

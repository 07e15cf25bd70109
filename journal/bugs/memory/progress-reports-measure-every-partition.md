# Each report of progress measured every partition

Date: 2027-01-09. Status: fixed.

**Found by** a review of 0.2.0. With 15 tables on two workers, a checkpoint took 0.6 s for 2,048 partitions, 1.9 s for 8,192 and 10 s for 32,768.

**Cause.** Ten times a second, an executor's event loop added up the bytes of all its partitions. A job with more partitions also has more ticks, so that work was quadratic. It was the most frequent busy frame in thread dumps at 32,768.

**Fix.** `TableSizes` measures up to 4,096 partitions for each report, in turn. In one run each on a busy machine, that job took 54 s in place of 83, and its checkpoints 6 to 9 s in place of 9 to 14.

**Test.** `TableSizesTest` bounds the work. It tests the new class, so it could not be run without the fix.

**Cost.** Beyond 4,096 partitions of all tables on one worker, sizes in `status` and reservations of memory lag: by 6 s in that job. **Affected:** no result.

# `--latest-by` took quadratic time

Date: 2027-01-09. Status: fixed.

**Found** by an independent check of sizes, on one compressed file of 10M records.

**Cause.** A bucket was read whole twice for each 8 MiB of it. Reading that code showed a second bug: `Sections.read` took the array of a block on the heap for its buffer, so a later block from the disk overwrote entries that were still to be read again.

**Fix.** A large bucket is dealt once to at most 128 parts in a temporary file, and a large part again. `Sections` has a buffer of its own.

**Test.** `LatestRecordsTest.largeBucketIsReadOnlyAFewTimes` and `blockFromTheDiskIsNotReadIntoOneOnTheHeap`, seen to fail without the fix. The first counts bytes; a draft that counted blocks could not tell the two versions apart, since parts have smaller blocks.

**Cost.** Temporary space for one more copy of a bucket over 8 MiB, and two over 1 GiB.

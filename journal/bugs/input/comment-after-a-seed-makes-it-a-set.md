# A comment after a seed made it a set

Date: 2027-01-09. Status: fixed.

**Found by** a tester of 356f5e24, as `comment-after-a-seed-makes-it-a-set`. Seeds that began with `7 # trusted` failed the job.

**Cause.** Any first line of three words was taken for a set, an id and a weight.

**Fix.** With numeric ids, a first line with a comment among those three is a single seed.

**Test.** `SeedSetsTest.commentAfterTheFirstSeedDoesNotMakeItASet`. It failed without the fix.

**Cost.** None.

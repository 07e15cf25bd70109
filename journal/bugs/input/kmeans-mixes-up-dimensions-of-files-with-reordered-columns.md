# Files with their columns in another order had their dimensions mixed up

Date: 2027-01-09. Status: fixed.

**Found** by an independent check of the bundled jobs. Equal vectors got different clusters.

**Cause.** Each file's dimensions were taken by position. So was a range, so `d0..d11` was four columns where names were sorted.

**Fix.** Named dimensions get the order of the first file, or of an earlier input of the job, as `--centroids` needs. The order is recorded with each file, for recoveries. Files that share only some names are refused. A numbered range has all its numbers.

**Test.** `VectorFormatsTest.dimensionsGoByTheirNamesInEveryFile` and the two after it, seen to fail without the fix.

**Cost.** None.

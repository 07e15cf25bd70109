# An interrupted `generate --overwrite` left neither output

Date: 2027-01-06. Status: fixed.

**Found** by a tester of [the fix for failed commits](failed-commit-destroys-old-output.md), as `interrupted-generate-leaves-neither-output`.

**Cause.** `generate` swaps its files itself, since several parts may share a directory. A signal, or one failed request, ended that swap after the old files had gone.

**Fix.** The end of the process waits for a swap that has begun, and each request of the swap is repeated for about 20 s. Hadoop no longer closes its connectors when the process begins to end, which would have cut off an export's commit too.
After `kill -9` the directory has no `_SUCCESS`, and the same command makes the same data again.

**Test.** `PartFilesTest.aProcessThatEndsDuringASwapWaitsForIt` and `aSwapOutlastsAFailureOfTheStore`.

**Cost.** Ctrl-C can take as long as the swap.

**Affected.** A generated directory without `_SUCCESS` may be incomplete.

# `--overwrite` replaced scores that the job read

Date: 2027-01-09. Status: fixed.

**Found by** an independent check of 356f5e24.

**How it showed.** `inlinks --order-by-file ranks --output ranks --overwrite` exited with 0, and the ranks were gone.

**Cause.** Every `VertexValues` was allowed to be the output.

**Fix.** Only `VertexValues.declareReplaceable` is, which PageRank's `--start` uses.

**Test.** `RetriesTest.scoresThatAJobReadsAreNotOverwritten`, seen to fail without the fix.

**Cost.** A job that replaces its own earlier results must say so.

# `pagerank --start` filled the heap

Date: 2027-01-06. Status: fixed.

Found by the independent review of 13fc7636, in the case `pagerank-start-fills-heap`: the job ran out of heap at two thirds of the stated
limit.

**Cause.** The earlier ranks are read into a hash table that nothing reserved.

**Fix.** With `--start` or `--start-table`, PageRank reserves 64 bytes a vertex. `plan` counts them, edges leave room for them, and a job
that does not fit is told what it needs. Earlier ranks of far more pages than tonight's are still not counted.

**Test.** `LimitsTest.earlierRanksAreCountedAmongTheTables`.

**Cost.** A job that only just fitted may now be refused, or keep more of its edges in files.

**Earlier results affected.** None: the job failed, and wrote nothing.

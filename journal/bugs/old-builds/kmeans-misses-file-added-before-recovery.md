# A file of vectors that was added before a recovery went unnoticed

Date: 2027-01-06. Status: fixed.

A tester of the clients and connectors found it. Vectors were loaded again from the recorded list of files, which was compared with itself
(`kmeans-misses-file-added-before-recovery`). Since [an input is listed once](../../decisions/file-system-identity.md), ignoring such a file is the rule, and the case is `file-added-before-recovery-is-ignored`.

A batch job now lists its input again, and fails if a file has changed, come or gone. `VectorInputTest` shows it. It costs one listing at
each recovery. Serving jobs [followed later](serving-job-on-vectors-misses-added-file.md).

Earlier results are those of the input as it was at the start.

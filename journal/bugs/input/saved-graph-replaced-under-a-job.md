# A recovery mixed a saved graph with its replacement

Date: 2027-01-06. Status: fixed.

**Found by** the independent review of 13fc7636, as `saved-graph-replaced-under-a-job`. A saved graph was replaced by one of the same size, and after a fault the job went on with the new links and exited with 0.

**Cause.** A scan's fingerprint had the version of each file's first split. In a saved graph every frame has its own.

**Fix.** The fingerprint covers every version. The former hash is still accepted, so that a job which an earlier build loaded can go on; other inputs keep their hash.

**Test.** `ScanTest.aLaterReadRefusesAFileWhoseLaterSplitHasAnotherVersion`. **Cost:** none. **Affected:** a job whose saved graph was replaced before a recovery.

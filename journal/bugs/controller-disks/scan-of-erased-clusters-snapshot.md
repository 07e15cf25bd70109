# A scan could mix the rows of two tables after a cluster was erased

Date: 2027-01-06. Status: fixed.

**Found by** a developer, by reading the code. An erased cluster numbers its tables' versions from 1 again. A `TableSnapshot` or a Python scan from before then read whichever table had its number and columns.

**Cause.** Only lookups sent the version's fingerprint.

**Fix.** Scans, `top` and `files` send it too, and fail as for any version that is gone. Over HTTP it is an optional parameter, which the Python client gives.

**Test.** `PublishedTablesTest.versionOfAnErasedClusterIsNotTakenForOneWithItsNumber`.

**Cost.** Eight bytes a request. **Affected:** only a client that kept a snapshot while its cluster was erased and filled again.

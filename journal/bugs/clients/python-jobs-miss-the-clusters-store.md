# Jobs missed a store that the cluster was given later

Date: 2027-01-09. Status: fixed.

**Found by** an independent check of the operator's tools. After `cluster up --store S`, jobs from Python, and from directories that had been granted earlier, had no store. Their tables were lost with the workers.

**Cause.** The default came from the client's own directory, which was read once. For Python that client is the controller's.

**Fix.** A client reads its directory at each submission or restore. If that names no store it asks the leader, which follows its own directory.

**Test.** `DefaultStoreIT`, and the case of this name. Without the fixes the test fails at an earlier step, so this part of it was not seen to fail.

**Cost.** One more request for each submission to a cluster without a store.

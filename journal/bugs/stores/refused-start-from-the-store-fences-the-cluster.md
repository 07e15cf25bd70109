# A refused start from the store fenced the cluster

Date: 2027-01-10. Status: fixed.

**Found by** an independent check of 0.4.0. `cluster up NEW --from-store --workers 4444` was refused for that number, after it had fenced the running cluster for good.

**Cause.** The size was checked last.

**Fix.** It is checked and saved before the cluster is made, the store is changed or anything is fenced.

**Cost.** None.

**Tests.** The case `refused-start-from-the-store-fences-the-cluster`.

# Another store lifted the fence

Date: 2027-01-10. Status: fixed, before any release.

**Found by** [an independent check](../../measurements/check-of-the-records-in-the-store.md). A cluster was down while `--from-store` replaced it, and was then started with another `--store`. It acknowledged an update and a `cancel`, though its job shared a directory with the successor's.

**Cause.** It looked for an owner only in its present store.

**Fix.** Before it moves its records, a leader looks at the former store's owner. It goes on if that store is away, or no cluster could leave one that is gone. See `RecordsInStoreTest.replacedClusterStaysFencedWithAnotherStore`.

**What is left.** A cluster whose `store` is deleted from `cluster.properties` looks at none.

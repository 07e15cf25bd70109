# Workers deleted the checkpoint that the store's records named

Date: 2027-01-10. Status: fixed.

**Found by** an independent check of 0.4.0, as `workers-delete-the-checkpoint-that-the-stores-records-name`. A serving job was older than its cluster's store. The store stalled, the controller lost its disk, and the job failed with every worker's disk intact.

**Cause.** Workers deleted a file once the controllers had a manifest without it. Lost controllers go back to the store's records, which may be older. The same held for repaired and dropped tables.

**Fix.** A `Dataset` keeps the files that a write gives up until the store has that write, unless they can be computed again or the records name a copy in a store. A new leader deletes none until the store has its records, since it cannot know what the last one kept.
`LateStore` also gives the cluster's store to all that was saved without one, so `--from-store` brings that back too. It waits until the workers can use the store. Such a job is marked, or an import would take it for one that had confirmed nothing, and begin it again.

**Cost.** During an outage of the store workers keep more files, and a drain waits for those. A job that is given the store confirms nothing until it has been copied there. One new record, in format 12.

**Tests.** `LateStoreTest`.

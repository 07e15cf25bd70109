# A frontier's export was not saved in the store

Date: 2027-01-10. Status: fixed.

**Found by** an independent check of the operator's tools, on 0.4.0. All workers were replaced during `frontier export`. The frontier went on from the store, and the export could neither end nor be resumed.

**Cause.** The export is restored from a snapshot, which was not given the cluster's store as other restores are.

**Fix.** It is.

**Test.** The case of this name.

**Cost.** The snapshot is copied to the store while the export runs. **Affected:** no result.

# A replaced cluster took another file system for its store, and answered stale reads

Date: 2027-01-10. Status: fixed.

**Found by** the fault check's scenario `successor_of_a_cut_off_cluster`, on ab0fbc26a.

**How it showed.** An empty file system was mounted over the store on the old machines, and a new cluster was started from the real store. The old one went on answering with old values for over two minutes, where its lease is 30 s.

**Cause.** A store that has no owner was taken for one that had lost its records, and the look renewed the lease. Only a mount that is missing altogether was noticed.
Had the store been the mount point itself, the leader would also have written its records there, and could then have acknowledged updates.

**Fix.** A leader whose records' directory is gone writes them again only in the very directory that had them, by its file system and inode. Otherwise the store is away, until it is mounted or an operator makes the directory.
The exception is an upgraded cluster, whose store no command has marked, and whose first leader wrote the records under a bare mount point. They move by themselves once the store is mounted.
The first fix allowed that only for network file systems, which the case `upgrade-binds-the-store-to-a-bare-mount-point` showed to be too narrow.
A snapshot makes no directory in a store without an owner, since that would pass for the operator's.

| Other option | Why not |
|---|---|
| Only let no such look renew the lease | A file system that takes writes would still have got an owner |
| Always wait for the operator | A store that was merely emptied is promised to fill again by itself |

**Limit.** A copy of the store from before the fence, mounted in its place, cannot be told from a store that was put back. Nor can a new mount over an unmarked store on the leader's own disk be told from a late one.

**Test.** `RecordsInStoreTest.replacedClusterTakesNoOtherFileSystemForItsStore`. **Affected:** no release, since none has records in the store.

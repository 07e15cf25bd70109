# Reads outlast the store by a lease of 30 s

Date: 2027-01-10. Status: standing. It ends a limit of [the records in the store](records-in-the-store.md#the-fence).

## The problem

A cluster that `--from-store` had replaced, and that could not reach the store, answered reads as in any outage, and those were stale. So did controllers that were only cut off when others were started in their place.
The simulator's clients stopped reading such a cluster, so no seed showed it.

The old cluster needs only its own machines to answer, and the new one needs only the store. No message need pass between them. So either the old one stops by its own clock, and the new one waits for that, or a read can be stale.

## Options

They were weighed by argument, and only the chosen one was built.

| Option | Why not, or why |
|---|---|
| Keep the limit | A wrong answer is worse than a wait |
| The new cluster fences the old controllers over the network | A dead machine and one that is cut off are equally silent, and dead ones are why `--from-store` is used |
| It waits for an operator's word that the old one has stopped | That word would be given every time, and controllers on empty disks would no longer recover by themselves |
| **A lease** (`ReadLease`) | Chosen. Each sight of the store that shows this cluster as the owner allows 30 s of reads. Whoever takes the records over waits 32 s |
| A lease of ten minutes, less the time since the old cluster's last write | Better for outages. But that needs the store's clock, and renewal by writing, which a full store refuses |
| The new cluster answers reads at once, and only its changes wait | The wait would have to outlast its leaders as a record of its own, and would save half a minute of reads after a disaster |

A leader that is elected during an outage needs a lease too. A date in the records would make safety depend on clocks that agree, so standbys list the owners themselves, every 5 s.
A controller that starts during an outage has no lease, since it may have been down for a month.

## What it costs

- An outage in which the cluster's own store does not answer stops reads after 25 to 30 s. In 0.3.0 they went on. `tessera accept-records` brings them back. A store that is only full or read-only still renews the lease, and a job's own `--store` has no part in it.
- Starting from the store takes 30 s longer.
- One listing every 5 s for each controller.

The length is a guess at the lesser of the first two harms. It is one constant, but both clusters must agree on it, so a later release may only wait longer than an earlier one read.

## What the simulator found

`LostClusterRun` now takes the store's mount from half of the clusters that it replaces, and their clients go on reading. A planted bug, a successor that does not wait, shows that it notices.
One of the first 200 seeds failed for an older reason. A leader lost its mount between seeing the store and recording its file systems, recorded the bare mount point as the store, and went on there.
It now looks for its own name as the owner after it has looked at the mounts (`RecordsInStoreTest.mountThatGoesAsALeaderBeginsIsNotRecordedAsAbsent`).

## Controllers without records, and a store without a mark

If `init` could not see the store, an erased cluster without its mount answered as a new one. The two have the same settings, the same empty disks and the same empty path, so one of them must wait.
Now the new one does, until someone makes `records` in the store, unless the store is on a network file system and so is no bare mount point. `init` makes a missing store itself if the directory above it has other entries.
Having the first leader write the mark into `cluster.properties` was rejected, since that file is often read-only, and is lost with the machine.

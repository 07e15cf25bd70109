# A file system has a recorded identity, and an input is listed once

Date: 2027-01-08. Status: standing. It replaces the polls of [the bugs about mounts](../bugs/mounts/README.md).

## The problem

A plain path has no identity, so "not mounted" and "deleted" look alike. Thirty fixes had built a guess: the leader asked five workers whether they found files, wrote probe
directories, took a directory with over 100 entries for no mount point, and waited in five separate loops. Two cases still broke it. With 101 leftovers under a bare mount point a job
left a day out and exited with 0. A restore on a cluster whose only machine lacked the mount saved under the mount point.

Each epoch also expanded its globs again, two or three times, so a file that came later failed the recovery.

## What identifies a file system

| Option | Why not, or why |
|---|---|
| Declared roots, each with a marker (`cluster volume add`), as Kafka's log directories have | Exact, but every script needs a new step, a read-only input can have no marker, and a nested mount that nobody declares stays unprotected |
| A marker with a random id in `--checkpoints` and beside an output | A cancelled job must leave nothing there, and `rm -r` takes the marker with the files, so deletion looks like an outage again. The job's own directories already have unique names, and finding one is proof enough |
| The source in the mount table, such as `nfs4 a:/export` | Machines spell one server in several ways, and the server itself sees `xfs /dev/sdb`. Either would stop jobs that work today |
| The inode number | Equal on a server and its NFS, Lustre or CephFS clients, but not under most FUSE drivers |
| **The mount table and the inode together** (`Volume`) | Chosen. Two views agree if their inodes are equal, or if both are network file systems and the directory lies no deeper below the mount point |

**Who is believed.** The first plan was to believe the submitting machine. That fails in both directions. A laptop has its own `/home/alice`, which is not the cluster's, so a machine's own
disk may bind only processes with the same host name. And the Python client submits through a controller, which may be the very leader that lacks the mount; the old polls caught that. So there are three sources:

1. The client records the directories at, above and within every option that could be a path. Admission waits until the leader has them, in the one loop that is left there.
2. Before a listing is recorded, each worker compares the directories at which it entered a file system or followed a link, and adds its own mount points below them. If a worker has a mount that the leader
   may lack, one such worker lists the input too, and a different result stops the job. It is no vote, and where all machines mount alike it is one step that reads no directory.
   The first version counted only network file systems, or disks of the same host name, and had no second listing. An independent check broke it with containers, which share a disk under their own host names: a day was left out, with exit status 0.
   It also stopped jobs whose leader was the server of the others' FUSE mounts. Identities now say when to doubt, and the listing decides.
   That at first brought back `lost-and-found-hides-missing-mount`, which CI did not run: the worker's listing stopped at an unreadable `lost+found`, with just the files that the leader had. A listing that was cut short now differs.
3. A file system that a machine's own `/etc/fstab` names, and has not mounted, is missing. That is the only fact there is when every machine lacks it.
   Two narrower rules failed first. Ignoring disks left a day out with exit status 0. Counting them only within an input let an output land under the mount point.
   The price of the plain rule is that a stale line stops jobs that use its mount point as a directory, until it is removed. The message says so.

**When the client is not believed.** The first version held two kinds of client for 150 s and refused them. One has the leader's own disk through a driver with other inode numbers. The client now also sends each path's ctime, and an equal one
shows that both see the same files. An mtime would not do, since `rsync -a` gives it to the old copy under a mount point. The other is a container with the leader's host name. It counts as another machine if its root differs, or if it lacks an input that the leader has.

The driver reads its mount table before and after it lists, since a mount that arrives in between would pass every comparison.

**Two strengths.** Before listing or creating, it is enough that nothing contradicts the record. Before believing an absence there must be proof: the deepest recorded directory that still exists is on the same mount, and is not an empty
directory in place of the recorded one. A first version took every new inode for an outage. That would have blocked a user who had removed and remade a directory, for good.

**Restores** are the one place where data can be lost, since the backup may be deleted afterwards. On a network file system nothing more is needed. On a machine's own disk, every worker must find the directory that the command made
(`PathCheck`), and one that has not stays counted while it is away. If the cluster is one machine without the mount, nothing differs from a cluster that is meant to use its disk, except that `--checkpoints` does not exist yet. So there
the command makes it only in a directory that holds the backup or a path of the old job. That can cost a script a `mkdir`, and the changelog says so. Refusing only empty parents would have been the guess about leftovers again.

## The listing

| Where it is kept | |
|---|---|
| In the load's record | One record of any size, and an interrupted first load would list again |
| In a dataset on the workers | The driver cannot read those, and a job would need three copies before it could start |
| **Compressed pages in the metadata store** | Chosen. 20,000 entries a page. A million files take 51 pages: 22 MB on a local disk, and 34 MB on S3, whose tags do not compress. It is refused beyond 64 MiB. Counting words in a million local files took 84 s, against 89 s before, in single runs |

The tables are not told: in the driver they get a `FileStore` that answers from the record (`ListedFiles`), so their splits are the same in every epoch, and a recovery asks the store for nothing but HDFS's block locations.
A worker that misses a file cannot know whether it is gone. Only then does the next driver list again, to compare. A first version forgot that doubt after one epoch; with every mount away, the job then ended on a worker's "no such file", as bad input.

## One file under two schemes

Each connector gives a key that is equal for all its names of a file, and viewfs asks the store behind it. No key spans connectors: WebHDFS has HDFS's file id only at one request a file, and old gateways lack it. So files in *different* stores
also count as one if name, length, modification time and the first and last 64 KiB agree. Each mounted device is a store, since the same check counted a directory twice through a FUSE mount of it. That refuses an exact copy made with `distcp -p` too, which would count the same data twice as well. Within one store the rule would be wrong, since Spark writes such twins into its partitions.

An HttpFS gateway without `GET_BLOCK_LOCATIONS` cannot show that a file is closed, so its files are refused. Trusting a `_SUCCESS` beside them was considered, but a later writer makes that stale.

## What is left

- **No fix exists** if no machine has the mount, the client included, and no `/etc/fstab` names it. Nor for a restore on such a machine if `--checkpoints` was left under the mount point earlier.
- A client that sees none of the files, with a leader that lacks the whole input, gets "no such file" and exit status 2, where the polls made it wait.
- A driver that rounds times to seconds hides that two names are one file.
- A local file cannot show that its writer has closed it. Only a change of size or time is noticed.
- Admission still expands each glob once, to refuse a mistake before the job is recorded.
- Real NFS, Lustre and autofs were not available. The rules for them are tested with made-up mount tables and in the simulator; real processes ran in mount namespaces on one machine.

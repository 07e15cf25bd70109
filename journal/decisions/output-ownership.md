# Ownership of an output, held in the store

Date: 2027-01-05. Status: standing. [overwrite](overwrite.md) adds what `--overwrite` may remove.

**The problem.** The leader refused a second job by comparing the text of `--output`. With `real/out` and `link/out`, or with two
clusters, both jobs ran, and in 5 of 80 tries both succeeded over a mixed, old or foreign output. Each removed the other's
staging directory, and a move whose source is gone counts as done if the target exists. `_SUCCESS` was empty, so nobody could tell
whose it was: `resume` refused its own, and accepted a later job's.

**What the stores offer.** Only S3's newer versions have a conditional write, none of the three has a lock that ends with its holder,
and S3 has no rename. All three list what was made before the listing began.

| Option | Why not |
|---|---|
| Resolve each name to a canonical one | Misses bind mounts, two names of an S3 endpoint, and other clusters |
| A lock file, made exclusively | A killed throw-away cluster leaves it for good. Breaking it safely needs fencing anyway |
| The newest claim removes the others at submit | A job started twice by mistake kills the first. A deposed leader that wakes during an admission kills a live job |
| No order: whoever publishes removes all other claims | Two can remove each other after one has discarded the old output, and then both fail with nothing left |
| **Numbered claims, revoked when a higher one publishes; a lease to refuse early** | Chosen |

**The order.** A job lists the claims, makes one with a higher number, and lists again; if another has appeared, it withdraws and tries
again after a random pause. This is the announce-then-check step of Dekker's and Lamport's mutual exclusion, and needs no
compare-and-set. A job revokes only lower claims, and only once its publication is recorded. Every attempt at admission has a directory
of its own, so a deposed leader that withdraws cannot remove the claim that its successor made for the same job.

**A claim is recorded before it is made.** A driver makes the claim before its job is recorded, so a leader that was deposed or killed in between left a staging
directory that nobody owned. The first fix (2a0c09c0) had the deposed leader release it, with two empty fenced writes and a 2 s timer. That did nothing for a killed leader, a killed driver or a cancelled submission.
Now the driver announces the directory, and the leader lists it with `StorageCleanup` before it lets the driver go on. The write that records the job takes it off that list; otherwise
this leader or the next removes it. A paused driver can make the directory after that, and no store lets us refuse it, so the removal is repeated for ten minutes. What comes later still is removed by the next job that publishes there.

**The lease** only saves work. The leader makes an empty file with a new name every 2 s; a newcomer that sees none in 10 s goes ahead.
Empty files need no DataNode, and new names need no clock. Jobs of the newcomer's own cluster are known by their claims' numbers, so
there is no wait for them. The comparison of names is gone.

**Three more holes**, found by asking what a live job sees while it is being revoked, since no store removes a directory in one step:

- It could find its bin gone, take that for "the old files have been discarded", and move its parts in beside the old `_SUCCESS`.
  It now looks for its staged marker again, which a revocation removes before the bin.
- It could stage its marker after the revoker had looked for one. The revoker now removes the owner entry first, and the job checks
  for that entry after staging the marker.
- Without `--overwrite`, it replaced a finished output whose files had the same names as its own. The listing now comes before the check
  of the bin, so that anything listed is known not to be the job's own.

**Evidence.** `RivalJobsIT` interleaves three jobs' calls to the store at random, with every lease expired. It passed 1,500 seeds on a
local disk, and fails within its usual 200 if a job revokes higher claims too, or does not read its marker back. `SharedClusterIT` has the
symbolic link and the second cluster, and failed before this change.

# A copied cluster is a fork

Date: 2027-01-09. Status: standing.

## The problem

A copy of a cluster's directories has the same jobs and the same shared storage as its original. Each [deleted the other's checkpoints](../bugs/copies/copy-for-trying-the-upgrade-destroys-the-original.md), and both gave the same names to new files.
While the original is stopped, nothing tells a copy from a move.

## Options

| Option | Verdict |
|---|---|
| An owner's mark in the store | The copy has all that the owner would show. If it starts first, it takes the mark and the original loses its files |
| Refuse every copy until an operator confirms a move | Stops each move and each return from a backup, and a wrong answer still destroys data |
| Let the copy's terms jump, so that each deletes only its own range of stamps | Needs no new name. But after a few dozen copies stamps pass 2^53, and an original must still not remove the directory |
| Copy every job's directory before the copy starts | One machine would copy it all, and nothing could run while a store is away |
| Put the writer's fork into each shared file's name | Chosen. It is the only one that was built |

## The rule

A leader none of whose voting disks is among the recorded ones begins a fork, with a random id, in its first write. A fork deletes only files with its id, and removes a directory only if no other fork has a checkpoint there.
It reads the files that it inherited, but builds on none: a job saves all again as soon as it has been restored, and copies in a store are made again from the workers. Release 0.2.0 does not take the new names for checkpoints.

It never withdraws a claim on an output that it inherited. With an outside ZooKeeper, the servers' addresses stand in for the disks, and every upgrade begins a fork, since earlier releases recorded none.

Earlier releases recorded no disks. Their state counts as copied if its stamp or its log was last changed after ZooKeeper's last transaction. The stamp alone was tried first, and an independent check beat that with two passes of rsync. Taking every upgrade for a fork would be simpler, but would leave every cluster's files behind once.
A `chown -R` of a stopped cluster looks like a copy too, which costs only room. It changes only the times of change, just as writing a backup over the files does, and that must count as a copy.

## What is left

- A clone of a whole block device that keeps the controllers' addresses is not noticed, since it differs in nothing that Tessera records.
- Nor is a copy of an outside ZooKeeper at the same addresses.
- Until the copy has saved its state again, the original may delete what it needs. The copy then fails, and the original loses nothing.
- A job that had no checkpoint when it was copied loses its directory if the copy cancels it. A batch job that runs in both has one claim on its output, so one of the two may fail.

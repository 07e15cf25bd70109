# One store for saved files

Date: 2027-01-05. Status: standing.
`Rereplication` and `ResavePolicy` are no longer in the code.

## The problem

Checkpoints, published tables and backups are the same thing on disk: immutable files, each on a few workers, named by a manifest.
The leader nevertheless had two rules for deleting them (`CheckpointState`, `TableVersion`), two horizons, two kinds of pin, and two schedulers of
copies with the same constants (`Rereplication`, `CopyScheduler`), each with its own memory of bad machines. A job also had a second way to get lost copies back: it saved its
restored checkpoint again, at a time that `ResavePolicy` chose.

The copies had drifted apart. A restore asked for as many copies as the leader knew workers, so a leader that had just started, and had heard from one worker of five,
reported a table or a job as restored with one copy. `RestoreCopiesTest` shows that.

## What we chose

- **`Dataset`** is the one rule of retention. It keeps the files of the recorded manifest, of those being recorded and of pinned ones, the copies being made, and all files from
  the stamp of a write under way. A restore in an epoch and a backup are both pins. A dataset is listed from the moment when it gets its id, so the horizon needs no write to the metadata store.
- **`CopyScheduler`** makes every copy. An attempt is all or nothing, under a new name. Restores used to replace a single failed target and keep the name.
  That saved a little copying after a fault, but it was a second protocol, and the Spin model covers only the first.
- **The store keeps no suspicion of machines.** It reports a failed write to the health ledger, and asks that whom to avoid. Each file remembers only which targets failed to copy it.
- **A restore makes fewer than three copies only if no worker has joined or left for 10 s.** A new leader cannot tell a small cluster from one whose workers have not found it yet.
  The price is a wait of up to 10 s on a cluster of one or two workers that has just started.
- **A restored checkpoint is not saved again.** Once the restore is done, the files that lost a copy or a stripe are repaired at once. After one death that is the files of one group of
  about six workers, where saving again wrote those of all. Striped files go to the least busy workers, so that no worker gets several. A checkpoint that is taken anyway still rewrites inherited files.
- **The checkpoint after the last round is skipped** if the job has an output, has said how many rounds it expects, has an earlier checkpoint, and has worked since that one for less than
  ten times as long as it took. So a death during the output costs at most ten checkpoints' time more than before, and every other run saves one. This was [given up later](load-as-tasks.md#the-output).

## Options that we did not take

- *Skip the last checkpoint always.* With `--checkpoint-every 30` and 30 rounds, a death during the output would repeat the whole job.
- *Wait for the program's next step, to see whether it is the output.* That needs no hint from the program, but delays every checkpoint, and a pass is not always the last step.

## A long history

A checkpoint's manifest held all that the program had observed. With a 4 MB aggregate and a checkpoint every round, round n wrote 4n MB through the one ordered queue of the metadata store,
and a serving job's updates waited behind it for 6 to 36 s. Now history beyond 512 KiB goes into pages that are written once, one at a time, while the workers save (`SavedHistory`).
Another job's write waits for one page at most. Shorter histories are stored as before.

On three workers and three controllers of one machine, beside 40 rounds of such a job, the slowest save of a `counters` job took 3.9 s before and 0.09 s after (one run each).

Reordering writes inside the metadata store would have helped the neighbour too, but the leader relies on their order in many places. Saving the history in a worker's file would keep it
out of the metadata store altogether, but the leader needs it to decide whether a failed job's staged output must stay.

## One client for reading

Restores and repairs had one client, which resent lost requests and reported silent paths to `PathRepair`. Lookups in published tables had another, which reset a silent connection itself.
`RequestClient` now serves both, in the first way.

## The fixed cost of a light checkpoint, which is not solved

With 500M links on 64 to 1,000 one-core VMs, a checkpoint takes about one round: 0.1 to 0.4 s. From barrier to record it needs:

| Step | Count | Measured alone, on a busy 32-core machine |
|---|---|---|
| Messages in sequence | Down and up the tree, and one append with its answer: 8 on 100 workers, 10 on 600. Then one write to the metadata store | |
| Files that a worker creates | 3, or 6 if striped, at the same time | |
| Syncs in sequence | 2: the file and then its directory | 1.9 ms for three files of 250 kB; 3.7 ms for a striped file of 1.5 MB |
| The leader decodes 600 reports, and builds and encodes the manifest | 2,400 chains | 180 ms in a new JVM, 70 ms the second time, then 20 to 40 ms |

Syncing the directory in parallel with the file was slower (2.3 and 4.8 ms), and leaving that sync out saved 0.2 to 0.4 ms. Writing `hashCode` by hand for file names changed nothing measurable.
None of these was kept. Six local workers took 262, 128, 74, 49 and 59 ms for their first five checkpoints and about 45 ms for later ones. So we think that the cost is
code that is not yet compiled, on cores that the next round keeps busy, rather than messages or syncs. That has not been confirmed on VMs.

## What failed

The first version copied a running job's files only to that job's workers, as had been done for serving jobs. A batch job that was down to two workers then had
a drained worker's files moved from three disks to two, although a third worker was alive. Other workers now take copies when the job has fewer than three.

Seed 6000000044 broke `SavedMeansDurable` too. A job had saved on one worker, and others then joined. Repair recorded some of its files on more disks while one file
still had its single copy, and the checker held that file against the repair. Saving again at once used to hide this. The checker now applies its least number of copies to the files that a repair makes.

# Where a checkpoint cuts the job

Date: 2027-01-04. Status: standing.

**The problem.** A checkpoint has to be a state that the job really was in, and it must be written
while later rounds run. Updates are always in flight somewhere, so each one has to fall on exactly one
side of the cut.

**Options.** These were weighed on paper, from the experience of other systems; only the last was built.

| Option | Why not, or why |
|---|---|
| Markers and logged channels (Chandy-Lamport) | Channel state has to be saved and replayed. That is where Flink lost data, and Piccolo never finished restoring it. A marker for every pair is a million messages on 1,000 machines |
| Stop at a barrier and write | Simple, but every checkpoint adds its whole duration to the job |
| **Pin the version that a barrier froze** | Nothing of round k is in flight at barrier k, and nothing of round k+1 touches version k. There is no channel state at all |

**What was built.** `Save` goes down the same ordered streams as the rounds' orders, and a worker runs
both on one queue, so its snapshot falls between two steps with no further agreement. Batches from
workers that have already heard the next command wait in the input channel, bounded by their credit.

Three things turned out simpler than the starting design expected.

- *A remote read never has to wait for its owner.* A worker freezes its new version as soon as it has
  every sender's count, and the controller orders round k+1 only when all have reported. So any question
  of round k+1 finds version k, and none of round k can arrive after the freeze: the asker's count would
  not have been sent.
- *The last saved version need not stay pinned.* A recovery drops every changing table, on survivors too,
  and restores from the checkpoint files, which for a survivor are in its own page cache. That removed the rollback
  code, a version of memory, and a path that would have run only after faults. It also checks the local
  copies' checksums at each recovery. The cost is that a survivor with a very large changing table
  rereads it; see `docs/frontier.md` for what that comes to.
- *Outside reads need no saved version either.* A read is a request like any other: it runs in a round,
  and its reply is held until a checkpoint of that round is recorded. The fenced write is the proof that
  the leader still led. A read therefore costs as much as an update, which we accept.

**Every epoch starts new chains.** An incremental checkpoint refers to older checkpoint files, whose holders may
have gone. Copying those checkpoint files again would be a second protocol with its own failures. Instead the first
checkpoint of an epoch is whole, and is taken at once, by the workers that are there now. That is also how
copies are made again after a lost disk. For tables of objects this proved wrong: a frontier of 100M URLs saved
17 GB before it answered anyone. Those now keep their chains; see [frontier-load](../measurements/frontier-load.md).

**The race that other systems lost.** A checkpoint that completes while a recovery is choosing its
starting point can erase the one being restored. Here a report from an ended epoch cannot be delivered,
and no epoch begins while a manifest is being written. Workers remove a checkpoint file only on a rule that is safe
however late it is applied: "of checkpoints before S, keep only these".

**An interval that starved a job.** By default a job saves after 25 times as long as its last checkpoint took, so that saving
costs 4%, and that time began again with each recovery. The independent check on 37 VMs showed what follows. Checkpoints took about
1.1 s, faults came every 20 s, and a ledger went back to round 1 fifteen times in 300 s. Its answer was right, but only the end of
the faults let it finish. The earlier run had not shown this, because on its VMs a checkpoint took about half a second or less.

- Carry the lost time over, so that a checkpoint is due at once after a recovery: that gains one round for every two faults.
- Estimate the time between faults, as Young's formula wants: a new leader would need that in the metadata store.
- Chosen: after a recovery the factor starts at 2 and doubles with each checkpoint, up to 25. It needs no memory of earlier
  epochs. One fault costs three more checkpoints at most, and a job with `--checkpoint-every` is not affected.

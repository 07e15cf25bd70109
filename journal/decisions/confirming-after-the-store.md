# Confirming after the store

Date: 2027-01-09. Status: standing. A confirmation now also waits for [its record](records-in-the-store.md).

**The problem.** `--store` was to survive any number of lost workers, but its copy lagged behind what was confirmed. An independent check lost 10 of 11 acknowledged updates.

**The rule.** With a store, an update, a table or a graph is confirmed only once the store has it. Rounds, checkpoints, reads, drains and backups do not wait for it.

The options were weighed by argument, and only the chosen ones were built.

| For updates | Why not, or why |
|---|---|
| Copy a checkpoint before it is recorded | The store would never lag. But reads and moves go through checkpoints, so one update would stop them for a whole outage |
| **Record it, and hold the replies** (`HeldReplies`) | Chosen. The store may then be behind the workers, but only by what no client has heard of, so the job can go back to it by itself |
| Let reads pass, and nothing more | A read could show an update that going back then undoes. So the copy's record says whether it is `complete`, and that is cleared before such a read is answered |
| Hold every update of an outage | Clients repeat theirs, and the replies would fill the leader. After 2 s new updates are turned away unhandled |

**A wrong guess:** that any delay of 2 s is the store's. When all workers were lost under load, the reads that were held then passed, and the job needed an operator. The case `notice-to-all-workers-leaves-the-store-behind` showed that.
A read now passes only during its epoch, and only if the store has failed, or has been silent for longer than a dead worker goes unnoticed (`ConfirmationTest.jobThatIsReadAndUpdatedWithoutPauseGoesOnByItself`).

A task waits for the next heartbeat, and so does its report. For these copies the leader asks for a heartbeat, and the worker sends one when it is done.

| For tables and graphs | Why not, or why |
|---|---|
| Publish, and delay the job's end | Readers would see a version that can be lost, and a graph's earlier version would be gone |
| **Copy while it is staged** | Chosen. A fault before the commit leaves the old version, as before |
| The same, after the job has let its workers go | It needs one more state of a job. Instead a drain during an outage ends the epoch, and the job repeats its last rounds |

**The cost.** An update takes one write to the store and one more to the metadata, and the store gets a file for every checkpoint that changes something. While the store is away, no update is acknowledged and nothing is published.
Only a served table's reads are known to be reads, so a frontier answers nothing once one of its updates is waiting.

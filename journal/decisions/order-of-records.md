# One order among the states of the records

Date: 2027-01-10. Status: standing. It changes parts of [the records in the store](records-in-the-store.md).

## The problem

Six cases on real processes lost confirmed data after an ordinary step of an operator: going back a release, restoring a backup, changing the store. They had three causes.

- "Not among my ancestors" was taken for "later than mine".
- An import began a new lineage, which every worker's mark seemed to precede. So the one witness that could object did not.
- Two seconds of silence were taken for an answer.

## The rule

`RecordState.orderTo` gives same, earlier, later, diverged or unknown, from two lineages. `RecordStateTest` compares it with a model that remembers every write.
`Comparison` imports the store's records only if they include all that is known to have been confirmed. Three parties know something of that:

| Who | Knows that the store's records must include |
|---|---|
| Controllers that never kept their records in this store | Their own version |
| Controllers that did | The version at which a leader last recorded that place. Whatever it confirmed after that, the store had first |
| A worker | The last version that a leader told it was in the store, or the last at all if there was none |

The second row is why lost or rolled-back controllers need no operator, though their last writes may be in no other history.

## Options

They were weighed by argument, and only the chosen ones were built.

| Question | Option | Why not, or why |
|---|---|---|
| What a worker's mark carries | The place of the records | Tells a former store, but not one that was put back |
| | **The last confirmed version** | Chosen. One comparison covers a former store, a put-back one and another history |
| Files that an import does not know | Move them aside on each worker | Nothing could read them without their records, and nothing would free them |
| | **No import against a worker that knows better, and a later one halts the leader** | Chosen. Such a worker follows nobody, so it keeps everything in place. What the others delete was never confirmed, as far as they had heard a heartbeat earlier |
| Leaving a store that is away | Go on while the lease lasts | A fence from the last 30 s would be outwaited |
| | **`accept-records`** | Chosen |
| Marking a store as left | After the next store has a snapshot | A start from the former one could slip in between, while the cluster confirms in the next |
| | **Before the next place is recorded, once the next store has taken a write** | Chosen. The cluster marks and then looks; an heir fences and then looks. If the move then fails, going back needs `accept-records` |
| Terms that the store has missed | Skip thousands | Stamps would soon pass 2^53 |
| | **Go beyond every worker that is heard** | Chosen |

## What it costs

Heartbeats, directives and marks gain three numbers. A leader lists the store's records and owners a few more times when it begins, and reads the records if it lacks them. Updates make no further request. None of this was timed.

## What stays, and why

- **An operator's word is believed.** `accept-records` on a cluster that was replaced gives stale reads, and on a lone controller gives up what was confirmed without it. The cluster sees the same in both worlds; otherwise it would not ask.
- **A copy of the store from before the fence,** mounted in its place, shows a replaced cluster just what an outage's end would.
- **A store that is put back** is noticed at the next audit. If every worker is lost before that too, nothing is left that knew better.
- **An unmarked former store,** with none of the workers, looks like the latest.
- **`cancel`, `drain` and revocations go on during an outage,** on the controllers' disks alone, as in a cluster without a store. They are how an operator ends an outage or an intrusion.
- **An exact clone** has all that its original has, so no rule can tell them apart.

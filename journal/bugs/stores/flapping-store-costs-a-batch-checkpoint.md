# A store that came and went cost a batch job its checkpoint

Date: 2027-01-09. Status: fixed.

**Found by** the fault check's scenario `store_in_files`, [once](../../checks/d27a8df6.md#runs).

**How it showed.** Every worker was erased while the store was away, and the store then came and went every second. One job of four reported `checkpoint_lost` for a `FileSystemException` in the store, and started again from its input. Its answer was right.

**Cause.** A job that had turned to its store waited for it as it would for absent workers, for 12 s. The scenario's outage lasts 16 s, so it held only if the workers were slow to start, or a restore fitted between two failures.
The first guess, that a failed read was not taken for an outage, was wrong.

**Fix.** Absent workers seldom return, but a store does. The job now waits for as long as it had run when it saved the copy, and for a minute at least. That is the rule of ski rental: waiting in vain at most doubles the cost of starting again.

| Other option | Why not |
|---|---|
| The 30 minutes of any other outage | A short job would wait far longer than it takes to start again |
| A fixed minute | A job of hours would start again for the restart of a NameNode |

`--checkpoints` keeps its documented 12 s.

**Test.** `GivenUpCheckpointTest.lastCopyInAStoreIsAwaitedForAMinuteOrAsLongAsItTookToMake`. **Affected:** no result.

# A worker left before its job had moved, and rounds were repeated

Date: 2027-01-09. Status: fixed.

An independent check of 356f5e24 noted that six notices had led to [three recoveries](../../decisions/cost-of-a-loss.md#on-16-cores), though the manual says that no round is repeated.

**Cause.** A move prepared for up to 10 s, whatever the worker's `--grace`, which the leader did not know. Meanwhile the job saved nothing beyond its usual interval, so an early kill lost all rounds since the last checkpoint.

**Fix.** Heartbeats carry the grace, and a move prepares for two fifths of it at most. While it prepares for a worker with notice, the job saves every round.

**Tests.** In `ChurnTest`, `moveEndsWithinAShortGraceThoughItsPreparationDoesNot`, and `killDuringThePreparationRepeatsAtMostOneRound`, which repeated nine rounds without the fix.
The row `term-T/4` of `bench/churn`, on eight workers and five busy cores, had three recoveries and had not ended at 3 T. It then ended in 1.58 T with none. Those are single runs, and the host's speed varied.

**Cost.** A few more checkpoints. A machine that is killed well before its grace ends can still cause a recovery, and that row does so on purpose.

# PageRank does not end under a kill every few seconds

Date: 2027-01-09. Status: open. Four faults in rules are fixed.

An independent check of 356f5e24 noted that no run under a kill every tenth of the job's length T is [on record](../../decisions/cost-of-a-loss.md) as having ended.

**The rule that was wrong.** With `--store`, a load or recovery deleted the partitions' rows, and then had rounds wait until their files were written. That took a tenth of T, and the end of an epoch threw the unfinished files away. The job kept no spare copies after its load.

**Its fix.** While losses are frequent, a job writes no such files, and keeps its rows and their spares as one without a store does. A recovery that a death cuts short now counts towards that judgement. Spares of what is already built no longer wait until the lost part has been made again.
`StoredLoadTest.jobThatKeepsLosingWorkersNoLongerWaitsForFilesForItsStore` kills a worker whenever files are being written, and requires that this happens only twice. Without the fix it happened six times for text ids. The two smaller changes have no test of their own.

**Cost.** If such a job then loses all its workers, it reads its input again.

**What remains.** The job still does not end in reasonable time. These are single runs with a store, on four cores of a busy host whose speed varied, so they do not rank the variants.

| Workers, links, time between kills | Code | Loaded at | Round reached, of 30 |
|---|---|--:|--:|
| 4, 150M, 2.9 s | Before the fix | Not by 5 T | 0 |
| 8, 240M, 5 s | With the fix | 1.0 T | 13 at 4 T |
| The same | Also: a recovery takes replacements in only once they are a third of the workers | 1.5 T | 23 at 4 T |
| The same | That, and a load does so too | 1.3 T | 7 at 7 T |
| The same | Instead: spares are renewed during each recovery | 1.5 T | 6 at 4 T |

The first two rows differ in size, and each code was run only at its own. The last three variants were not kept.

Survivors keep their tasks and drafts. But of the 5 s between two kills, a replacement's cold JVM holds all up for about 1 s while it joins, and a young one for 1.5 to 3 s while it lays a partition out. Rounds take two to four times as long beside JVMs that are starting.
Renewing spares in each recovery ended all rereading, and took the rest of the processor time. So what is left needs cheaper starts and recoveries.

With the fix, the eight workers ended with bit-identical output under a kill every T/4 (in 2.01 T), and under a notice every T/4 (2.73 T). Five of those ten notices ended in a recovery: the workers were killed after 5 s of a grace of 25, and [a move could prepare for 10 s before it saved](notice-ends-before-the-move.md).

**Three more rules were wrong.** On eight workers and five cores, with 240M links and no store, the job had reached round 3 at 4 T. Its timeline led to these. Each has a test in `ChurnTest` that failed before its fix.

| The rule | What it did | Now |
|---|---|---|
| Spares were renewed only once a recovery had ended | Most never ended, so at least 12 of 30 read input again, and replacements got partitions without warming up | Every recovery renews them |
| In a load, only the maker of a bucket of names gave a spare of it | After the maker's death the copy stayed single, and its loss had input read again | A worker that has outlived its source gives one too |
| A batch job's recovery waited up to 15 s for a replacement's executor | Some executor is always starting | Under frequent losses it does not wait |

Rows that were read but not yet built into partitions had no spare, until [they got one](../../replaced/spare-results.md). Before that, in `LoadFaultsTest.fourthDeathBeforePartitionsAreBuiltFindsCopies`, four deaths had 880, 920, 1,200 and 1,560 of 4,800 lines read again.
`NumberingTest.thirdDeathInALoadFindsCopies` could show no fix, since it has no leader to order spares. The test that replaces it allows no reading from the third to the twelfth death, for numbers and for text.

**They did not make the job end sooner, and on saturated cores may make it slower,** since copying takes processor time too. These are single runs on eight workers and five cores, with 480M links and T = 58 s. The host's load varied between 30 and 150.

| Code | Result | Recoveries after the load that read input |
|---|---|--:|
| Before | Ended at 4.8 T, bit-identical | 13 of 36 |
| These fixes, and survivors take up to 2.5 shares in place of 1.25 | Round 22 at 5 T, on the busiest host | 2 |
| That, and a spare's holder is preferred as the next owner | Ended at 7.4 T, bit-identical | None by 5.4 T |

Neither of the two further changes shortened the layout, and they were not kept. On a quiet machine with a core for each worker, 04b054cc [got further than 0.2.0, but did not end within 4 T](../../measurements/cost-of-the-fixes-since-0.2.0.md#k-means-and-pagerank-under-faults).

**What shows it.** The row `kill-T/10` of `bench/churn`. It depends on the machine, so CI does not run it.
The simulator does not show it. There eight workers with T = 35 s ended at 2.2 T under a kill every T/10, and at 2.3 T if each replacement was up to ten times as slow for 5 s. Recoveries took under 0.7 s, since no JVM is cold and workers share no cores.
Silent deaths every 3.5 s did stop that job for as long as they went on, but for another reason: noticing each takes 3 s.

**A file that cannot be split** was thought to stop a load in the same way. It is read again only if its own worker is lost: `LoadFaultsTest.fileThatCannotBeSplitIsReadOnceWhileOtherWorkersKeepDying`, which needed no fix.

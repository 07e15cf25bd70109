# Changed tests in 0.3.0

This is an independent check of the tests that earlier checks left weaker, missing or unchecked, and of some that changed after 356f5e24.
Each change was read beside its earlier form. A test was run only where its row says so. What this check itself wrote has had no second reader.

## Weaker, and now strict again

| Test | How it was weaker | Now |
|---|---|---|
| `kept_graph_in_a_store` | No `graph rollback` succeeded on real processes, and no job was shown to wait for a lost version | Only 0.2.0 can keep a version that its store lacks. The case `graph-rollback-returns-to-the-stores-copy` upgrades from it, for a lost column and a lost change. It holds |
| `expect_exit` | It allowed 0 or 3 unless the store was current. But once all workers have gone, `status` calls the store `unknown`. No scenario gave notice to all workers with a store | With a store it allows only 0. `kept_graph_in_a_store` gives notice to all, and erases them (see the runs below). Notice to all while a store is away is in no scenario |
| `OverloadTest.jobThatKeepsLeavingOutWorkersBacksOff` | It rightly times the decision, since the move may wait for a round. But the move then had 60 s | The move must follow within 4 s, which is the least back-off. It takes up to 1.5 s. It passes |
| `moves_of_the_ledger`, cut from 1,200 rounds to 300 | A job that ended early skipped its remaining faults unnoticed, and a shorter job does so more often | Further jobs run until there have been five faults for each planned one. This has not run to its end |
| `StoredFormatsTest` | Its hash seeds and its order of rows were fitted to the old bytes. That compares as much as before, but nothing read those bytes | `releasedSegmentsAreReadAsTheirRows` reads them, and depends on no order. It passes |
| `InputFuzzTest` | It skips lines that end in CR alone, and a single quoted field. That is right, since its plain parsers do not know those rules | Eight such texts must be refused, as numbers and as text ids. They are. The search still skips them |

## Weaker, since the system is

| Test | The lost ability | Test with the tag `known-bug` |
|---|---|---|
| `NumberingTest.everyDeathCostsOnlyTheDeadWorkersSplits`, and two tests in `StagesTest` | From the third death in a load on, no input was read again. `MovesTest` shows that only among the rounds. The method that `StagesTest` called is gone | `NumberingTest.thirdDeathInALoadFindsCopies` |
| `copied-csv-with-timestamps-stops-upgraded-job`, and four tests in `ServingStateTest` | A serving job of format 5 went on after a harmless copy of its input. Two of the four showed that. One was a known bug already, and `EarlierInputTest` covers the last, a file that the options name | `EarlierInputTest.copyNeedsNoConfirmationInFormat5` |

Both were run, and show their bugs.

## Missing, and now written

All of these were run, and pass.

| Subject | Test |
|---|---|
| A job on unlike workers ran out of memory for ever | `JobProcessesTest.jobThatFitsNoHeapFailsOnUnlikeWorkersToo`. With 79faccff undone it fails, by too many restarts |
| The memory for sets of seeds | `LimitsTest.setsOfSeedsReserveRoomForTheRowOfEachPage`, which fails without the reservation. It checks what is declared, and measures no heap |
| A serving job's saved input on HDFS and S3 | `WholeJobIT.aServingJobsInputComesBackFromItsCheckpointsInTheStore` |
| A saved input of twice the heap | The case `saved-input-outgrows-memory-and-lies-in-s3`, with records, one worker and a stand-in for S3 |
| A graph that a serving job builds | `ServedBuiltGraphTest` |
| The saved form of a mailbox | `MailPartitionTest.segmentOfFormat9IsRead`, with bytes that 356f5e24 wrote |

## As strict

| Test | Why |
|---|---|
| `JobProcessesTest`, `LocalFilesTest` | They still demand exactly three restarts, a failure for memory, and the one file that rounds read. Both pass |
| `verification/faults/moves`, `circle-of-loans-fails-a-lender` | Both still demand their random faults and their lack of memory |
| `ArithmeticTest` | It compares each round's `cost` with an exact sum, for the first six shapes. It passes |
| `DefaultSeparatorTest`, for `InputFuzzTest` | It draws valid files, and gives no option. It passes. Malformed ones with the default separator are only compared across splits |
| `SavedStateIT.everyReleaseInTheChangelogHasAnArchive` | It demands an archive for each heading that is a bare version, so a release's heading must stay bare |
| `worker-without-mount-fails-job-on-saved-graph` | The worker must now try to read the input. It holds |
| `CompilerDirectivesTest` | It reads the same methods from the class's file. For a pattern that takes in nested classes, the outer one must match |
| `YarnIT` | Stricter: `yarn down` must also refuse for a kept graph |
| `five.pml` | Without a constraint, the old configurations take the same steps. A quorum is now two acknowledgements or more, but they come one at a time and are reset at two. No assertion changed |
| `upgrade_with_a_controller_down`, in `voters.py` | It compiles `Edition` alone, which is the only job of that jar that it runs |
| The verdict of `drained-full-disk-is-awaited-for-an-hour` | Stricter. It holds on the same condition, and a wait for any worker now counts as the bug, not as a failed set-up |
| `odd_graphs_on_three_workers`, `kept_graph_in_a_store`, `chains_on_disks`, `chains_with_a_store`, as their authors corrected them | Their failing drafts are not in the history, so they were judged as they stand. The graph without edges is still tried, the model of labels agrees with the manual, and a chain must meet every fault |
| `MovesTest`, for `NewWorkersTest` | A small gain moves only a long job, and a large one must move before round 9. It begins with four workers, not twelve |
| Tests deleted from `ControllerDisksTest` and `ServingStateTest` | Their names were compared with the present tests, and about ten bodies were read. Most checked witnesses, or reading an input again, which are gone. No loss of strictness was found beyond those recorded here and [before](changed-tests-0.2.0.md) |

## Runs of scenarios

| Scenario | Result |
|---|---|
| `kept_graph_in_a_store` | **Failed** one claim, by a mistake in this check's first rule for `expect_exit`, which demanded 3 for a store that is `unknown`. All five workers exited with 0, which was right: the graph was whole after they were erased. Every other claim held |
| `moves_of_the_ledger` | Stopped after 13 faults, for lack of cores. No promise was broken until then |

## Still without a test

- Frames are staged at a `file:` URI, but not on HDFS or S3.
- Saving a built graph's waiting segments again right after a restore has only a unit test.
- No real store has been made slow for the rule that gives up a slow part of the output.

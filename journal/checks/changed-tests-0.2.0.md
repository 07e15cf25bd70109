# Changed fault tests in 0.2.0

A fault test may be replaced only by one as strict, unless what it checked is gone. This is an independent check of the tests and cases that were changed or deleted between 05501d78 and 6640b511.
It read the differences, and compared the names of all test methods in both commits. It ran none of these tests. Of the deleted tests in `ControllerDisksTest`, `ServingStateTest` and the small classes about witnesses, it read the names and a few bodies.

## Weaker

| Test | How | Outcome |
|---|---|---|
| `SavedStateIT.checkFrontier` | Several `GetURLs` calls are right, since one answer may stop early. But it gathered them in a set, so a URL that was handed out twice passed | Mended in 0d94dd7e6: a list again, with leases that outlast the wait. That is as strict |
| `SavedStateIT.thisVersionHasSavedState` | Deleted, as an archive is now made from a released package. No test fails if a release has none | Restored; see [a later check](changed-tests-0.3.0.md) |
| Case `copied-csv-with-timestamps-stops-upgraded-job`, and the four `ServingStateTest.copied…NeedsNoConfirmation` | After a copy of its input, a job of format 5 now stops once and needs `resume` | The promise was lowered on purpose. No answer is wrong, and `EarlierInputTest` checks the stop |
| `ControllerDisksTest`, the scenario `two_controller_disks`, and the cases below that moved to five controllers | Three controllers, one of them behind, no longer survive two lost disks | The promise was lowered on purpose, and the changelog says so. New tests require that three then stop, and give no older value |
| Case `key-check-strands-updates-since-earlier-restore`, and `CredentialsTest.credentialsOfAnotherNameThatWereCopiedInAndReplacedAreStillHeld` | Both showed known bugs, and were deleted though the behaviour remains | The journal argues that no fix can exist, for [the first](../decisions/stored-formats.md) and [the second](../bugs/credentials/revoke-misses-credentials-between-two-copies.md) |
| `JobFateTest.runOnTwoDays`, which three tests use | The client now records the mount, so these no longer show that the workers alone protect the input | `RecordedInputTest` shows it for network file systems. For containers that share a disk the protection was gone. It is back since 2e8d8db4, with the case `leader-in-container-drops-a-volume` |
| Case `worker-without-mount-fails-job-on-saved-graph` | It now also goes on after a `moved` event. The worker without the mount then reads nothing, so the case need not meet its bug | It now kills two workers after the move; see [a later check](changed-tests-0.3.0.md). `JobFateTest.workersThatLackTheMountOfABinaryInputFailNoJob` is unchanged |
| Scenario `three_voters_forget` | It now empties the third controller before it puts the other two disks back. The manual's remedy was changed, and not the system | The system is [fixed](../decisions/disks-put-back.md), and the scenario has its old step again |
| `InputFuzzTest` (no fault test) | It now always gives `--separator`, and skips text with brackets, so the default choice of a separator has only the examples in `OrdinaryTextTest` | `DefaultSeparatorTest` now draws such files |

## As strict, or stricter

| Test | Why |
|---|---|
| `ControllerDisksTest.acknowledgedUpdatesSurviveTwoControllersDisks` | `fiveControllersSurviveAnyTwoDisks` loses two of the only three disks that have the update, with the same assertions. It disturbs 5 in 10 updates, as before |
| `EmbeddedEnsembleIT.aWriteIsOnAllDisksOnlyOnceThePausedMemberHasIt` | Its successor also wipes two members, and reads the write |
| `JarsTest`, three tests of keepers | The same assertions on a bare `JarStore` |
| Cases `added-worker-is-not-awaited`, `backup-copied-over-controllers-undoes-update`, `drained-worker-is-awaited-after-two-lost-disks`, and `unlisted-witness-is-never-asked-again`, now `controllers-start-before-workers-after-two-lost-disks` | On five controllers with two away, and the same values expected. The first no longer accepts an update that waits |
| The fault checker, `ensemble/soak`, `soak/Faults` | They strike two controllers of five where they struck one of three. `three_controllers` keeps the old shape. No limit changed |
| `CopiesTest.copyThatBreaksOffIsReportedAtOnce` | A hung holder in place of a cut, with the same limits. The cut has its own test, which requires three copies |
| `CopiesTest.workerThatReachesNoOtherIsNotWaitedFor`, `workerWhoseChunksAllComeLateIsWaitedFor`, `workerThatIsKnownToBeCutOffDoesNotDelayTheNextJob` | They now require three copies |
| `CopiesTest.resumeMakesNoCheckpointDirectoryBesideWhatWasLeftUnderAMountPoint`, `servingJobThatNeverSavedIsResumedWithoutItsDirectory` | Another set-up, and the same assertions |
| `SimulationTest.resetsAtTheLeaderCostNoFileItsThirdCopy`, `slowWorkerDelaysNoSeriesOfShortJobsForLong` | Each was one seed that was expected to fail. The first is now a directed test with a planted bug, and the second a directed known bug |
| `JobFateTest.binaryInputThatHasGoneIsNoMissingMount`, `inputThatHasGoneEverywhereIsNoMissingMount`, `inputThatOnlyOneWorkerHasIsRefusedAtOnce`, `leaderThatLacksTheMountOfAFinishedJobDoesNotCallItsOutputLost` | They delete files where they used to unmount, with the same limits |
| `JobFateTest.inputThatNoMachineSeesAfterALossOfPowerIsWaitedForAWhile` | The job must outlast 10 minutes, not 50 s |
| `JobFateTest.machineThatFailsOnlyAfterMinutesIsLeftOut`, `faultThatEveryMachineHasEndsTheJobSoon`, `BackupClientTest.missingCredentialsAreNotWaitedFor`, `WatchedDiskTest` | A fault's type in place of its text, with the same limits |
| `RetriesTest`, and `JobFateTest`'s three tests of `Symptom` | The same sequences are in `fate/machines.txt` and `outages.txt`, where the twelfth error that ends a job is the job's own and not a damaged file. `PathErrorsTest` uses real paths |
| `ServingStateTest.workersThatSeeAnotherDirectoryKeepTheirVoteWhileTheyAreAway`, `restoreIsRefusedIfOnlyTheLeadersMachineHasItsFilesAndTheStoreIsEmpty` | One test with both variants, the same refusal, and mounts that are really missing |
| `ServingStateTest.restoreFromAMachineWithoutTheCheckpointsMountFailsAtOnce`, `OutputOwnershipTest.aFailedCommitIsNotCancelledWhileNoMachineHasItsMount`, `InterruptedLoadTest.loadOfTextIdsEndsThoughWorkersKeepRestarting` | Known bugs that now assert the right result. The load's input and timing are the same |
| `ServingStateTest`'s tests of an old jar that fails, cases `old-jar-*` and `upgrade-strands-serving-job` | A jar that cannot be checked must be refused, and is restored with `--unchecked`. The changelog has that step |
| `ServingStateTest`'s tests of changed input, cases `upgraded-job-reads-changed-broadcast`, `serving-job-on-vectors-misses-added-file`, `rename-changes-how-a-serving-jobs-input-is-parsed` | `EarlierInputTest` requires the refusals on real backups. `SavedInputTest` requires unchanged answers once the input is saved |
| Case `kmeans-misses-file-added-before-recovery`, now `file-added-before-recovery-is-ignored` | It requires the exact count of what was listed |
| Case `paused-workers-let-restore-pass-under-mount-point` | The leftover gets it past the new early refusal. The pause of 8 s still falls within `--timeout 40` |
| `OutputOwnershipTest.aFailedJobOfTheFirstReleaseIsResumedOnlyOverAnEarlierJobsOutput`, `OutputDirectoryTest.aCommitOfAnEarlierReleaseIsFinishedOnceItsJobIsForgotten` | The first refuses more. The second was a known bug, and now requires that no marker is written and the files stay |
| `RefusalsTest.anInputThatChangedBeforeAReloadIsRefused` | It kills each worker in turn. One run must be refused, and three must give the undisturbed output |
| `SkippedCheckpointsTest.lastRoundIsSavedOnlyIfMuchWorkIsAtRisk` | The same inputs and one more, with a kill, and no round may repeat |
| `ScanTest`, `StoredRowsTest`, `VectorInputTest`, `DictionaryLoaderTest` | `ScanStageTest`, `RowMergerTest` and `NumberingTest` have the same cases and bounds, but for the waves. The smallest heaps are larger, and evenness is checked by bucket, not by worker |
| Scenarios in `loading.py` and `copies.py` | The first leaves out only the new note about columns. The second is new, and cuts a worker from the controllers for 8 s, as after 10 s it no longer counts by the documented rule |
| Case `two-disks-lost-as-cluster-grows`, and `LoadJobs` | The second read begins after the last acknowledgement, and must cover all. `LoadJobs` only makes its input on fewer workers |
| `StoredFormatsTest` | It now decodes each release's bytes. A record outside a job's entries is guarded only if it has a file, as it was only if it was listed |
| `PlantedBugsTest`, `SavedMeansDurable`, `PublishedMeansDurable` | No bug was removed, and a serving job's checkpoints must now have the recorded number of copies. No range of seeds shrank, though new faults reshuffle what each seed does |
| `WebHdfsLeasesTest`, `HttpApiIT`, `ExitStatusIT`, `CandidacyTest`, `UpgradeTest`, `RecordedInputTest.mountThatComesDuringTheListingLeavesNothingOut` | New specified results, or set-up alone. The last moved to `RecordedListingTest`, where the mount comes at the exact moment |

## What they checked is gone

| Gone | Tests and cases |
|---|---|
| Witnesses, rosters, links and keepers | The rest of `ControllerDisksTest`, `RosterTest`, `WitnessChoiceTest`, `MachineAddressesTest`, `DataDirectoryTest`'s disk ids (see `FormerDiskTest`). Cases `drained-worker-was-the-only-link`, `drained-full-disk-becomes-a-link`, `replacement-with-old-name-is-not-awaited`, `reused-address-stands-in-for-witness` |
| Unreleased builds, older clients, and going back | Parts of `KeptRulesTest`, `ServingStateTest.jobOfTheSecondReleaseKeepsItsDigestsAndItsRules`, `test_earlier_release.py`. Cases `upgrade-keeps-input-of-third-release`, `upgrade-strands-serving-job-without-digests`, `upgrade-fails-batch-job-with-removed-and-csv`, `going-back-strands-serving-job-on-touched-input`, `new-python-client-fails-on-earlier-release` |
| `InputGaps`, the old dictionary's shards and waves, and the guess about relative paths | Three tests of `ListingTest`, `ShardTest`, `aLargeInputIsReadInWavesThatGiveTheSameIds`, most of `AttachTest` |

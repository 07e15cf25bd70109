# What became of the 136 entries of a review of 0.2.0

Date: 2027-01-09. Status: standing.

An independent review listed every bug, lead, caveat and weakened test in the records of 356f5e24. The numbers are the review's.
75 are fixed, many only in part, 26 are open, 13 did not show, and 22 were judged to be no bug. There was no time for parts of 45, 59, 96 and 132, and nothing of 117 could be run.
"By reading" means that nothing was run.

| | Entry | Verdict |
|--:|---|---|
| 1 | Two lost disks while one of three controllers is down lose updates | Open: `two-lost-disks-with-a-controller-down-lose-updates`. [Tried in code; three machines allow no fix](../decisions/one-dead-machine-of-three.md) |
| 2 | That loss goes unnoticed while the workers with the mark are away | Open for workers that the third controller never knew: `ControllerDisksTest.olderRecordsAreNotServedIfOnlyAnUnknownWorkerKnowsBetter`. Fixed for known ones: [entry](../bugs/controller-disks/two-old-disks-serve-an-old-table-as-current.md), [at the upgrade](../bugs/controller-disks/upgrade-serves-an-old-table-as-current.md) |
| 3 | The upgrade takes an empty namesake for the witness | Fixed: [entry](../bugs/controller-disks/upgrade-takes-an-empty-namesake-for-the-witness.md), `WitnessUpgradeIT` |
| 4 | What is restored has no copy in the store | Fixed: `ConfirmationTest.restoredJobAndTableOutliveEveryWorker`. Open for what 0.2.0 restored: `job-restored-before-the-upgrade-never-gets-the-store` |
| 5 | The store lags behind what is confirmed | Fixed: `ConfirmationTest.updateOutlivesEveryWorkerFromTheMomentOfItsAcknowledgement` |
| 6 | A damaged copy in the store shows as current | Fixed: `StoreTest.tableThatTheStoreHasLostIsCopiedAgain` |
| 7 | A worker with notice leaves with the only copy | Fixed: [entry](../bugs/copies/workers-with-notice-leave-at-once-with-the-only-copies.md), `NoticeTest` |
| 8 | HDFS confirms with two copies | Fixed, on a fake NameNode: `SavedCopiesTest`. Two still count while only two DataNodes answer |
| 9 | Updates on a file under repair, or past a late listing | Fixed: [entry](../bugs/copies/late-listing-hides-lost-files.md), `CopiesTest.updateIsNotAcknowledgedOnTopOfLostFilesWhoseListingIsLate`, `ConfirmationTest.withoutAStoreAnUpdateWaitsForTheRepairOfWhatItBuildsOn` |
| 10 | A cut-off worker of three stops counting | Open: `cut-off-worker-then-two-lost-disks-lose-updates`. [Tried in code](../decisions/one-dead-machine-of-three.md) |
| 11 | Damaged stripes go unnoticed | Fixed: [entry](../bugs/copies/damaged-stripes-pass-the-check-at-start.md), `StripesTest` |
| 12 | A former leader's late delete on S3 | Fixed by refusing such a store: [entry](../bugs/stores/late-delete-on-a-store-without-conditions.md), `S3FilesTest.nothingIsOverwrittenInAStoreThatIgnoresExpiryToo`. Stores that forbid listing uploads, or copy very slowly, were not tried |
| 13 | A job that a development build restored with another partitioner fails | Open: `ServingStateTest.jobThatTookUpdatesUnderTwoPartitionersGoesOn`. [The order of its updates was not saved](../decisions/stored-formats.md), so no conversion is right; it keeps its files |
| 14 | YARN ends the application and deletes its data | Fixed for failing masters and a failed `up`: [entry](../bugs/controller-disks/yarn-ends-a-cluster-that-has-saved-data.md), `YarnIT`. Expired tokens were not run. A queue's limit on lifetime [is refused](../bugs/controller-disks/yarn-ends-a-cluster-unasked.md), `LifetimeTest`. `yarn application -kill` is open: `YarnIT.recordsOutlastAKillOfTheApplication` |
| 15 | A user's later file is replaced by a commit | Fixed: [entry](../bugs/output/later-file-is-replaced-by-a-commit.md), `OutputDirectoryTest.aLaterFileIsKeptBesideAnotherClaimsUnfinishedCommit` |
| 16 | An Iceberg directory is read at a commit that its catalog never took | Open: `LakeTablesTest.aCommitThatNeverReachedTheCatalogIsNotRead`. By reading, [the proof](../decisions/pinned-tables.md#a-directory-without-its-catalog) holds: a healthy table has the same files |
| 17 | A changed bit that no checksum covers | Open: `damaged-bit-without-checksum-goes-unnoticed`. By reading, the damaged file is a valid one of another graph, so refusing it would refuse all snappy without `.crc` |
| 18 | An edit that keeps size and time | Fixed: [entry](../bugs/input/edit-that-keeps-size-and-time.md), `ScanStageTest`, `SameSizeAndTimeTest`, `EditedVectorsTest` |
| 19 | A bare mount point passes for a directory | Fixed for `generate`: [entry](../bugs/mounts/generate-writes-under-a-bare-mount-point.md), `PartFilesTest`. By reading, a mount that no machine has or names cannot be told from a directory |
| 20 | One file under two names counts twice | Fixed: `DistinctFilesTest` |
| 21 | `restore --jar` cannot check codecs | Fixed for plain codecs only: `RestoreCheckTest`. Codecs and merges that are written by hand are arbitrary code, which nothing can compare |
| 22 | A scan can return another table's rows after a restore | Not reproduced: in the simulator a Java scan carries the fingerprint and is refused, `PublishedTablesTest.lookupThatWasMeantForAnotherTableWithThatVersionNumberGetsNoRows`. Over HTTP the table's name is always checked (`HttpApiIT`), and the fingerprint if it is given |
| 23 | A delayed HTTP update counts in a later job | Fixed: [entry](../bugs/clients/delayed-http-request-reaches-a-later-job.md), `HttpApiIT.changeThatMayBeOlderThanTheJobDoesNotReachIt` |
| 24 | A forgotten completion ends a lease | Fixed: [entry](../bugs/frontier/forgotten-completion-ends-a-lease.md), `RepeatedCompletionTest.forgottenRepeatWithTheLatestDateEndsNoLease` |
| 25 | An upgraded frontier keeps a queue for each spelling of a host | Fixed: [entry](../bugs/frontier/upgrade-lets-blocked-hosts-be-crawled.md), `QueueKeysTest.upgradeKeepsBlocksDelaysAndLimits` |
| 26 | `--attach` ignores the tables that a job read | Fixed: [entry](../bugs/clients/attach-misses-changed-scores.md), `RetriesTest` |
| 27 | `--attach` succeeds for a lost version | Fixed: [entry](../bugs/clients/attach-succeeds-for-a-lost-graph.md), `RetriesTest` |
| 28 | Row numbers pass for sources or a dimension | Fixed where the lines can tell: [entry](../bugs/input/row-numbers-without-a-header.md), `AmbiguousTextTest`. Open where they are also an ordinary graph: `rowNumbersOfAShortPathAreNotTakenForSources` |
| 29 | A list in another spelling removes nothing | Fixed: [entry](../bugs/input/removed-is-not-normalized-on-a-kept-graph.md), `KeptGraphsTest`. That seeds and removed pages are not redirected is documented and unchanged; by reading, notes count those that match nothing. A graph of 0.2.0 must be imported again |
| 30 | Features of lake tables never ran | Not reproduced: tables from deltalake 1.5.0, written with mapping by id and by name, and after a merge, a compaction and a restore, were read rightly. No real writer was at hand for V2 checkpoints, or Iceberg's name mappings, defaults and equality deletes. Real WAT was not run |
| 31 | Bytes changed in memory in a load of 40B links | Not reproduced at 500M links, where runs on two and three workers gave the same bytes. The full size cannot run here. By reading, [the suspect copies are gone, and blocks have checksums](../bugs/input/small-blocks-are-read-with-zeroed-words.md) |
| 32 | `lost_seconds` is too low | Fixed: [entry](../bugs/job-fate/lost-seconds-leave-out-outages-and-repeated-loading.md), `CostOfFaultsTest`, `StoredLoadTest`. `removed_by_where` leaves out skipped files, as the manual says |
| 33 | Misleading refusals | Fixed: `RetriesTest.optionsOfTheJobsOwnNameNoResult`. A run showed the wrong advice still for seeds in Parquet; it is changed, with no test |
| 34 | `revoke` misses copied credentials of another name | Fixed: [entry](../bugs/credentials/revoke-misses-copied-credentials-of-another-name.md), `CredentialsTest`. It exits with 1 and lists them |
| 35 | A revoked node keeps the token and ZooKeeper's password | Fixed: [entry](../bugs/credentials/revoked-node-keeps-the-dashboards-token.md), `CredentialsIT`, `LeadershipTest`. The authority, which nodes do not hold, still cannot be replaced |
| 36 | Clients accept a revoked node | Fixed: [entry](../bugs/credentials/python-trusts-a-revoked-node.md), `test_revoked_node_is_not_taken_for_a_controller`. A process that nobody has told cannot know, and curl does not check |
| 37 | A job's code can read the nodes' key | No bug, by reading: `submit` is the right to run code as the nodes' user, and nobody has it until it is granted. Renewing and revoking the nodes' credentials now takes back what such code copied |
| 38 | Any local user can delete a frontier's queues; `update` can fill a job | Fixed: [entry](../bugs/frontier/any-local-user-can-delete-queues.md), `LocalUsersTest`. The second is no bug, by reading: the role must be granted, and a failed job keeps its saved updates |
| 39 | `run --debug` opens an unprotected port | No bug, by reading: it is off by default, only on loopback, and refused with `--cluster`. The JVM's debugging protocol has no authentication |
| 40 | The dashboard is plain HTTP, and its token never changes | Fixed for the token: [entry](../bugs/credentials/revoked-node-keeps-the-dashboards-token.md), `CredentialsIT`. Plain HTTP is no bug: by default it is on loopback, shows no logs, and [asks other users for the token](../bugs/dashboard/every-local-user-sees-the-dashboard.md) |
| 41 | On YARN credentials expire for good, and are readable without Kerberos | Fixed for the expiry: [entry](../bugs/controller-disks/yarn-ends-a-cluster-that-has-saved-data.md), `YarnIT`. By reading, the rest has no fix: such a Hadoop lets anyone act as any user |
| 42 | Two `yarn up` commands both pass without hard links; `renew` cannot replace damaged credentials | Fixed: [entry](../bugs/credentials/two-yarn-ups-delete-keys.md), `ApplicationFileTest`, `CredentialsTest` |
| 43 | `import --graph` without room never ends | Fixed, in the simulator: [entry](../bugs/copies/full-disks-hold-a-result-for-half-an-hour.md), `KeptGraphFaultsTest.changeForWhichDisksLackRoomSaysSoAndLeavesTheOldGraph` |
| 44 | A full disk leaves out the wrong worker | Fixed: `FullHoldersTest.workerIsLeftOutOnlyForItsOwnDisk` |
| 45 | A changed graph takes more room than a fresh one | Not reproduced: 10M links took 85.7 MB, and 84.6 to 84.7 after each of three runs of `import --graph`. A small heap gave 76.5. By reading, spare heap leaves the dictionary uncompressed, but only if all workers are on one machine. No time for replaced columns |
| 46 | The benchmark `parts` reached its limit | Not reproduced: `night parts` ended at 10M links on three cores. 500M was not run, so a slowdown is not ruled out |
| 47 | Finished parts are no progress | Fixed: [entry](../bugs/job-fate/finished-parts-are-no-progress.md), `OutputFaultsTest` |
| 48 | PageRank does not end under a kill every T/10 | Open: see 121 |
| 49 | A serving job on 132 machines saved nothing for 169 s | Did not show [on 132 simulated workers](stalls-in-the-simulator.md): 15 s at most. Not run on machines |
| 50 | Recoveries take minutes on overloaded machines | Open: the scenario `nights_under_load` on three cores, which was not run again |
| 51 | Two runs missed `progress` | Showed [in the simulator](stalls-in-the-simulator.md) only from plain lack of processor time: with 1/200 of it, a round takes longer than the time between faults. So it has no test. Not run again on real processes |
| 52 | A serving job saved nothing for 56 s | Did not show [in the simulator](stalls-in-the-simulator.md): 7 s at most. Not run again on real processes |
| 53 | 35 s without a save after a cut | Fixed: [entry](../bugs/job-fate/cut-off-worker-stops-saving-for-35-seconds.md), `ServingAfterCutsTest` |
| 54 | Publishing on three workers waits for a full disk | Open: `publishing-waits-for-a-left-out-full-disk`. It now fails after 150 s; [no fix keeps both promises](../bugs/copies/publishing-waits-for-a-left-out-full-disk.md) |
| 55 | A job whose own disks all fail saves nothing | Fixed, in the simulator: [entry](../bugs/copies/members-disks-all-fail.md), `CopiesTest.jobWhoseMembersDisksAreAllFullSavesOnOtherWorkers` |
| 56 | A majority of five is up, and none leads | Open after a loss of power: `power-loss-with-one-controller-gone-stops-the-cluster`, for which [no safe rule exists](../decisions/constraints-of-five.md). Fixed for a restart: [entry](../bugs/controller-disks/restart-with-two-of-five-down-stops-the-cluster.md), `EmbeddedEnsembleIT` |
| 57 | A new worker that followed older records stops the good ones | Fixed for empty or copied disks: `ControllerDisksTest.newWorkerThatMetOlderRecordsDoesNotStopTheGoodOnesWhenTheyArePutBack`. Open for snapshots of block devices: `KnownStorageBugsTest` |
| 58 | Two races fail a job for a lost mount | Fixed for the commit, by reading: [entry](../bugs/output/short-outage-fails-a-commit.md). Fixed for the driver's check: [entry](../bugs/mounts/mount-that-goes-after-the-check-fails-a-job.md) |
| 59 | A restore outlasts its timeout without a mount | Fixed: [entry](../bugs/mounts/restore-outlasts-its-timeout-without-a-mount.md). No time for the update that timed out |
| 60 | Input that neither client nor leader sees is refused | No bug, by reading: nothing shows that it exists, and the refusal names the path |
| 61 | A job fails for another's memory | Not reproduced. On a worker of 2 GiB, jobs that kept 1,400 and 1,500 MiB each finished once beside two that kept 100 |
| 62 | An untrained package fails in small budgets | Not reproduced. Such a package imported 10M links with URLs at `--memory 300m`. With heaps of 160m, PageRank recovered from a killed executor in each of three runs |
| 63 | A leak is taken for absent workers | No bug, by reading: nothing can tell the two apart until the room is back. The job says what it waits for, and fails if it then runs out again |
| 64 | `plan` does not count all memory | [Fixed](../bugs/memory/plan-leaves-out-memory.md) for `--changes` and `--vertices`, and it names what it cannot count: `ForecastTest`. Open for `--distinct`: `ForecastTest.targetsThatDistinctHoldsAreCounted`. Numbering hashed ids in one to four partitions did not exhaust the planned heap |
| 65 | Renumbering beyond the heap all but hangs | Fixed by [a join on disk](../bugs/memory/renumbering-beyond-the-heap-all-but-hangs.md): `StepFunctionTest` |
| 66 | A job fails at its end for a large row or an unwritable id | Open: `InlinksTest.longSourcesDoNotFailThePublishingAtTheEnd` for a row over 4 MiB. No fix was built. Its size is known only after the load, and a bound on ids would refuse ordinary files, so every reader would have to stream rows in pieces. [Fixed](../bugs/output/saved-id-fails-the-job-at-its-output.md) for ids: `UnwritableIdsTest` |
| 67 | A version lost with its store holds up a drain | Fixed: [entry](../bugs/copies/drain-waits-for-a-version-that-the-store-lost.md), `TableVersionsTest.drainDoesNotWaitForAVersionThatTheStoreHasLostToo` |
| 68 | StormCrawler stalls when its gateway dies | No bug of Tessera's, by reading the manual's account: that client opens no new stream after an error, and no server can keep a dead process's stream. No acknowledged URL is lost. Not run on Storm |
| 69 | Three tests failed once | Fixed for `crashesWithProgressBetweenThemNeverFailAJob`, most likely by eb0e8ed4: a rare slow start left no progress between two crashes. Seeds 100 to 160 pass. The time-out of `job-that-fits-fails-for-a-neighbours-garbage` was not reproduced: untrained, on three shared cores, it held in each of three runs, in 20 to 27 s of its 240. `slow-disk-cancels-slow-crawlers-call` was [a bug](../bugs/frontier/busy-machine-cancels-slow-crawlers-call.md), now fixed |
| 70 | The test of the back-off depends on its seed | Fixed: [entry](../bugs/job-fate/test-of-back-off-depends-on-its-seed.md), `OverloadTest` |
| 71 | Silent DataNodes, and WebHDFS without failover | Fixed for WebHDFS, on a fake server. Four silent DataNodes fail a write by design; the silent NameNode was not run at size |
| 72 | `kcore` and `walks` never finished at 200M links | Not reproduced: on 200M `web` links, three cores and 10 GB, `kcore` took 84 s, and one walk of length 10 from each page 24 s. The answers were not checked |
| 73 | A half-done commit of format 5 is not finished | No bug, by reading: [no checksums were recorded](../decisions/stored-formats.md), so finishing it could mix outputs. No file is lost |
| 74 | An old serving job needs its files' old times | Open: `EarlierInputTest.copyOfFilesWithoutChecksumsIsTheSameInputInFormat5`. Not tried again |
| 75 | Kubernetes counts a controller as ready that does not vote; YARN and Slurm replace no controller's machine | Fixed for Kubernetes, with no real one run: [entry](../bugs/controller-disks/kubernetes-budget-evicts-second-controller.md), `ReadinessIT`. The other two were not tried: a controller's address is fixed |
| 76 | A checkpoint takes over a round | Open: `checkpoint-takes-longer-than-a-round`. It needs speed work |
| 77 | A very slow worker delays each job | Open, but the wait of 20 s is fixed: [entry](../bugs/job-fate/slow-worker-delays-each-short-job.md), `JobFateTest.slowWorkerThatOneJobLeftOutDoesNotDelayTheNext` |
| 78 | A serving job keeps a full share on a slow worker | Open: `RecordedSamplesTest.stoppedWorkerIsNamedOnTwoCores`. No fix was tried |
| 79 | A slow leader is not noticed | Open: `JobFateTest.leaderWithASlowLinkIsReplaced`. No fix was tried |
| 80 | Notices lead to recoveries | Fixed: [entry](../bugs/job-fate/notice-ends-before-the-move.md), `ChurnTest` |
| 81 | A saturated network gets healthy workers left out | Fixed: [entry](../bugs/job-fate/saturated-network-names-healthy-workers.md), `ShortcutsTest.saturatedNetworkOfEqualLinksGetsNobodyNamedSlow` |
| 82 | Leases are not shared fairly; a stall cancels a slow crawler's call | No bug, by reading: both cost only time. The call is cancelled only if its leases could not be extended, since two crawlers could otherwise get a URL. Neither was changed |
| 83 | Never run on 600 to 1,000 machines | Open, with no test: it needs machines that this round did not have |
| 84 | Space leaks in shared storage | Fixed for a cancel: [entry](../bugs/mounts/cancel-without-any-mount-leaves-checkpoints.md). Open for an interrupted restore: `KnownStorageBugsTest`. Results of abandoned plans still go only with their job |
| 85 | The page on releases promised that commands only grow | Fixed, by reading: it now points to the upgrade steps, and says to upgrade the cluster before the Python package |
| 86 | Two looser assertions in `JobProcessesTest` | Fixed: both are exact again, and pass |
| 87 | Repeated deaths in a load read input again | Fixed once partitions are being built: [entry](../bugs/job-fate/job-does-not-end-under-a-kill-every-few-seconds.md), `ChurnTest.thirdDeathInALoadFindsCopiesAndSoDoAllLaterOnes`. Open earlier in a load: `LoadFaultsTest.fourthDeathBeforePartitionsAreBuiltFindsCopies` |
| 88 | `moves`, `LocalFilesTest` and `circle-of-loans-fails-a-lender` were weaker | Fixed: `LocalFilesTest` passes, and the other two are strict by reading |
| 89 | k-means' cost was not asserted, and a slow Python request was no longer tested | Fixed: `ArithmeticTest.theCostOfEachRoundIsTheExactSumOfTheDistances`. The second hid [a bug](../bugs/clients/slow-python-request-never-gets-through.md) |
| 90 | The test of decommissioning was deleted | Fixed: `YarnIT.workerIsGivenBackWhenItsMachineIsToBeDecommissioned` is back. Its command had lacked the ResourceManager's address. Its worker is idle |
| 91 | Three weakenings were left open | Fixed: `DefaultSeparatorTest` and the case pass; `SavedStateIT.everyReleaseInTheChangelogHasAnArchive` by reading |
| 92 | A copy of its input stops a serving job of format 5 | Open: `EarlierInputTest.copyNeedsNoConfirmationInFormat5` |
| 93 | Scenarios that only their author had checked | No bug in four, by reading. `moves_of_the_ledger` could skip faults, and now demands them, but has not run to its end since |
| 94 | Seed 58116 crashed the check | Fixed in the check, by the record: the seed held on 356f5e24 |
| 95 | No whole fault check since 05501d78 | Open: every part but `many_workers` [has now run](../checks/83fa6cce.md), but not on one build |
| 96 | Newer features met few kinds of fault | Fixed in part, by the record: the scenarios on bad hardware, and rollbacks in `RandomNightsTest`. No time for over five workers, or Python under faults |
| 97 | Saved input, built graphs, mailboxes and frames lacked tests | Fixed: `WholeJobIT`, `saved-input-outgrows-memory-and-lies-in-s3`, `ServedBuiltGraphTest`, `MailPartitionTest`. Frames are staged only at a `file:` URI |
| 98 | Deleted tests were reviewed by name | No bug, by reading `MovesTest` and about ten deleted tests; the rest again by name |
| 99 | The largest runs' ranks had no independent check | Open, with no test: it needs machines that this round did not have |
| 100 | A client in a container is refused | Fixed, by reading (`Volumes.expectedOf`) |
| 101 | A numeric label can name a vertex that is gone | No bug: a run showed the saved label carried over unchanged, as documented |
| 102 | NaN becomes the default; an export has only ids | No bug: in a run, NaN, which is pandas' missing value, got the given `default`, and Python's export had all columns |
| 103 | New vertices have 0 in every column | No bug: a run gave the documented values |
| 104 | Small messages of formulas are lost | Fixed: `IterateTest` |
| 105 | A file that is added later is ignored | No bug: in a run the job read the files that it had listed, and `--attach` then said that the input had changed |
| 106 | Each JVM may pass the memory limit by 256 MiB | No bug, by reading: a stated allowance for what lies outside the heap |
| 107 | Some slow machines are not noticed | Open, since each needs a new sensor: `SlowMachinesTest.machineWithATenthOfTheClockSpeedIsNamed`. One slow disk among many, and a slow DataNode, were not tried |
| 108 | One full disk of three stops reads | Open: [entry](../bugs/copies/reads-wait-for-a-third-disk.md), `CopiesTest.savedValuesAreReadWhileAnUpdateWaitsForTheThirdDisk` |
| 109 | An outage of 20 s fails a commit | Fixed: [entry](../bugs/output/short-outage-fails-a-commit.md), `CommitOutageTest` |
| 110 | No checkpoint after a row to publish | Open: `KnownFateBugsTest.jobThatPublishesEarlyStillTakesCheckpoints`. No fix was tried: checkpoints would have to hold the rows. It costs only time |
| 111 | `--order-by` falls back; a paused controller keeps the port | No bug, by reading: the fallback is documented and loses no URL, and exported URLs load as due, not new. A paused process keeps its socket, which costs only time; controllers on separate hosts each have a port |
| 112 | Ids are remembered for ever; a shared nonce drops updates | No bug: an id counts once however late it is repeated, so it cannot be forgotten; updates without one take bounded memory. Run on real processes: a second body with the same stamp and nonce is answered "saved" and dropped, as for a reused `id`. The API asks for a random nonce. Hashing the body in would still drop equal updates, and would double a retry across the upgrade |
| 113 | A failed job loses its checkpoint after 50 others | Fixed for Python's reads: [entry](../bugs/clients/reads-push-failed-jobs-out-of-the-history.md). The limit stays, and costs only work that can be done again |
| 114 | Rival clusters on NFS with caching | Did not show on FUSE mounts that cache attributes and names: [entry](rival-clusters-on-a-caching-mount.md). Real NFS was not available |
| 115 | TSV output does not read back | Fixed: [entry](../bugs/input/tsv-output-loses-lines-when-read-back.md), `AmbiguousTextTest`. An empty field still reads as null |
| 116 | A starting worker exits with 143 without coreutils 8.31 | No bug: it has no work yet, and the manual says so. With that coreutils, of 60 signals from 0 to 1,500 ms after the start, only those at 0 and 1 ms killed it, before a shell can set a trap |
| 117 | AWS, Docker, Helm, systemd and others never ran | No bug, but limits of the testing, which the manual states. AWS, a Docker engine and Kubernetes were not available, and the others were not run either |
| 118 | Four lost workers can cost a batch job its checkpoint | No bug: two are promised without a store, and the answer stays right (`StripesTest.aThirdLostDiskCostsTheCheckpointButNotTheAnswer`) |
| 119 | `cluster up` makes one controller | Fixed: [entry](../bugs/controller-disks/cluster-up-loses-tables-with-one-disk.md), `ClusterUpIT` |
| 120 | A drain gives up a version whose holders are away | Fixed: [entry](../bugs/copies/drain-gives-up-a-version-with-two-good-copies.md), `TableVersionsTest.drainGivesUpNoVersionWhoseHoldersAreOnlyAway` |
| 121 | No run under a kill every T/10 has ended | Open: two runs have ended, but only after 4.8 and 7.4 T. See the [entry](../bugs/job-fate/job-does-not-end-under-a-kill-every-few-seconds.md), the row `kill-T/10` of `bench/churn` |
| 122 | A gzip file must be read between two faults | Not reproduced: `LoadFaultsTest.fileThatCannotBeSplitIsReadOnceWhileOtherWorkersKeepDying`. It starts again only if its own worker is lost |
| 123 | Short disks have all input read again | Fixed unless every disk is short: [entry](../bugs/job-fate/one-full-disk-drops-all-parsed-input.md), `GraphTableTest` |
| 124 | A stale line in `/etc/fstab` refuses a job | No bug, by reading: it cannot be told from a missing mount, and the error names the line |
| 125 | An import fails if a column was saved meanwhile | No bug: one of two racing jobs fails with its cause, or the other's result would be lost. Seen in a run, and in `KeptGraphsTest.changeAndColumnThatRaceNeverBothSucceedWithOneLost` |
| 126 | A restart during `cluster grow` waits for the new two | Fixed: [entry](../bugs/controller-disks/restart-during-growth-waits-for-all-five.md), `ControllersIT`. By reading, one with an empty disk still waits for them |
| 127 | The ensemble's soak ended without a write | Fixed in the test, which struck while members still started: [entry](../bugs/controller-disks/soak-strikes-while-members-still-start.md). Five that never formed were not reproduced |
| 128 | Unexplained events at 17.5B links | Not reproduced in two runs of 500M links without faults. It needs that size |
| 129 | A new leader forgets failed attempts | Fixed: [entry](../bugs/job-fate/new-leader-forgets-failed-attempts.md), `JobFateTest` |
| 130 | Checkpoints of 32,768 partitions are slow | [Fixed](../bugs/memory/progress-reports-measure-every-partition.md) for the one quadratic part that was found: `TableSizesTest` |
| 131 | CI ran 11 fixed cases | Fixed: CI runs those in `in-ci.txt`, over 110 |
| 132 | Five voters are only partly modelled | Searches with a third epoch were stopped unfinished, without a violation: after 36M states with one crash, 23M with two, 125M with a constraint and 50M with a feigned end. So was one of two epochs and two crashes, one by one, after 61M. No time for growing. The run with one crash was repeated on the present model, and holds in 79.1M states |
| 133 | Two fixes had no test | Fixed: `JobProcessesTest.jobThatFitsNoHeapFailsOnUnlikeWorkersToo`, `LimitsTest.setsOfSeedsReserveRoomForTheRowOfEachPage`, both seen to fail without their fixes |
| 134 | `StoredFormatsTest` was fitted to the old bytes | Fixed: `releasedSegmentsAreReadAsTheirRows` reads them in any order |
| 135 | `InputFuzzTest` skips more | Fixed: `linesThatEndInCrAloneAndASingleQuotedFieldAreRefused`. `CompilerDirectivesTest` is as strict, by reading |
| 136 | Two paths have only small tests | No bug in either. Waiting segments: `ServedBuiltGraphTest.filesThatAreLostBeforeTheGraphIsAttachedAreSavedAgain`, which fails if they are not saved. A slow store: [tried on real processes](../decisions/output-as-tasks.md#a-slow-store) with a stand-in for S3, but not on HDFS |

## The review's cases that no longer compile

They use internal classes. These tests cover their bugs.

| Case | Test |
|---|---|
| `returning-worker-is-never-taken-in` | `JobFateTest.oneReturningWorkerIsTakenInOnALargeCluster` |
| `short-network-outage-suspends-most-workers` | `JobFateTest.shortNetworkOutageSuspendsNobody` |
| `large-cluster-refuses-what-plan-accepts` | `GraphTableTest.anEvenGraphFitsManyWorkersThatHaveLittleRoomToSpare` |
| `large-lookup-fails-on-healthy-disks` | `PublishedInputTest.oneLookupMayTakeLongerThanAHolderHasForARequest` |
| `small-blocks-are-read-with-zeroed-words` | `LocalFileTest`, `ArchitectureTest.nothingUsesBulkOperationsOfMemorySegments` |

# Changed tests in 0.4.0

This is an independent check of every test, case and simulator check that changed or went between aa94e8a03 and 57c48dbf9.
Each change was read beside its earlier form. A test was run only where its row says so.

## Weaker

| Test | How | To make it as strict |
|---|---|---|
| `loadThatIsInterruptedAgainAndAgainComesToLoseNothing`, moved from `StagesTest` to `RepairsTest` | It no longer checks the answer. It has 30 deaths for 40, and asks that one of two early deaths costs work, where it asked that of each. The bound on later deaths is the same eighth of a share, and it now runs a whole cluster | Compare `linksOf` with a calm run. Tried: both have 42,400 links, each early death costs work, and none does from the fifth on |
| `RowBlocksTest.blockIsReadRowByRowBetweenAnyRows` | It lost the bound on a piece's size, since a block is no longer read in pieces. It compares the contents as before, and also the degrees | Nothing |
| `SavedMeansDurable`, through `AnsweredCalls` | A job may now go back to the store's copy of a checkpoint after a query was answered with no later one recorded. That is right, since such a query reads that checkpoint. For updates, stamps and earlier checkpoints the condition is the same. It trusts the product that the query saw nothing unsaved | Nothing: the old form was wrong. The workloads' checks of values must catch a read of unsaved data |
| `AcknowledgedSurvivesTwoDisks`, through `AnsweredCalls` | A call that is sent as a query no longer counts as an acknowledged update. That is right: the frontier marks only its reads so. It trusts that mark, as the product does | Nothing: the old form was wrong |

## Fault tests whose timing or workload changed

| Test | Change | Verdict |
|---|---|---|
| `StoredLoadTest.loadThatIsDoneAgainCountsAsLost` | Five deaths within the load replace one at 70% of the job's time until it is loaded | Stricter, with the same bound. The old form was run and fails: its death now comes before the job starts, which then rightly waits for a sixth worker. Given one, it ends. The new form passes |
| `RecordsInStoreTest.ofTwoSetsOfEmptyControllersThatImportAtOnceOneGoesOn` | Stalled listings bring the race about, in place of a slow store | As strict, with the same assertions. The old form was run and fails only because the two no longer tie. Its other assertions hold. The new form passes |
| `SimulationTest.nothingAcknowledgedIsLostWhileControllersAndSpareCopiesStandIn` | 400 seeds for 60, after none of the 60 reached a spare copy | Stricter about failures, since the 60 are among them. The demand to reach a spare copy is easier to meet: 21 of the 400 do, and 28 did, by the author's count. Not run |
| `BundledJobs` | Six crawls join the 18 jobs | Broader, but a seed that draws one of these jobs may now draw another. Whether the seeds that `SimulationTest` pins still reach their old bugs was not checked |
| `LostClusterRun`, `RisingValues` | A replaced cluster may lose its store, and its reads are no longer excused then | Stricter |
| `MovesTest.workerThatIsStarvedDuringTheSetUpOfAMoveHandsItsPartitionsOver`, `ServingOutageTest` | They showed known bugs, and now require the fixes under the same faults | Stricter. The first allows one move or two, and no recovery |

## As strict, or stricter

| Test | Change |
|---|---|
| `PlantedBugsTest` | Two patches follow their code, four are new, and none went. The limits on seeds are the same. All six were run, and are caught within 150 seeds |
| `ReadAheadTest` | Rewritten for fetches in the background. Each old property is still asserted |
| `StagesTest` | One test allows two steps where it allowed three. `loadThatOnlyGainsWorkersCopiesNothing` moved to `RepairsTest`, where it counts requests for copies |
| `ThreadedWorkers`, `FakeSteps` | A worker that must wait lets the next one run. `ThreadedWorkers` finishes a step only once all have run it, as a cluster does |
| `RankHeapTest` | Its one test is in `RankedUrlsTest`, with the same values |
| `erasedClusterWithoutTheMountOfItsStoreWaitsForIt`, `RunMergerTest`, `SharedOutputTest`, `SlowHoldersTest`, `ForwardingTest` | They keep their old cases, and have more |
| `ArchitectureTest` | The simulator may now depend on the frontier, for its new workload. No rule for the product changed |
| `limits.rows` | Three accepted misreadings became narrower. Their old inputs, or like ones, are refusals in `binding.rows` |
| `PlainTextLinesTest` | One form, tabs in a file without a suffix, now begins with URLs. Its lines are random as before, but no longer follow plain words |
| The other input tests, `SameAnswerTest`, and two cases about `--help` | They gained `--no-header`, or an id such as `a/` for `a`. Their assertions are the same. Where the option is given, they no longer show what is bound without it |

No other invariant changed. The other changes only add tests, or follow a signature. The results of earlier checks moved to this folder.

## After that check

- `RepairsTest.loadThatIsInterruptedAgainAndAgainComesToLoseNothing` compares its links with a calm run again.
- `JobProcessesTest.jobThatLeaksBesideALargeOneFailsAlone` depended on which of two growing jobs asked first for over half of the memory. It now lets the leaking job wait, as the manual does. A second reader found it slightly weaker: in that order, the large job is cancelled before the other fails.
- `BundledJobsIT` compares eleven costs of k-means for ten, since the last pass now reports one.

## From ab0fbc26a to abaa1f031

A second independent check, by reading alone. No test was run. The rewritten `promises.md` was not compared with its earlier form.

### Changed after a failure

| Test | Change | Verdict |
|---|---|---|
| `chains_with_a_store` | It waits for a first copy in the store before it erases every worker | Its timing changed. The old form asked for more than is promised, and the wait is a new demand. But it no longer erases all before that copy. Its author has not run the new form |
| `store_in_files` | A tolerance of 1e-11 for 1e-5 | Its workload changed, because the job ended before its last fault. The faults and the comparison are the same. The old tolerance no longer meets this scenario's faults |
| Isolated machines | Disks of 1 GiB for 512 MiB | A limit changed, because a frontier takes no URLs with less than 512 MiB free. The checks are the same, but every isolated scenario has more room |
| `odd_graphs_*`, `kept_*`, `versions_*` | `--columns 0,1,2` | As strict about answers. They no longer show what is bound without the option |
| `default-store-with-a-final-slash-is-never-made-again` | The set-up makes `records` | As strict: the store is still emptied, that directory included |

### Slightly weaker, or not shown to be as strict

| Test | Verdict |
|---|---|
| `PythonIT.examplesInTheGuideRun`, `checker/sharing.py` | Their credentials now have the administrator's name, since tables have owners. The assertions are the same, but neither now runs under a name of its own. The old set-ups show that scripts of earlier releases may be refused |
| `SpareCopiesTest.smallSegmentsDoNotEachCostARoundTrip` | New since ab0fbc26a. Its workload changed with the product in 1de548796. It asks for more than 16 fourth copies where it asked for one, and checks its backlog. Whether it still fails without `ReadAhead` was not tried |
| `NoisyMachinesTest` | New, and loosened before it was committed, so there is no earlier form to compare. It allows 6 of 48 workers to go, and any number of moves. It checks neither the answer nor the time |
| `MovesTest.workerWithASlowDiskIsNotDroppedByAMoveThatHasAnotherReason` | New. It requires that the disk is named slow before the move, so it cannot pass idly. It has one seed, one slowness and two kinds of move |

### As strict, or stricter

| Test | Change |
|---|---|
| `AmbiguousTextTest`, `limits.rows` | Two inputs are now refused. `columns.rows` requires those refusals, of the same or a like input. The accepted misreading is narrower |
| `woken-standby-cancels-later-job` | The client that cancels the first job now submits it too. It also owns the later job, so ownership cannot hide the bug |
| `PageTest` | Stricter: a real standby replaces a made-up address, and each old assertion stays |
| `DashboardTest` | Stricter: one more guarded path, and an owner. A shared stub replaces its own |
| `ZnodeLayoutTest` | Stricter: tag 2 now has a pinned encoding, and 3 is the unknown tag |
| `Simulation`, `ComparedWorkload` | Priorities have a new range of seeds. These changes leave the draws of other seeds alone |

The other changes add tests, follow a signature, rename, or move shared code. No invariant's condition changed.

### Code that was read too

No loss or wrong answer was found in records as deltas, the frontier's joined and moved segments, tasks that outlive their epoch, pushed rows, or the store's identity.

**A record that stops changing keeps its deltas,** and full pages of events are such records. With made-up events of 200 to 500 bytes, one to a write, a job's 100 pages left 3,700 to 9,800 chunks in `KeyIndex`.
A new leader reads them one by one. On an external ZooKeeper it also lists them in one answer, which may have 1 MiB by default, and each such job takes up to 116 kB of that.
So about nine running jobs with 20,000 events each could keep any controller from leading. That was not tried on a ZooKeeper. The embedded one has no such limit.

## The last changes

All but the last were read by someone who had not made them.

| Test | Verdict |
|---|---|
| `EpochsStartFromOneRecord`, `LowerJobsGiveWay`, `NobodyIsEvicted` | Stricter: they also see messages on a detour. Both planted bugs are still caught, and 1,964 fresh seeds of all ranges held on 61dbff0fa |
| `frontier-lease-ends-while-extension-waits` | As strict. With a small heap its URLs now came in several rounds, so it gave no verdict; it has two partitions now. It still fails on the build before its fix. It does not notice if today's watcher of late URLs is removed |
| `names_between_machines`; the upgrade check's port | As strict. They claim the same |
| `PlantedBugsTest`, two copies during a drain | **Not read by anyone else.** None of its 2,000 seeds caught it any more; three later ones did. A directed test now catches it, as a drain that never ends |

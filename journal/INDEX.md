# Index of the journal

This page is written by journal/make-index.

## Decisions

- [A night from Python: sets of seeds, frames and anchor text](decisions/a-night-from-python.md)
- [The shape of the API](decisions/api.md)
- [A process asks a majority of the controllers before it trusts a node](decisions/asking-a-majority-first.md)
- [What `--attach` may call a success](decisions/attach.md)
- [Backups](decisions/backups.md)
- [Updates and fetches in batches](decisions/batched-tables.md)
- [The dialect of text is bound once](decisions/bound-dialects.md)
- [Messages and built graphs](decisions/built-graphs.md)
- [Changes in place of totals](decisions/changes-in-place-of-totals.md)
- [Giving a checkpoint the processor first](decisions/checkpoint-first.md)
- [A checkpoint beside its floor](decisions/checkpoint-timeline.md)
- [Checkpoints beside slow machines and rounds](decisions/checkpoints-beside-rounds.md)
- [Bounding what a client can make a server hold](decisions/client-limits.md)
- [How a client finds the leader](decisions/client.md)
- [The coding, sorting and merging of runs of names](decisions/coding-of-runs.md)
- [Components and paths on deep graphs](decisions/components-and-paths.md)
- [Confirming after the store](decisions/confirming-after-the-store.md)
- [A quorum constraint for five, and why four cannot go on after a loss of power](decisions/constraints-of-five.md)
- [A controller's disk takes the third copy, and reads go on without one](decisions/controller-as-third-disk.md)
- [Copies follow recorded membership](decisions/copies-follow-membership.md)
- [What the core had twice](decisions/core-duplicates.md)
- [What one lost worker costs](decisions/cost-of-a-loss.md)
- [A generated crawl with very large sites](decisions/crawl-generator.md)
- [Credentials: an authority, roles and revocation](decisions/credentials.md)
- [Seeing what happens, without paying for it](decisions/dashboard.md)
- [A debugger for jobs, and a client inside Spark](decisions/debugging-and-the-client.md)
- [Direct reads and writes beyond the page cache](decisions/direct-io.md)
- [Good disks that are put back outrank older records](decisions/disks-put-back.md)
- [Some lines are in doubt wherever they stand](decisions/doubts-below-the-first-lines.md)
- [Random choices are drawn from ids as they came in](decisions/draws-from-ids.md)
- [When starting from earlier ranks pays](decisions/earlier-ranks.md)
- [The edge layout](decisions/edge-layout.md)
- [A file system has a recorded identity, and an input is listed once](decisions/file-system-identity.md)
- [Numbering names by fingerprints: a path not taken](decisions/fingerprints.md)
- [Five voters in place of the witness](decisions/five-voters.md)
- [A copied cluster is a fork](decisions/forks.md)
- [Formulas, compiled onto `sendAlong`](decisions/formulas.md)
- [Names travel during the scan](decisions/forwarding.md)
- [A serving job's older files get a fourth copy](decisions/fourth-copy.md)
- [From the merge of names to the first round](decisions/from-the-merge-to-the-rounds.md)
- [Serving the whole URLFrontier API](decisions/frontier-api.md)
- [A frontier's stored queues are converted once](decisions/frontier-conversion.md)
- [How the frontier lays out 100M URLs](decisions/frontier-layout.md)
- [The frontier keeps its hosts and dates in its tables](decisions/frontier-on-disk.md)
- [Frontier commands that arrive twice, or are answered late](decisions/frontier-retries.md)
- [Gathering neighbours, and vectors along edges](decisions/graph-jobs.md)
- [The fixed cost of a round](decisions/hand-offs.md)
- [Output on a network that dislikes new paths](decisions/hdfs-output.md)
- [Heartbeats through relays](decisions/heartbeat-relays.md)
- [The HTTP API and the Python package](decisions/http-api.md)
- [Reading input as it is meant, or refusing it](decisions/input-as-it-is-meant.md)
- [Reading files as other tools write them](decisions/input-formats.md)
- [Graphs as a library](decisions/input-tables.md)
- [A job's code in processes of its own](decisions/isolation.md)
- [Jars are kept by content on the controllers' disks](decisions/jars.md)
- [A job's clock goes on from a recorded date](decisions/job-clock.md)
- [Typed faults, and one function for a job's fate](decisions/job-fate.md)
- [Judging machines by the harm that they do](decisions/judging-machines.md)
- [Kept graphs](decisions/kept-graphs.md)
- [K-means that is fast, and gives the same bits everywhere](decisions/kmeans-arithmetic.md)
- [K-means with its model in tables, and a filter in 16 bits](decisions/kmeans-at-large-k.md)
- [K-means on a sample, with streamed labels](decisions/kmeans-on-a-sample.md)
- [A leader that may lack records waits for every known worker](decisions/known-disks.md)
- [The last four classes that guessed](decisions/last-guesses-about-input.md)
- [The edge layout in files, and rounds that leave out pages without links](decisions/layout-in-files.md)
- [Leadership and the metadata store on ZooKeeper](decisions/leadership.md)
- [Leiden and deduplication, with the same result on any cluster](decisions/leiden-and-dedup.md)
- [Lending parts of an output](decisions/lending-output.md)
- [Rounds that do little](decisions/light-rounds.md)
- [Cleaning links, and reading lake tables, within the load](decisions/link-rules-and-lake-tables.md)
- [The load as tasks](decisions/load-as-tasks.md)
- [The memory of a graph's load, and of the job after it](decisions/load-memory.md)
- [The load on wide clusters, and what is left of its cost](decisions/load-on-wide-clusters.md)
- [A growing frontier's manifest is kept short, and written as differences](decisions/manifest-of-a-growing-frontier.md)
- [Four places still match the text of a message](decisions/matching-text.md)
- [Deciding who is dead, and what follows](decisions/membership.md)
- [The merge of names on large clusters](decisions/merge-at-scale.md)
- [Merging objects: a hash table, larger bins, and a merge for counts](decisions/merging-objects.md)
- [Other threads, large values and changed inputs](decisions/misuse-and-limits.md)
- [Moves: kept tables, fetching ahead, and balance](decisions/moves.md)
- [Names as Parquet pages, near their writer](decisions/names-as-pages.md)
- [Names in buckets: numbering text ids as repeatable tasks](decisions/names-in-buckets.md)
- [Narrow totals](decisions/narrow-totals.md)
- [The network, the loop and the credentials](decisions/network-and-loop.md)
- [A graph remembers that it was normalized](decisions/normalized-graphs.md)
- [Object stores as teams run them](decisions/object-stores.md)
- [A controller that comes back with an old or empty disk](decisions/old-disks.md)
- [Files of changes add up only if they are plainly one batch](decisions/one-batch.md)
- [One count of copies, for all that cannot be computed again](decisions/one-count-of-copies.md)
- [Three machines cannot both go on without one and survive the other two](decisions/one-dead-machine-of-three.md)
- [One dialect for an input](decisions/one-dialect-for-an-input.md)
- [The cases share one harness](decisions/one-harness-for-cases.md)
- [One way to read input, and files for what does not fit](decisions/one-input-mechanism.md)
- [A column means the same in every file of an input](decisions/one-meaning-for-a-column.md)
- [An epoch starts from one record](decisions/one-record-for-an-epoch.md)
- [One store for saved files](decisions/one-store.md)
- [One function decides safety, and silence never lowers the copies](decisions/one-verdict.md)
- [One order among the states of the records](decisions/order-of-records.md)
- [The output as tasks](decisions/output-as-tasks.md)
- [Publishing that a deposed leader cannot disturb](decisions/output-commit.md)
- [Cheaper output](decisions/output-format.md)
- [An output is read by its manifest](decisions/output-manifest.md)
- [Ownership of an output, held in the store](decisions/output-ownership.md)
- [Computing while totals travel](decisions/overlap-in-rounds.md)
- [`--overwrite` removes only what a job wrote](decisions/overwrite.md)
- [An owner is the name of some credentials, and keeps a name until it is dropped](decisions/owners.md)
- [Parquet by column, and numbers by the JDK](decisions/parquet-output.md)
- [Built partitions as files](decisions/partition-files.md)
- [The critical path of a recovery and of a move](decisions/path-of-a-recovery.md)
- [Which version of a table a job reads](decisions/pinned-tables.md)
- [Plain updates, and the other operations on tables](decisions/plain-updates.md)
- [Predicted changes](decisions/predicted-changes.md)
- [What is known of a copy](decisions/presence-of-copies.md)
- [A lower job gives way as in a move, and gives up its executors](decisions/priorities.md)
- [Published tables](decisions/published-tables.md)
- [Questioning a kept graph](decisions/questioning-a-graph.md)
- [Looking after saved data when its job is not running](decisions/re-replication.md)
- [Reads outlast the store by a lease of 30 s](decisions/read-lease.md)
- [Read the store's copy before turning to it](decisions/reading-the-store-first.md)
- [A read shows nothing that the store could not give back](decisions/reads-ahead-of-the-records.md)
- [Recording what a job reads and writes](decisions/reads-and-writes.md)
- [The records are in the store too](decisions/records-in-the-store.md)
- [Records that a job parses itself](decisions/records.md)
- [Recovering after a power loss on a starved machine](decisions/recovery-after-power-loss.md)
- [Relays: combining, and when to use them](decisions/relays.md)
- [Releasing, and documents for outsiders](decisions/release.md)
- [A URL remembers completions for a day, and fails sooner than forget](decisions/remembered-completions.md)
- [Repairs in a load](decisions/repairs-in-a-load.md)
- [Rounds that workers repeat by themselves](decisions/repeated-rounds.md)
- [Heaps are reserved, and not lent](decisions/reserved-heaps.md)
- [The rounds at the target: what is moved, saved and read](decisions/rounds-at-the-target.md)
- [Rows, filters and groups in the edge readers](decisions/rows-and-filters.md)
- [Rows, and a partition's own data](decisions/rows-and-own-data.md)
- [Rows travel in large pieces](decisions/rows-in-large-pieces.md)
- [Saved graphs, and changes](decisions/saved-graphs.md)
- [A serving job saves its parsed input](decisions/saved-input.md)
- [A restored job keeps the saved order of its fields](decisions/schemas.md)
- [Sending before the internal edges](decisions/send-before-internal-edges.md)
- [Summing a shared list of links once](decisions/shared-lists.md)
- [Shares by speed, again](decisions/shares-by-speed.md)
- [Bypassing relays](decisions/shortcuts.md)
- [A silent DataNode](decisions/silent-datanode.md)
- [A simulator that runs the real engine](decisions/simulator.md)
- [A generated crawl in the order of fetching](decisions/sites-generator.md)
- [Checkpoints that wait for no single disk](decisions/slow-holders.md)
- [Slow machines among hundreds](decisions/slow-machines-among-hundreds.md)
- [Slow machines](decisions/slow-machines.md)
- [Slow rereads, a slow second output, and spans](decisions/slow-rereads-and-spans.md)
- [Fixed costs on hundreds of small machines](decisions/small-jobs-on-wide-clusters.md)
- [Where a checkpoint cuts the job](decisions/snapshot-cut.md)
- [One load: sorted rows in local files](decisions/sorted-rows.md)
- [Hashed tables spill to sorted runs](decisions/sorted-runs.md)
- [The speed of URLs, from compressed bytes to Parquet](decisions/speed-of-urls.md)
- [Why a split that is read where it lies still opened new paths](decisions/split-boundaries.md)
- [Starting and stopping a local cluster](decisions/start-up.md)
- [The order of changes and a table's version are stated](decisions/stated-order.md)
- [Types are stated, and not read from each value](decisions/stated-types.md)
- [Headers and ids of vectors are stated](decisions/stated-vectors.md)
- [Notice, and copies in a store](decisions/store-copies.md)
- [Stored records grow, and old formats are converted once](decisions/stored-formats.md)
- [Making a checkpoint cheaper](decisions/stripes.md)
- [Formulas sum their messages limb by limb](decisions/sums-in-limbs.md)
- [How tables are held and saved](decisions/table-stores.md)
- [Kept versions, rollback and lists in published tables](decisions/table-versions.md)
- [Published tables as Arrow](decisions/tables-as-arrow.md)
- [Tasks under frequent faults](decisions/tasks-under-churn.md)
- [Text ids by an external sort](decisions/text-ids-on-disk.md)
- [Parsing links](decisions/text-parser.md)
- [Three jobs on plain tables](decisions/three-table-jobs.md)
- [Totals as differences, measured again](decisions/totals-as-differences.md)
- [Checkpoints that named a file with two copies](decisions/under-replicated-files.md)
- [Menus, the sort of names and Parquet: URLs against their floors](decisions/urls-against-their-floors.md)
- [Standard terms, and modules that say what they do](decisions/vocabulary-and-layout.md)
- [What workers do while they wait for a repair](decisions/waiting-for-a-repair.md)
- [A majority on new disks waits for an operator](decisions/waiting-for-an-operator.md)
- [Warming an executor before its first job](decisions/warm-executors.md)
- [Alerts, and a dashboard that answers for the whole job](decisions/what-operators-see.md)
- [What revoking a node replaces](decisions/what-revoking-replaces.md)
- [Work follows speed, by one kind of move](decisions/work-follows-speed.md)
- [Leases let one controller of three prove that it missed nothing](decisions/write-leases.md)
- [Running on YARN](decisions/yarn.md)

## Measurements

- [PageRank, k-means and churn of 6d8d5455 on 16 cores](measurements/6d8d5455-on-16-cores.md)
- [An eighth of the target on real machines](measurements/an-eighth-of-the-target.md)
- [The baseline](measurements/baseline.md)
- [Tasks, shortcuts and moves on 144 real machines](measurements/beyond-128-workers.md)
- [The new load, moves and output, checked under faults](measurements/check-of-the-new-load-moves-and-output.md)
- [An independent check of the records in the store](measurements/check-of-the-records-in-the-store.md)
- [A check of the tests that the stated rules for input changed](measurements/check-of-the-stated-input-rules.md)
- [Running a table of faults on many machines](measurements/cluster-benchmarks.md)
- [Clusters of 100 to 1,000 machines, before the first release](measurements/clusters-before-the-first-release.md)
- [Rereading the whole tree](measurements/code-review.md)
- [Copies, drains and reads, checked under load](measurements/copies-under-load.md)
- [What the fixes since 0.2.0 cost](measurements/cost-of-the-fixes-since-0.2.0.md)
- [What the fixes since 13fc7636 cost](measurements/cost-of-the-fixes.md)
- [PageRank, churn and kept graphs of e82d75b0 on 16 cores](measurements/e82d75b0-on-16-cores.md)
- [Figures of the releases before 0.4.0](measurements/figures-before-0.4.0.md)
- [A newcomer's try](measurements/first-use.md)
- [The frontier under load](measurements/frontier-load.md)
- [The main job on 100 machines](measurements/hundred-machines.md)
- [Bound input against 0.3.0, on real processes](measurements/input-against-0.3.0.md)
- [The load of tasks on 16 cores](measurements/load-of-tasks-on-16-cores.md)
- [The main job after the new rules for input and safety](measurements/main-job-after-the-stated-input.md)
- [The main job after the move to files](measurements/main-job-on-vms.md)
- [The new design on 496 real machines](measurements/on-496-machines.md)
- [PageRank on one machine, before the first release](measurements/one-machine-before-the-first-release.md)
- [Ten optimisations, on and off](measurements/optimisations-on-and-off.md)
- [Tables and other jobs, in turn with 0.3.0](measurements/other-jobs-against-0.3.0.md)
- [The main job beside its peers](measurements/peers.md)
- [The first measurements on one machine](measurements/performance-first-results.md)
- [What became of the 136 entries of a review of 0.2.0](measurements/review-of-0.2.0.md)
- [Rival clusters on a mount that caches did not mix their files](measurements/rival-clusters-on-a-caching-mount.md)
- [The first measurements on 8 to 600 machines](measurements/scale-first-results.md)
- [What broke first at each size](measurements/scale.md)
- [Long stalls of real runs, tried in the simulator](measurements/stalls-in-the-simulator.md)
- [The customer's cluster](measurements/the-customers-cluster.md)
- [The target's first runs under faults](measurements/the-target-at-8bd404e9.md)
- [The target's first run within its time](measurements/the-target-at-c3728c66.md)
- [Trials after 356f5e24 that did not land](measurements/trials-that-did-not-land.md)
- [Vectors and a frontier on many machines](measurements/vectors-and-frontier-on-many-machines.md)
- [What a byte costs on real machines](measurements/what-a-byte-costs.md)
- [Where the main job's time goes](measurements/where-the-time-goes.md)

## Checks

- [What Tessera promises (commit 13fc7636)](checks/13fc7636-promises.md)
- [The independent check of 13fc7636](checks/13fc7636.md)
- [The checks of 20e4c8be, and of its fixes](checks/20e4c8be.md)
- [Independent checks of 25a9d41d, and of the fixes up to 3c2b606e](checks/25a9d41d.md)
- [The whole check, on 2a0c09c0](checks/2a0c09c0.md)
- [The independent check of 33b22c0c](checks/33b22c0c-promises.md)
- [Four scenarios on few cores, on 33b22c0c and soon after](checks/33b22c0c.md)
- [Independent checks of 356f5e24, and of the fixes up to f02206e9](checks/356f5e24.md)
- [A partial check of 36f3f53](checks/36f3f53.md)
- [The independent check of 39fadd69](checks/39fadd69.md)
- [An independent check, up to 582a8aff](checks/582a8aff.md)
- [An independent check, up to 684ca036](checks/684ca036.md)
- [An independent check, up to 6d8d5455](checks/6d8d5455.md)
- [`nights_under_load` on three cores of its own, on 705956eb](checks/705956eb-nights.md)
- [An independent check of 706632cf9](checks/706632cf9.md)
- [The independent check of 79020be4](checks/79020be4.md)
- [Independent checks of 83fa6cce, and of the fixes that followed](checks/83fa6cce.md)
- [The independent check of 896ad8a1](checks/896ad8a1.md)
- [The final runs before 903bbe4f](checks/903bbe4f.md)
- [The whole check, on 908c25a1](checks/908c25a1.md)
- [The independent check of a984cfef](checks/a984cfef.md)
- [The fault scenarios on ab0fbc26a, and on 5bbbc464b](checks/ab0fbc26a.md)
- [Fault scenarios on abaa1f031](checks/abaa1f031-scenarios.md)
- [An independent check of abaa1f031](checks/abaa1f031.md)
- [The faults that the check had lacked](checks/added-faults.md)
- [An independent check, up to b8f0e24d](checks/b8f0e24d.md)
- [Part of the check, on c9cf7c36](checks/c9cf7c36.md)
- [Changed fault tests in 0.2.0](checks/changed-tests-0.2.0.md)
- [Changed tests in 0.3.0](checks/changed-tests-0.3.0.md)
- [Changed tests in 0.4.0](checks/changed-tests-0.4.0.md)
- [Independent checks of d27a8df6, and of the fixes that followed](checks/d27a8df6.md)
- [The whole check, on e0dbc5b0](checks/e0dbc5b0.md)
- [The whole check, on e56b040f](checks/e56b040f.md)
- [The independent check of f0d84057](checks/f0d84057.md)
- [The independent check of f39f1916](checks/f39f1916.md)
- [Three scenarios on few cores, on ffb42b58 and soon after](checks/ffb42b58.md)
- [How the promises were checked up to 0.3.0](checks/how-promises-were-checked.md)
- [An independent check of what is new in 0.4.0](checks/new-in-0.4.0.md)
- [Runs on one machine](checks/one-machine.md)
- [Runs on real machines](checks/real-machines.md)

## Replaced decisions

- [The bytes of a round](replaced/bytes-of-a-round.md)
- [Checkpoints as differences](replaced/checkpoint-differences.md)
- [A kernel that fills the heap](replaced/full-heap.md)
- [Loading links, and keeping them through a death](replaced/graph-loading.md)
- [Loading on uneven machines](replaced/loading-on-uneven-machines.md)
- [The main job's bottlenecks, in the order found](replaced/pagerank-bottlenecks.md)
- [Foreseeing memory](replaced/plan.md)
- [Spare results for a load that keeps losing workers](replaced/spare-results.md)
- [Text ids at full size: waves, and a replica of each shard](replaced/text-ids-in-waves.md)
- [URLs as ids](replaced/text-ids.md)
- [Uneven machines, and links that stay where they were read](replaced/uneven-machines.md)

## Bugs: [Requests that reach the wrong job](bugs/clients/README.md)

- [`--attach --store` succeeded without a store if the job also had an output](bugs/clients/attach-drops-the-store-beside-an-output.md)
- [`--attach` dropped `--store`](bugs/clients/attach-drops-the-store.md)
- [`--attach` missed a changed column of the source graph](bugs/clients/attach-misses-changed-column-of-source-graph.md)
- [`--attach` missed changed scores and tables](bugs/clients/attach-misses-changed-scores.md)
- [--attach refused a serving job that had been restored](bugs/clients/attach-refuses-a-restored-serving-job.md)
- [`--attach` refused another spelling of the job's store](bugs/clients/attach-refuses-another-spelling-of-the-store.md)
- [`--attach` ran a forgotten job again](bugs/clients/attach-reruns-forgotten-failed-job.md)
- [`--attach` succeeded for a lost graph](bugs/clients/attach-succeeds-for-a-lost-graph.md)
- [`--attach` succeeded although the table was lost](bugs/clients/attach-succeeds-for-lost-table.md)
- [A backup turned to a later job of the same name](bugs/clients/backup-switches-to-later-job-of-the-name.md)
- [A job that was cancelled during its admission could still run](bugs/clients/cancel-during-admission-is-forgotten.md)
- [A Polars frame with categories raised an Arrow error](bugs/clients/categories-of-polars-cannot-be-staged.md)
- [The client's single jar lacked SLF4J](bugs/clients/client-jar-lacks-slf4j.md)
- [`cluster up` failed if a state directory was a symbolic link](bugs/clients/cluster-up-fails-for-linked-state-directory.md)
- [Ordinary columns, and the result of top, were refused](bugs/clients/columns-and-top-are-refused.md)
- [A delayed cancel, resume or drop reached what had the name later](bugs/clients/delayed-cancel-of-an-unadmitted-job-reaches-the-next.md)
- [A delayed HTTP update or cancel reached a later job of that name](bugs/clients/delayed-http-request-reaches-a-later-job.md)
- [An update that waited at a paused controller counted in a later job](bugs/clients/delayed-update-counts-in-later-job.md)
- [`DELETE` of a graph dropped a later column](bugs/clients/delete-of-a-graph-drops-a-later-column.md)
- [`DELETE` of a version dropped a later backfill](bugs/clients/delete-of-a-version-drops-a-later-backfill.md)
- [A drop returned without dropping](bugs/clients/drop-returns-without-dropping.md)
- [A batch job with `LATEST` mixed two versions](bugs/clients/fault-gives-batch-job-another-version.md)
- [A filtered frame of ids was refused](bugs/clients/filtered-frame-of-ids-is-refused.md)
- [A flood of bodies held up other HTTP clients](bugs/clients/flood-of-bodies-holds-up-other-http-clients.md)
- [A frame could not be staged at a URI with an escape](bugs/clients/frame-cannot-be-staged-at-uri-with-escape.md)
- [Ids, sets and series of frames were matched by position](bugs/clients/frames-are-matched-by-position.md)
- [`-h` or `--help` in the place of a value exited with 0](bugs/clients/help-in-place-of-a-value-exits-with-0.md)
- [An HTTP drop ignored a version in its body](bugs/clients/http-drop-ignores-version-in-body.md)
- [HTTP ended a `top` that took over 60 s](bugs/clients/http-ends-a-long-top.md)
- [A key of 10 MB looked like an outage to Python](bugs/clients/huge-key-looks-like-an-outage-to-python.md)
- [A call on a graph that was interrupted while it attached went on](bugs/clients/interrupted-attach-goes-on.md)
- [An interrupted call went on](bugs/clients/interrupted-graph-call-goes-on.md)
- [Without a locale, the Java client refused a path beyond ASCII for checkpoints](bugs/clients/java-checkpoints-beyond-ascii-need-a-locale.md)
- [After a cluster was erased, a running client read another table](bugs/clients/java-client-reads-other-table-after-restore.md)
- [Single lookups outlasted the client's time limit](bugs/clients/java-lookups-outlast-their-timeout.md)
- [A read waited with the update that shared its batch](bugs/clients/java-read-waits-with-the-update-that-shares-its-batch.md)
- [Without a locale, the Java client garbles the directory of a relative path](bugs/clients/java-relative-checkpoints-go-astray-without-locale.md)
- [Different ids and keys were taken for one in the Java client](bugs/clients/java-update-ids-collide-on-surrogates.md)
- [A version that a rollback made live was deleted under its readers](bugs/clients/job-loses-the-version-that-a-rollback-made-live.md)
- [A large jar over HTTP had other clients' requests refused](bugs/clients/large-jar-over-http-refuses-other-clients.md)
- [A lone column beside an index was taken for the ids](bugs/clients/lone-column-beside-an-index-is-taken-for-ids.md)
- [A lone column of counts was taken for ids](bugs/clients/lone-column-of-counts-is-taken-for-ids.md)
- [A long job was forgotten as soon as it stopped](bugs/clients/long-job-is-forgotten-as-it-stops.md)
- [A named index shifted columns that were given by position](bugs/clients/named-index-shifts-columns-by-position.md)
- [One `LC_*` variable that was not installed made Java read names as ASCII](bugs/clients/one-missing-locale-makes-names-ascii.md)
- [Oversized arguments locked other HTTP clients out](bugs/clients/oversized-arguments-lock-out-http-clients.md)
- [An HTTP body far over the limit looked like an outage](bugs/clients/oversized-body-looks-like-an-outage.md)
- [`--overwrite` replaced scores that the job read](bugs/clients/overwrite-replaces-scores-that-job-reads.md)
- [Python's `checkpoints=False` made a directory named `False`](bugs/clients/python-checkpoints-false-names-a-directory.md)
- [A staged frame was readable by every user](bugs/clients/python-frame-is-readable-by-every-user.md)
- [Python never got a `top` that took over 15 s](bugs/clients/python-gives-up-long-top.md)
- [Jobs missed a store that the cluster was given later](bugs/clients/python-jobs-miss-the-clusters-store.md)
- [A run that Python reported as refused started later](bugs/clients/python-refused-run-starts-later.md)
- [Python could not read a few rows of a table with one large row](bugs/clients/python-refuses-a-few-rows-of-a-table-with-one-large-row.md)
- [Python could repeat an update in a later job of the name](bugs/clients/python-repeats-update-by-name.md)
- [Python saved sets of seeds under each other's columns](bugs/clients/python-saves-sets-of-seeds-under-each-others-columns.md)
- [Reads from Python cost a failed job its checkpoint](bugs/clients/reads-push-failed-jobs-out-of-the-history.md)
- [A refused job ran all the same](bugs/clients/refused-job-runs-all-the-same.md)
- [A copy of a refused request could start the job under the next leader](bugs/clients/refused-request-starts-job-under-next-leader.md)
- [A refused `--rerun` cancelled the running job](bugs/clients/refused-rerun-cancels-running-job.md)
- [A repeated request could reach a later job of the same name](bugs/clients/repeated-request-reaches-later-job.md)
- [A slow request was run again and again](bugs/clients/request-that-is-sent-again-is-run-again.md)
- [`--rerun` was refused for a failed import](bugs/clients/rerun-is-refused-for-a-failed-import.md)
- [A `--rerun` that was refused for its output or store cancelled the running job](bugs/clients/rerun-refused-for-its-output-cancels-running-job.md)
- [`--attach --rerun` resumed a commit that was given up](bugs/clients/rerun-resumes-a-commit-that-was-given-up.md)
- [`restore` discarded the checkpoint of a failed batch job](bugs/clients/restore-discards-failed-batch-job.md)
- [A restore hung after a worker's pause](bugs/clients/restore-hangs-after-worker-pause.md)
- [A restored job read a table of its new jar as empty](bugs/clients/restored-jar-reads-another-table-as-empty.md)
- [A restored job failed if its program had used a published table's version](bugs/clients/restored-job-fails-for-new-table-version.md)
- [`resume` replaced a later job's table, or the output of a later job after an upgrade](bugs/clients/resume-publishes-over-later-table.md)
- [`resume` reported success for a job whose table had gone](bugs/clients/resume-reports-success-without-its-table.md)
- [`resume` failed for a job with a `--publish` flag of its own](bugs/clients/resume-trips-over-jobs-own-publish.md)
- [A resumed job replaced a newer column](bugs/clients/resumed-job-replaces-a-newer-column.md)
- [A retry with `--attach` replaced a newer column](bugs/clients/retry-of-failed-job-replaces-newer-column.md)
- [`GET /v1/tables/NAME/rows` ignored the name](bugs/clients/rows-ignore-the-tables-name.md)
- [A running Python client never learnt of five controllers](bugs/clients/running-python-client-never-learns-of-five-controllers.md)
- [Decimal weights were taken for ids](bugs/clients/series-of-decimal-weights-is-taken-for-ids.md)
- [A series of ids removed other pages](bugs/clients/series-of-ids-removes-other-pages.md)
- [A serving job lost the version that a rollback made live](bugs/clients/serving-job-loses-the-version-that-a-rollback-made-live.md)
- [Sets of seeds lost their weights](bugs/clients/sets-of-seeds-lose-their-weights.md)
- [A short outage of a store refused a new job](bugs/clients/short-store-outage-refuses-a-new-job.md)
- [A slow cluster cut short the answer to a quick crawler](bugs/clients/slow-cluster-cuts-answer-short.md)
- [A Python request that needed over 15 s never got through](bugs/clients/slow-python-request-never-gets-through.md)
- [A frame in a `staging` directory was readable by every user](bugs/clients/staged-frame-is-readable-by-every-user.md)
- [A stalled restore of a table replaced a later version](bugs/clients/stalled-restore-publishes-again-over-later-table.md)
- [A state directory named `link/../x` was made in another place](bugs/clients/state-directory-after-symlink.md)
- [A short outage of the store failed a backup or restore as it began](bugs/clients/store-outage-at-start-fails-backup.md)
- [`table top` passed a key's escape characters to the terminal](bugs/clients/table-top-gives-commands-to-the-terminal.md)
- [Commands exited with 0 although their standard output had failed](bugs/clients/table-top-ignores-failed-write.md)
- [A value that starts with `-h` printed the help, and exited with 0](bugs/clients/value-starting-with-dash-h-prints-help.md)
- [`wait` raised `NotFound` for a finished job](bugs/clients/wait-raises-not-found-for-finished-job.md)
- [A condition with many URLs filled a controller's heap](bugs/clients/where-with-many-urls-fills-controllers-heap.md)
- [A leader that woke from a pause said that a running job was done](bugs/clients/woken-leader-says-running-job-is-done.md)
- [A standby that woke repeated an update or a cancel in a later job](bugs/clients/woken-standby-repeats-update-in-later-job.md)

## Bugs: [The controllers' disks](bugs/controller-disks/README.md)

- [A witness that joined while a controller was down was not waited for](bugs/controller-disks/added-worker-is-not-awaited.md)
- [A backup that was copied over a controller's files still passed for a restart](bugs/controller-disks/backup-copied-over-controllers-undoes-update.md)
- [A damaged jar on the leader's disk failed every backup of its job](bugs/controller-disks/backup-fails-for-leaders-damaged-jar.md)
- [The backup of a long history killed the controllers](bugs/controller-disks/backup-of-long-history-kills-controllers.md)
- [An old backup of the only controller was served at the upgrade](bugs/controller-disks/backup-of-the-only-controller-is-served-at-the-upgrade.md)
- [Clients with short timeouts never left a silent controller](bugs/controller-disks/clients-never-leave-silent-controller.md)
- [A default local cluster lost every table with one directory](bugs/controller-disks/cluster-up-loses-tables-with-one-disk.md)
- [On a user's ensemble, a new controller was listed before it had the jobs' jars](bugs/controller-disks/controller-is-listed-before-it-has-jars.md)
- [A controller with a bad disk misjudged who could replace it](bugs/controller-disks/controller-misjudges-its-replacements.md)
- [A controller's files that were put back got a new id at every later start](bugs/controller-disks/copied-files-get-a-new-id-at-every-start.md)
- [Under systemd, a controller that could not bind its dashboard stayed down](bugs/controller-disks/dashboard-port-in-use-stops-controller-for-good.md)
- [`drain` returned while its worker had the third copy of the records](bugs/controller-disks/drain-does-not-wait-for-the-next-witness.md)
- [`drain` returned while the worker had the third copy of a jar](bugs/controller-disks/drain-leaves-jar-with-two-copies.md)
- [A worker that was drained for its full disk later became the only link](bugs/controller-disks/drained-full-disk-becomes-a-link.md)
- [A worker that was drained for its full disk was awaited for an hour](bugs/controller-disks/drained-full-disk-is-awaited-for-an-hour.md)
- [A worker that has just been drained is awaited after two lost disks](bugs/controller-disks/drained-worker-is-awaited-after-two-lost-disks.md)
- [`drain` gave up the only disk that led to the witness](bugs/controller-disks/drained-worker-was-the-only-link.md)
- [Controllers waited in silence once a user's ensemble was erased under them](bugs/controller-disks/erased-ensemble-refuses-sessions-for-ever.md)
- [After a failed candidacy, no standby took over from a paused leader](bugs/controller-disks/failed-candidacy-leaves-no-leader.md)
- [A failover during a drain that waits stops a serving job](bugs/controller-disks/failover-during-waiting-drain-stops-serving-job.md)
- [Three of five controllers elected nobody after a long pause of two](bugs/controller-disks/five-stop-without-two-after-a-long-pause.md)
- [On a user's ensemble, a controller with a full disk led](bugs/controller-disks/full-controller-leads-on-outside-zookeeper.md)
- [A cluster that had just grown waited for an operator](bugs/controller-disks/growth-waits-for-an-operator.md)
- [A leader whose disk hung stopped the cluster](bugs/controller-disks/hung-disk-of-leader-stops-cluster.md)
- [A leader that had resigned for its hung disk kept the others from electing one](bugs/controller-disks/hung-disk-of-resigned-leader-blocks-the-election.md)
- [With a standby's disk hung, restarting the leader stopped the cluster](bugs/controller-disks/hung-standby-blocks-election-after-leader-restart.md)
- [After a failover, adding a worker to end a drain stops all saving](bugs/controller-disks/inherited-waiting-drain-stops-saving.md)
- [A jar that fitted only the leader's disk stopped the cluster](bugs/controller-disks/jar-that-fits-only-the-leader-stops-the-cluster.md)
- [A controller that was killed as it started took its disk for a copy](bugs/controller-disks/killed-start-makes-a-sound-disk-look-copied.md)
- [Kubernetes could evict a second controller before the first voted](bugs/controller-disks/kubernetes-budget-evicts-second-controller.md)
- [On Kubernetes, every start of a controller counted as a new disk](bugs/controller-disks/kubernetes-fs-group-makes-a-new-disk.md)
- [Jobs with large jars were refused while a controller was down](bugs/controller-disks/large-jars-fill-metadata-while-a-controller-is-down.md)
- [With much metadata and a slow network, no leader was ever established](bugs/controller-disks/large-metadata-never-elects.md)
- [Nobody could lead once an outside ZooKeeper's listing passed 1 MiB](bugs/controller-disks/long-listing-of-an-outside-zookeeper-stops-every-leader.md)
- [A new job's jar waited behind those of other jobs](bugs/controller-disks/new-jar-waits-behind-old-ones.md)
- [A new leader waited for a drained worker that had stopped](bugs/controller-disks/new-leader-waits-for-drained-worker.md)
- [One new worker answered for every witness that had its host and state path](bugs/controller-disks/one-new-worker-answers-for-many.md)
- [A read was refused while the good disks were being taken up](bugs/controller-disks/read-is-refused-while-good-disks-are-taken-up.md)
- [A refused jar kept the controllers' disks full](bugs/controller-disks/refused-jar-fills-controllers-disks.md)
- [The repeat of an accepted submission was refused for its jar](bugs/controller-disks/repeated-submission-is-refused-for-its-jar.md)
- [A replaced worker that came back answered for the one that had taken its name](bugs/controller-disks/replaced-worker-answers-for-its-namesake.md)
- [A leader that resigned beside a standby with a hung disk was never replaced](bugs/controller-disks/resigned-leader-is-never-replaced.md)
- [A controller that restarted as three grew waited for all five](bugs/controller-disks/restart-during-growth-waits-for-all-five.md)
- [With two of five down, a third that restarted waited for them](bugs/controller-disks/restart-with-two-of-five-down-stops-the-cluster.md)
- [Restarts hid an old metadata store, and three controllers hid the reason for stopping](bugs/controller-disks/restarts-defeat-rollback-check.md)
- [Two controllers that were put back from backups did not wait for the witness](bugs/controller-disks/restored-controller-files-pass-for-a-restart.md)
- [A worker that returned while a controller was down stopped all saving](bugs/controller-disks/returning-worker-stops-saving.md)
- [A worker with a witness's old address was taken for it](bugs/controller-disks/reused-address-stands-in-for-witness.md)
- [A controller's disk that rsync put back kept its id](bugs/controller-disks/rsync-restore-serves-an-old-table-as-current.md)
- [A scan could mix the rows of two tables after a cluster was erased](bugs/controller-disks/scan-of-erased-clusters-snapshot.md)
- [With SELinux, every new pod of a controller could count as a new disk](bugs/controller-disks/selinux-relabelling-makes-a-new-disk.md)
- [A slow upload kept a worker from fetching other jars](bugs/controller-disks/slow-upload-holds-back-other-jars.md)
- [The ensemble's soak ended without a write on busy cores](bugs/controller-disks/soak-strikes-while-members-still-start.md)
- [The controllers' true state was refused once a new worker had followed an empty one](bugs/controller-disks/state-put-back-is-refused-for-a-new-worker.md)
- [While records waited for a third disk, `status` said that no controller was leading](bugs/controller-disks/status-fails-while-records-wait-for-a-third-disk.md)
- [Status overlooked a new jar, and a healthy disk was named slow](bugs/controller-disks/two-faults-that-reshuffled-runs-showed.md)
- [Two lost controllers' disks undid an acknowledged update, or stopped the cluster](bugs/controller-disks/two-lost-controller-disks.md)
- [After two of three machines lost their disks, the cluster again waited for an operator](bugs/controller-disks/two-lost-machines-need-an-operator.md)
- [After two machines' disks were lost, the leader waited for their workers' old names](bugs/controller-disks/two-lost-machines-wait-for-old-names.md)
- [A leader on older records answered before it had heard the workers](bugs/controller-disks/two-old-disks-serve-an-old-table-as-current.md)
- [A leader that could run no job did not step down](bugs/controller-disks/unfit-leader-does-not-step-down.md)
- [An unfit leader stayed while another controller was down](bugs/controller-disks/unfit-leader-stays-while-a-controller-is-down.md)
- [A controller's address that the leader did not know stopped every leader](bugs/controller-disks/unknown-controller-address-stops-every-leader.md)
- [After two lost disks, a witness that the surviving controller never knew was passed over](bugs/controller-disks/unlisted-witness-is-never-asked-again.md)
- [A jar that could not be read held back the others](bugs/controller-disks/unreadable-jar-holds-back-others.md)
- [After a mere restart, the leader waited for dead workers for ever](bugs/controller-disks/unrecorded-term-makes-leader-wait-for-dead-workers.md)
- [After an upgrade from 0.2.0 with two lost disks, an old table was served as current](bugs/controller-disks/upgrade-serves-an-old-table-as-current.md)
- [The upgrade took a worker without its disk for the witness](bugs/controller-disks/upgrade-takes-an-empty-namesake-for-the-witness.md)
- [Every leader exited on the records of an earlier build of format 10](bugs/controller-disks/upgrade-within-format-10-ends-every-controller.md)
- [Adding a worker to end a drain stopped all saving](bugs/controller-disks/waiting-drain-stops-saving-when-a-worker-is-added.md)
- [A cluster on YARN was ended, with its data, though nobody had asked](bugs/controller-disks/yarn-ends-a-cluster-that-has-saved-data.md)
- [`yarn up` started clusters that YARN would delete](bugs/controller-disks/yarn-ends-a-cluster-unasked.md)

## Bugs: [Too few copies](bugs/copies/README.md)

- [A checkpoint of many segments could not be restored](bugs/copies/checkpoint-of-many-segments-cannot-be-restored.md)
- [Copies of a damaged file overtook each other for ever](bugs/copies/copies-overtake-each-other-at-a-damaged-file.md)
- [A copy of a cluster of 0.2.0, or one on another machine, destroyed its original](bugs/copies/copy-for-trying-the-upgrade-destroys-the-original.md)
- [A copy of a 0.2.0 cluster, made in two passes, deleted the original's checkpoint](bugs/copies/copy-in-two-passes-destroys-the-original.md)
- [The leader ignored the report of a copy that broke off](bugs/copies/copy-that-breaks-off-is-not-reported.md)
- [A copy of a cluster withdrew the original's claim on an output](bugs/copies/copy-withdraws-the-originals-claim.md)
- [A serving job built on a corrupt file in `--checkpoints`](bugs/copies/corrupt-file-in-checkpoint-store.md)
- [A leaving worker that was cut off exited with 0 on an old verdict](bugs/copies/cut-off-leaver-exits-with-0.md)
- [A worker that is cut off is waited for by every file, job and table](bugs/copies/cut-off-worker-is-waited-for-once-per-file.md)
- [With one of three workers cut off, two lost disks lost a job](bugs/copies/cut-off-worker-then-two-lost-disks-lose-updates.md)
- [Damaged stripes passed the check at start](bugs/copies/damaged-stripes-pass-the-check-at-start.md)
- [A disk that failed under a live worker was never repaired](bugs/copies/dead-disk-is-never-repaired.md)
- [A drain gave up a version that had two good copies](bugs/copies/drain-gives-up-a-version-with-two-good-copies.md)
- [A drain moved a table onto workers that had been released](bugs/copies/drain-moves-a-table-onto-workers-that-have-left.md)
- [The drain of a lost worker trusted empty disks](bugs/copies/drain-of-a-stopped-worker-trusts-empty-disks.md)
- [The drain of one lost worker gave up another's copy](bugs/copies/drain-of-one-lost-worker-gives-up-anothers-copy.md)
- [A drain took a published table from three copies to one](bugs/copies/drain-takes-table-down-to-one-copy.md)
- [A drain that timed out said that the cluster did not answer](bugs/copies/drain-that-times-out-blames-the-cluster.md)
- [A drain waited for a version that workers and store had both lost](bugs/copies/drain-waits-for-a-version-that-the-store-lost.md)
- [A drain waited for the end of a batch job that had spilled](bugs/copies/drain-waits-for-the-end-of-a-spilled-job.md)
- [A lost and dropped graph held up every drain](bugs/copies/dropped-lost-graph-blocks-every-drain.md)
- [An emptied store never got a table of 0.2.0 again](bugs/copies/emptied-store-never-gets-an-upgraded-table-again.md)
- [A failed job could not be backed up after its controllers had lost its jar](bugs/copies/failed-job-cannot-be-backed-up-after-disk-loss.md)
- [A failing holder made the other workers look cut off](bugs/copies/failing-holder-makes-others-look-cut-off.md)
- [A fourth lost worker was forgotten](bugs/copies/fourth-lost-worker-is-forgotten-so-updates-get-two-copies.md)
- [After any recovery, a frontier's queries waited for disks](bugs/copies/frontier-queries-waited-after-every-recovery.md)
- [One full or hung disk of three stopped updates](bugs/copies/full-disk-of-one-of-three-workers-stops-updates.md)
- [With every disk full, a job that could not load took too long to say so](bugs/copies/full-disks-are-reported-too-late.md)
- [A job whose result found no room waited for half an hour or more](bugs/copies/full-disks-hold-a-result-for-half-an-hour.md)
- [A rollback gave up a graph whose workers were being drained](bugs/copies/graph-rollback-gives-up-a-graph-that-is-being-drained.md)
- [A table was published with one copy after broken paths had healed](bugs/copies/healed-cut-leaves-one-copy.md)
- [A hung disk held up a load for ever](bugs/copies/hung-disk-in-load-hangs-job.md)
- [An interrupted fault check filled the machine's own disk](bugs/copies/interrupted-check-fills-the-machines-disk.md)
- [A job failed for full disks before it had tried the one with room](bugs/copies/job-fails-before-it-has-tried-every-disk.md)
- [What 0.2.0 restored had no store after the upgrade either](bugs/copies/job-restored-before-the-upgrade-never-gets-the-store.md)
- [Nothing could be saved where a file system has large blocks](bugs/copies/large-block-file-system-saves-nothing.md)
- [A large lookup failed on healthy disks](bugs/copies/large-lookup-fails-on-healthy-disks.md)
- [The last holder exited with 0 after a brief fault of its disk](bugs/copies/last-holder-exits-with-0-after-a-brief-disk-fault.md)
- [Updates were acknowledged on top of files that a slow disk had lost](bugs/copies/late-listing-hides-lost-files.md)
- [A job whose members' disks all fail cannot save](bugs/copies/members-disks-all-fail.md)
- [A new leader let a serving job go down to one copy](bugs/copies/new-leader-forgets-three-copies.md)
- [Notice on a slow link lost a table](bugs/copies/notice-on-a-slow-link-loses-a-table.md)
- [Notice to all workers but one lost a serving job](bugs/copies/notice-to-all-but-one-loses-a-serving-job.md)
- [Notice to all workers saved nothing](bugs/copies/notice-to-all-workers-saves-nothing.md)
- [Copies went only to a job's own workers](bugs/copies/one-copy-on-four-workers.md)
- [One faulty worker among those that stay stopped a hand-over](bugs/copies/one-faulty-stayer-stops-the-hand-over.md)
- [On three workers, publishing waits for a full disk](bugs/copies/publishing-waits-for-a-left-out-full-disk.md)
- [Copies were left on one machine or in one rack](bugs/copies/rack-label-puts-copies-on-one-machine.md)
- [On three workers, reads wait for one full disk](bugs/copies/reads-wait-for-a-third-disk.md)
- [A job stayed stuck although a hung disk had recovered](bugs/copies/recovered-disk-does-not-unblock-service.md)
- [A repair took a file from the only worker that stayed](bugs/copies/repair-takes-a-file-from-the-worker-that-stays.md)
- [A repair traded a table's three copies for two](bugs/copies/repair-trades-a-tables-three-copies-for-two.md)
- [Resets of the leader's connections made a repair leave two copies](bugs/copies/resets-make-repair-drop-a-copy.md)
- [A restore was confirmed on workers that had been released](bugs/copies/restore-is-confirmed-onto-workers-that-have-left.md)
- [A restore never gave up on an unreadable disk](bugs/copies/restore-never-gives-up-on-an-unreadable-disk.md)
- [A restore never gave up while one disk hung](bugs/copies/restore-never-gives-up-on-hung-disk.md)
- [A restored job was recorded after its holders had left](bugs/copies/restored-job-is-recorded-after-its-holders-have-left.md)
- [A worker that returned during its drain took a lost one's place](bugs/copies/returning-drained-worker-takes-a-lost-ones-place.md)
- [A worker that returned took a table from three copies to two](bugs/copies/returning-worker-takes-a-table-from-three-copies-to-two.md)
- [A job called its input saved before its store had it](bugs/copies/saved-input-is-announced-before-the-store-has-it.md)
- [Checkpoints were saved on top of a file that was gone](bugs/copies/saves-on-top-of-lost-file.md)
- [Silent workers stranded a job whose store was sound](bugs/copies/silent-workers-strand-a-job-with-a-sound-store.md)
- [Over a slow link, a large new file was copied again and again](bugs/copies/slow-copy-is-begun-again-for-ever.md)
- [A slow link passed for a cut, and a table was published with one copy](bugs/copies/slow-link-leaves-one-copy.md)
- [A checkpoint was not repaired while its job reloaded](bugs/copies/slow-recoveries-leave-checkpoint-unrepaired.md)
- [A worker that was crowded out of a slow link passed for cut off](bugs/copies/slower-link-leaves-two-copies.md)
- [A starting worker with the only copy exited with 0](bugs/copies/starting-worker-with-the-only-copy-exits-with-0.md)
- [A store that was too small stopped an earlier job for good](bugs/copies/store-that-is-too-small-stops-an-earlier-job-for-good.md)
- [A table was published on two disks, and updates rested on a silent one](bugs/copies/table-is-published-on-two-disks.md)
- [Updates and tables were confirmed on leavers alone](bugs/copies/table-is-published-onto-leavers-alone.md)
- [One machine's fault ended a job](bugs/copies/two-full-disks-fail-job.md)
- [Two hung disks stopped a serving job](bugs/copies/two-hung-disks-stop-service.md)
- [Two kinds of copy passed for the original](bugs/copies/two-kinds-of-copy-pass-for-the-original.md)
- [An update on top of a file under repair was lost with two disks](bugs/copies/update-on-a-file-under-repair-is-lost-with-two-disks.md)
- [Updates were acknowledged on top of a file that had just been deleted](bugs/copies/update-on-top-of-just-deleted-file-is-lost.md)
- [Workers deleted the checkpoint that the store's records named](bugs/copies/workers-delete-the-checkpoint-that-the-stores-records-name.md)
- [Workers exited with 0 after a read had shown what the store lacked](bugs/copies/workers-exit-with-0-after-a-read-shows-what-the-store-lacks.md)
- [Workers exited with 0 just as their table was published](bugs/copies/workers-exit-with-0-as-their-table-is-published.md)
- [Workers with notice left at once with the only copies](bugs/copies/workers-with-notice-leave-at-once-with-the-only-copies.md)
- [Decommissioning the workers' machine under YARN lost a table](bugs/copies/yarn-decommissioning-loses-a-table.md)
- [Decommissioning all workers of a full queue lost what was saved](bugs/copies/yarn-decommissioning-without-room-loses-a-table.md)
- [`yarn down` deleted a kept graph without `--discard`](bugs/copies/yarn-down-deletes-a-kept-graph.md)

## Bugs: [Credentials](bugs/credentials/README.md)

- [A backup waited for missing credentials](bugs/credentials/backup-waits-for-missing-credentials.md)
- [A certificate was dated before the slow part of making it](bugs/credentials/certificate-is-dated-too-early.md)
- [Cluster directories were readable by every user](bugs/credentials/cluster-directory-is-readable-by-everyone.md)
- [`cluster init` and `cluster up` overwrote keys](bugs/credentials/cluster-init-overwrites-keys.md)
- [A folder beside `--state` opened a debugger port](bugs/credentials/debug-folder-beside-state-opens-debugger.md)
- [A lost new secret kept the dashboard's token for ever](bugs/credentials/lost-new-secret-keeps-the-token-for-ever.md)
- [Another holder of the same name hid a warning of expiry](bugs/credentials/namesake-hides-warning-of-expiry.md)
- [Every user of a machine could read the recording of `profile`](bugs/credentials/profile-is-readable-by-every-user.md)
- [Clients took a revoked node for a controller](bugs/credentials/python-trusts-a-revoked-node.md)
- [A reader could fail a serving job with long names](bugs/credentials/read-role-fails-serving-job-with-long-service-names.md)
- [`cluster renew` could not replace damaged credentials](bugs/credentials/renew-refuses-damaged-credentials.md)
- [Revoking a directory left its earlier credentials valid](bugs/credentials/revoke-by-directory-misses-replaced-credentials.md)
- [Revoking by name called valid credentials invalid](bugs/credentials/revoke-by-name-calls-valid-credentials-invalid.md)
- [Revoking left HTTP connections open](bugs/credentials/revoke-leaves-http-connections-open.md)
- [Revoking a directory missed copied credentials of another name](bugs/credentials/revoke-misses-copied-credentials-of-another-name.md)
- [Revoking a directory missed credentials that lay between two copies](bugs/credentials/revoke-misses-credentials-between-two-copies.md)
- [Revoking a directory missed credentials that a copy had replaced](bugs/credentials/revoke-misses-credentials-replaced-by-copy.md)
- [A revoked controller could lead on an outside ensemble](bugs/credentials/revoked-controller-takes-the-seat.md)
- [A revoked node kept the dashboard's token and ZooKeeper's password](bugs/credentials/revoked-node-keeps-the-dashboards-token.md)
- [Revoking from an older copy of the authority locked the cluster out](bugs/credentials/revoking-from-an-older-authority-locks-out-the-cluster.md)
- [The leader's seat in an outside ZooKeeper could keep the old password](bugs/credentials/seat-keeps-the-old-password.md)
- [One slow connection without credentials kept a controller out of the ensemble](bugs/credentials/stranger-blocks-election-port.md)
- [A stranger could exhaust an executor's memory](bugs/credentials/stranger-exhausts-executor-memory.md)
- [`status --token` exited with 2 for a client's role](bugs/credentials/token-without-role-exits-with-2.md)
- [Two `yarn up` commands in one directory could delete each other's keys](bugs/credentials/two-yarn-ups-delete-keys.md)
- [`yarn down` deleted the keys of a running cluster](bugs/credentials/yarn-down-with-other-hadoop-deletes-keys.md)
- [A client of the ensemble with the controllers' subject could touch the metadata](bugs/credentials/zookeeper-admits-same-certificate-subject.md)
- [Another user of a shared ZooKeeper could take over the metadata](bugs/credentials/zookeeper-neighbour-takes-over-metadata.md)

## Bugs: [The dashboard and status](bugs/dashboard/README.md)

- [After a cluster grew, the death of a new controller gave no warning](bugs/dashboard/added-controller-dies-without-a-warning.md)
- [While a job published, all of its workers were said to hold up the barrier](bugs/dashboard/all-workers-hold-up-the-barrier.md)
- [Workers that ran another job were called idle](bugs/dashboard/busy-workers-are-called-idle.md)
- [Every user of a controller's machine could see its dashboard](bugs/dashboard/every-local-user-sees-the-dashboard.md)
- [No alert fired while the leader served nothing](bugs/dashboard/no-alert-fires-while-the-leader-is-halted.md)
- [A standby without a leader sent its reader to the dead leader](bugs/dashboard/page-links-to-dead-controllers.md)
- [An open page went over to another cluster that took its port](bugs/dashboard/page-shows-another-cluster.md)
- [A job in its first load was said to recover from its last checkpoint](bugs/dashboard/recovery-from-a-checkpoint-that-does-not-exist.md)
- [The part of a first load that is done again does not count as lost](bugs/dashboard/repeated-load-is-not-lost.md)
- [The dashboard said that a starting worker had no part in its job](bugs/dashboard/starting-worker-has-no-part-in-its-job.md)
- [Time without a leader does not count as lost](bugs/dashboard/time-without-a-leader-is-not-lost.md)

## Bugs: [The frontier](bugs/frontier/README.md)

- [Calls for any crawl starved half of the hosts](bugs/frontier/any-crawl-calls-starve-half-of-the-hosts.md)
- [Any user of a controller's machine could read or delete a frontier](bugs/frontier/any-local-user-can-delete-queues.md)
- [A busy machine still cancelled a slow crawler's call](bugs/frontier/busy-machine-cancels-slow-crawlers-call.md)
- [A gateway that was cut off deleted later URLs](bugs/frontier/cut-off-gateway-deletes-later-urls.md)
- [Many filtered counts held up another client's listing](bugs/frontier/filtered-counts-hold-up-listings.md)
- [A late repeat of an old completion ended another crawler's lease](bugs/frontier/forgotten-completion-ends-a-lease.md)
- [The frontier accepted another certificate's key](bugs/frontier/frontier-accepts-key-of-another-certificate.md)
- [One answer had more than `max_urls_per_queue`](bugs/frontier/frontier-answer-exceeds-max-urls-per-queue.md)
- [One bad URL ended a stream](bugs/frontier/frontier-bad-url-ends-the-stream.md)
- [A late checkpoint broke a queue's delay](bugs/frontier/frontier-delay-broken-by-late-checkpoint.md)
- [A frontier's export was not saved in the store](bugs/frontier/frontier-export-is-not-saved-in-the-store.md)
- [One crawler's filters stopped the frontier for all others](bugs/frontier/frontier-filter-stalls-all-crawlers.md)
- [A lease could end while its extension waited](bugs/frontier/frontier-lease-ends-while-extension-waits.md)
- [A lease ran out while its URL waited in the gateway](bugs/frontier/frontier-lease-runs-out-inside-gateway.md)
- [A repeated completion undid a later one](bugs/frontier/frontier-repeat-undoes-later-completion.md)
- [A repeat with its metadata in another order was taken as new](bugs/frontier/frontier-repeat-with-reordered-metadata.md)
- [A frontier of many partitions served the same queues again](bugs/frontier/frontier-serves-the-same-queues-again.md)
- [Two frontiers with one submission number had one gateway](bugs/frontier/frontiers-with-one-submission-share-a-gateway.md)
- [A full frontier stopped serving](bugs/frontier/full-frontier-stops-serving.md)
- [A gateway never took up a renewed certificate](bugs/frontier/gateway-keeps-an-old-certificate.md)
- [A gateway that was cut off did not learn that its crawler had left](bugs/frontier/gateway-misses-that-crawler-left.md)
- [A frontier setting that was given up could displace a later one](bugs/frontier/given-up-setting-displaces-a-later-one.md)
- [Leases ran a frontier out of memory](bugs/frontier/leases-run-a-frontier-out-of-memory.md)
- [Long URLs of one host failed an ordered frontier](bugs/frontier/long-urls-of-one-host-fail-an-ordered-frontier.md)
- [NaN was the greatest rank in the frontier](bugs/frontier/nan-is-the-greatest-rank.md)
- [One odd link gave a host a second queue](bugs/frontier/odd-link-splits-frontier-host.md)
- [A very old repeat postpones or finishes a URL](bugs/frontier/old-repeat-postpones-or-finishes-a-url.md)
- [A paused gateway handed out URLs whose leases had ended](bugs/frontier/paused-gateway-hands-out-urls-whose-leases-have-ended.md)
- [A short stall cancelled the call of a crawler that was still reading](bugs/frontier/recovery-cancels-slow-crawlers-call.md)
- [A repeated delete of an old queue deleted another](bugs/frontier/repeated-delete-of-an-old-queue-deletes-another.md)
- [A second frontier took the first one's port](bugs/frontier/second-frontier-takes-the-port.md)
- [On a slow cluster, every `GetURLs` took three round trips](bugs/frontier/slow-cluster-starves-hasty-crawler.md)
- [A crawler that was always slow never got a large URL](bugs/frontier/slow-crawler-never-gets-large-url.md)
- [A slow disk cancelled a slow crawler's call, and an ended call kept its extension](bugs/frontier/slow-disk-cancels-slow-crawlers-call.md)
- [A stall cancelled the call of a slow crawler with a small window](bugs/frontier/stall-cancels-call-with-a-small-window.md)
- [A crawler that answered no ping ran its gateway out of heap](bugs/frontier/unanswered-pings-exhaust-gateway.md)
- [One unread answer kept other crawlers from its queues](bugs/frontier/unread-answer-stalls-other-crawlers.md)
- [An upgrade let blocked hosts be crawled](bugs/frontier/upgrade-lets-blocked-hosts-be-crawled.md)
- [An upgrade ran a frontier out of memory](bugs/frontier/upgrade-runs-a-frontier-out-of-memory.md)

## Bugs: [Kept graphs and their columns](bugs/graphs/README.md)

- [`--attach` kept a graph of hosts whose condition's column had changed](bugs/graphs/attach-keeps-hosts-of-an-old-where-column.md)
- [`dedup` joined vectors just below the similarity](bugs/graphs/dedup-joins-vectors-below-the-similarity.md)
- [`graph load` dropped a page's two records](bugs/graphs/graph-load-drops-an-id-with-two-records.md)
- [A kept graph of hosts missed other spellings of a host](bugs/graphs/graph-of-hosts-misses-other-spellings.md)
- [`--into` saved a column under a name that formulas reserve](bugs/graphs/into-saves-a-column-under-a-built-in-name.md)
- [`leiden`, `walks` and formulas depended on pages that were gone](bugs/graphs/leiden-and-walks-depend-on-pages-that-are-gone.md)
- [Listing a graph with many columns stopped the leader](bugs/graphs/listing-a-graph-with-many-columns-stops-the-leader.md)
- [`inlinks --publish` failed at its end for one long row](bugs/graphs/long-sources-fail-inlinks-at-its-end.md)
- [An output was refused for an id that `--where` left out](bugs/graphs/output-is-refused-for-an-id-that-where-leaves-out.md)
- [A kept part of a graph held on to pages that nothing linked to](bugs/graphs/part-of-a-graph-keeps-pages-that-nothing-links-to.md)
- [`--where` on columns and formulas differed on NaN](bugs/graphs/where-and-formulas-differ-on-nan.md)

## Bugs: [Input](bugs/input/README.md)

- [Almost sorted input loaded for ever](bugs/input/almost-sorted-input-loads-forever.md)
- [Anchors kept white space beyond ASCII](bugs/input/anchor-keeps-white-space-beyond-ascii.md)
- [Anchor text became part of an id](bugs/input/anchor-text-becomes-part-of-the-id.md)
- [`--attach` guessed which arguments are relative paths](bugs/input/attach-depends-on-files-in-working-directory.md)
- [A bad line at the top of a part made all its lines bad](bugs/input/bad-line-at-the-top-of-a-part-makes-all-its-lines-bad.md)
- [A bad record was taken for a missing file, and a wrong path for an outage](bugs/input/bad-record-is-taken-for-a-missing-file.md)
- [Bars in titles hid the separator](bugs/input/bars-in-titles-hide-the-separator.md)
- [A bracket in an input's path made the check for mounts quadratic](bugs/input/brackets-and-empty-directories-stall-load.md)
- [`--by host` gave other hosts and counts on a saved graph](bugs/input/by-host-bad-records-differ.md)
- [`--by host` on a saved graph counted tables for every page](bugs/input/by-host-of-saved-graph-is-refused.md)
- [A byte-order mark within a file became part of an id](bugs/input/byte-order-mark-within-a-file.md)
- [Files that only seemed empty were taken for no data](bugs/input/changes-cut-to-no-bytes-are-ignored.md)
- [Changes named data and a date added up](bugs/input/changes-named-data-and-a-date-add-up.md)
- [`--changes-since` took a new Delta table for the old one](bugs/input/changes-since-misses-that-delta-table-was-made-anew.md)
- [`--changes-since` missed that an Iceberg table was replaced](bugs/input/changes-since-misses-that-iceberg-table-was-replaced.md)
- [`--changes-since` refused an overwrite that only adds](bugs/input/changes-since-refuses-overwrite-that-only-adds.md)
- [Changes without the column of --where were dropped](bugs/input/changes-without-the-column-of-where-are-dropped.md)
- [A colon after an id costs the first dimension](bugs/input/colon-after-an-id-costs-the-first-dimension.md)
- [A column named page swapped ids and values](bugs/input/column-named-page-swaps-ids-and-values.md)
- [A comma in a later field hid the tabs](bugs/input/comma-in-a-later-field-hides-the-tabs.md)
- [Commas in sources became the separator](bugs/input/commas-in-sources-become-the-separator.md)
- [Commas in the first URL became the separator](bugs/input/commas-in-the-first-url-become-the-separator.md)
- [A comment after a seed made it a set](bugs/input/comment-after-a-seed-makes-it-a-set.md)
- [A comment above the header stopped sets of seeds and redirects](bugs/input/comment-hides-the-header-of-seeds.md)
- [A comment stopped a job's second input, and the advice did not help](bugs/input/comment-stops-a-jobs-side-input.md)
- [A comparison of two columns dropped changes that lacked one](bugs/input/comparison-of-two-columns-drops-changes.md)
- [What is not text was read as text if it was compressed](bugs/input/compressed-utf16-is-read-as-garbage.md)
- [A condition on a new field of the links dropped the pages of older files](bugs/input/condition-on-links-drops-pages-of-older-files.md)
- [Damaged zstd and Parquet were read, although Hadoop's checksums showed the damage](bugs/input/crc-file-is-ignored-for-zstd.md)
- [`--removed` and `--seeds` were read without the options for CSV](bugs/input/csv-options-skip-removed-and-seeds.md)
- [A damaged page header made the reader go on into the next column](bugs/input/damaged-page-header-reads-on-into-the-next-column.md)
- [A date that was cast to `VARCHAR` got a time of day](bugs/input/date-cast-to-varchar-gets-a-time-of-day.md)
- [A date with a zone or a weekday was ordered as prose](bugs/input/date-with-a-zone-or-weekday-is-ordered-as-prose.md)
- [Days of changes added up if their names did not end in the date](bugs/input/dated-changes-add-up.md)
- [A day that was a table lacked its directory's column](bugs/input/day-that-is-a-table-lacks-its-directorys-column.md)
- [Days after the word `shard` added up](bugs/input/days-after-the-word-shard-add-up.md)
- [Days of changes added up if one was a table](bugs/input/days-that-are-tables-add-up.md)
- [Days that pandas partitions added up](bugs/input/days-that-pandas-partitions-add-up.md)
- [Days under an unknown month applied backwards](bugs/input/days-under-an-unknown-month-apply-backwards.md)
- [Days under other names added up](bugs/input/days-under-other-column-names-add-up.md)
- [Days with a suffix or a month's name added up](bugs/input/days-with-a-suffix-or-a-months-name-add-up.md)
- [A decimal partition became a double](bugs/input/decimal-partition-becomes-a-double.md)
- [dedup counted case and punctuation in some scripts](bugs/input/dedup-counts-case-and-punctuation-in-some-scripts.md)
- [dedup grouped records of JSON that had no text](bugs/input/dedup-groups-records-without-a-text.md)
- [dedup grouped texts that were cut short or missing](bugs/input/dedup-groups-texts-that-were-cut-or-missing.md)
- [dedup joined different emoji](bugs/input/dedup-joins-different-emoji.md)
- [dedup made unsigned ids negative](bugs/input/dedup-makes-unsigned-ids-negative.md)
- [dedup and kmeans refused whole decimals as ids](bugs/input/dedup-refuses-whole-decimal-ids.md)
- [A long `CASE` overflowed the stack](bugs/input/deep-where-overflows-the-stack.md)
- [A commit during the listing was called damage](bugs/input/delta-commit-during-listing-is-called-damage.md)
- [A directory's name replaced a file's own column](bugs/input/directory-above-the-input-replaces-its-column.md)
- [`link/../x` named another file than it does to the system](bugs/input/dot-dot-after-symlink-names-another-directory.md)
- [An edit between two loads of one file mixed its versions](bugs/input/edit-between-two-loads-of-one-file.md)
- [An edit that kept size and time mixed two versions of a file](bugs/input/edit-that-keeps-size-and-time.md)
- [In TSV, the empty field `""` of DuckDB, polars and Spark became a page](bugs/input/empty-string-of-tsv-becomes-a-page.md)
- [Marks around text became part of an id](bugs/input/end-of-file-mark-joins-the-last-id.md)
- [Escapes beyond ASCII stayed in the value of a directory](bugs/input/escaped-partition-value-beyond-ascii-is-misread.md)
- [A file with a glob's own name hid all that the glob matched](bugs/input/file-named-like-the-glob-hides-matches.md)
- [`file://localhost/dir` was taken for a relative path](bugs/input/file-uri-with-host-names-another-directory.md)
- [A file whose name is not UTF-8 was skipped](bugs/input/file-with-non-utf8-name-is-skipped.md)
- [One file counted twice if one of its two stores rounded times](bugs/input/file-with-rounded-time-counts-twice.md)
- [`*/logs/` also read files named `logs`](bugs/input/final-slash-after-glob-reads-files.md)
- [The first dimension became part of the id](bugs/input/first-dimension-becomes-part-of-the-id.md)
- [A first redirect of two plain words reversed all the others](bugs/input/first-redirect-of-two-plain-words-reverses-all.md)
- [A first seed with two commas was taken for a set](bugs/input/first-seed-with-two-commas-is-taken-for-a-set.md)
- [Float ids missed a graph with text ids](bugs/input/float-ids-miss-a-graph-with-text-ids.md)
- [Globs read other files than they named](bugs/input/glob-matches-other-files.md)
- [A glob with a final slash also read plain files](bugs/input/glob-with-final-slash-reads-files.md)
- [`graph load` and sets of seeds missed the id `2.0`](bugs/input/graph-load-misses-whole-float-ids.md)
- [`graph load` refused Common Crawl's names](bugs/input/graph-load-refuses-listed-names.md)
- [A graph of hosts took changes of pages](bugs/input/graph-of-hosts-takes-pages.md)
- [Files named `*.tsv.gzip` were split at spaces](bugs/input/gzip-suffix-is-not-understood.md)
- [Lines that start with # vanished from CSV and sets of seeds](bugs/input/hash-ids-vanish-from-csv-and-sets-of-seeds.md)
- [A header with years became a link](bugs/input/header-with-years-becomes-a-link.md)
- [A hidden file made a list of vertices pass for edges](bugs/input/hidden-file-spoils-common-crawl-layout.md)
- [The JSON number `1e9999999999` ended a job with a stack trace](bugs/input/huge-json-exponent-ends-the-job.md)
- [Iceberg's position deletes were ignored under a path beyond ASCII](bugs/input/iceberg-deletes-are-ignored-under-a-path-beyond-ascii.md)
- [An Iceberg table's directory was read at a version that its files spoke against](bugs/input/iceberg-directory-is-read-at-a-stale-version.md)
- [Data was read again for each file of equality deletes](bugs/input/iceberg-rereads-data-for-each-equality-delete.md)
- [The ids of vectors became a dimension](bugs/input/ids-of-vectors-become-a-dimension.md)
- [Ids that were rounded to floats joined pages](bugs/input/ids-rounded-to-floats-join-pages.md)
- [Import dropped links for weights that no job used](bugs/input/import-drops-links-for-unused-weights.md)
- [An index named `urls` was taken for values](bugs/input/index-named-urls-is-taken-for-values.md)
- [`--internal-weight` refused a negative column that it does not use](bugs/input/internal-weight-refuses-an-unused-column.md)
- [IS NOT NULL no longer dropped null links](bugs/input/is-not-null-no-longer-drops-null-links.md)
- [A joined output gave one page another's value](bugs/input/joined-output-gives-one-page-anothers-value.md)
- [Parquet files that were joined were read in part](bugs/input/joined-parquet-files-are-read-in-part.md)
- [A field of the links that first showed after line 100 failed `--where`](bugs/input/json-field-of-links-after-line-100-is-a-bad-record.md)
- [A field of the links that first showed after line 100 failed `--columns` and `--skip-if`](bugs/input/json-link-member-after-line-100-is-bad.md)
- [`URL` replaced `url` in a line of JSON](bugs/input/json-member-in-other-case-replaces-the-column.md)
- [A key that did not count the rows was read as the source](bugs/input/key-column-that-does-not-count-is-read-as-source.md)
- [Files with their columns in another order had their dimensions mixed up](bugs/input/kmeans-mixes-up-dimensions-of-files-with-reordered-columns.md)
- [kmeans read pandas' header as a vector](bugs/input/kmeans-reads-header-of-pandas-as-a-vector.md)
- [`--latest-by` compared times with `+0100` as text](bugs/input/latest-by-ignores-offset-without-colon.md)
- [`--latest-by` refused hexadecimal codes and British times](bugs/input/latest-by-refuses-codes-and-british-times.md)
- [Times that sort rightly were refused](bugs/input/latest-by-refuses-times-that-sort-rightly.md)
- [`--latest-by` took quadratic time](bugs/input/latest-by-takes-quadratic-time.md)
- [Different binary values compared as equal](bugs/input/latest-by-ties-different-binary-versions.md)
- [Links between UUIDs were refused on some nights](bugs/input/links-of-uuids-are-refused-on-some-nights.md)
- [A list of numeric names was read as edges](bugs/input/list-of-numeric-names-is-read-as-edges.md)
- [A list that was written as a string became one page](bugs/input/list-written-as-a-string-becomes-one-page.md)
- [Lists in a crawl became pages](bugs/input/lists-in-a-crawl-become-pages.md)
- [The event `loaded` counted no bad records if ids were numbers](bugs/input/loaded-event-counts-no-bad-records.md)
- [A lone column named invalid was taken for ids](bugs/input/lone-column-named-weight-or-invalid-is-taken-for-ids.md)
- [The look for Hadoop's checksums failed jobs whose input had none](bugs/input/long-file-name-fails-on-crc.md)
- [Long ids of vectors became a dimension](bugs/input/long-ids-of-vectors-become-a-dimension.md)
- [Long vectors in brackets were refused](bugs/input/long-vectors-in-brackets-are-refused.md)
- [The marks of exports became pages](bugs/input/marks-of-exports-become-pages.md)
- [A mistyped glob over many empty directories timed out](bugs/input/mistyped-glob-over-empty-directories-times-out.md)
- [Quotes were misread in files named like parts](bugs/input/name-of-a-part-misleads-about-quotes.md)
- [NaN in CSV was the latest record](bugs/input/nan-of-csv-is-the-latest.md)
- [A night without changes was refused for a table](bugs/input/night-without-changes-is-refused-for-a-table.md)
- [The nightly example failed on one `mailto:` link](bugs/input/nightly-example-fails-on-mailto.md)
- [With changes and `--normalize`, a removed page stayed](bugs/input/normalize-keeps-a-removed-page-of-a-raw-graph.md)
- [Normalizing a list removed another page](bugs/input/normalize-on-a-raw-graph-removes-another-page.md)
- [A note after a tab made one page of a link](bugs/input/note-after-a-tab-makes-one-page-of-a-link.md)
- [A .npy file of no bytes was skipped](bugs/input/npy-cut-to-no-bytes-is-skipped.md)
- [Null was true in formulas](bugs/input/null-is-true-in-formulas.md)
- [The nulls of other exports become pages](bugs/input/nulls-of-other-exports-become-pages.md)
- [A number was compared with a date as text](bugs/input/number-is-compared-with-a-date-as-text.md)
- [Without `--header`, `kmeans` read the header `1,2,3` as a vector](bugs/input/numbered-header-from-1-is-a-vector.md)
- [The numbered parts of a day replaced each other](bugs/input/numbered-parts-of-a-day-replace-each-other.md)
- [One broken href refused a shuffled crawl](bugs/input/one-broken-href-refuses-a-shuffled-crawl.md)
- [One control byte in a source split all rows at it](bugs/input/one-control-byte-in-a-source-splits-all-rows-at-it.md)
- [One damaged bit in a Parquet schema, or in Hadoop's snappy, gave another graph](bugs/input/one-damaged-bit-gives-another-graph.md)
- [One odd id stopped a removal](bugs/input/one-odd-id-stops-a-removal.md)
- [An ORC page without links failed the job](bugs/input/orc-page-without-links-fails-the-job.md)
- [A time before 1970 in Arrow's ORC failed the job](bugs/input/orc-time-before-1970-fails-the-job.md)
- [Spark's times in ORC were off by its JVM's zone](bugs/input/orc-times-of-spark-are-off-by-its-zone.md)
- [Another column of dates split a day of changes](bugs/input/other-date-column-splits-a-day-of-changes.md)
- [An outage of the job's store failed a restore that had copied everything](bugs/input/outage-of-input-store-fails-restore.md)
- [An outer directory made an older day win](bugs/input/outer-directory-makes-an-older-day-win.md)
- [A job's own output with a space in an id was refused as seeds](bugs/input/own-output-with-a-space-in-an-id-is-refused-as-seeds.md)
- [A `--start` file with spaces beside its tabs was ignored](bugs/input/padded-start-file-is-ignored.md)
- [A page without links at the top of a part changed the part's separator](bugs/input/page-without-links-at-the-top-of-a-part-changes-its-separator.md)
- [A Parquet file that was cut to `PAR1` was read as text](bugs/input/parquet-cut-to-its-magic-is-read-as-text.md)
- [Parquet decimals lost digits when read as text](bugs/input/parquet-decimals-lose-digits-as-text.md)
- [Damage to a Parquet footer dropped rows](bugs/input/parquet-footer-damage-drops-rows.md)
- [Sound Parquet with the codec LZ4 was refused as damaged](bugs/input/parquet-lz4-large-page-is-called-damaged.md)
- [Ids that pandas saved as a range were lost](bugs/input/parquet-of-pandas-loses-ids-that-are-a-range.md)
- [Parquet with bare LZ4 blocks was called damaged](bugs/input/parquet-plain-lz4-is-called-damaged.md)
- [A part with a swapped header was read backwards](bugs/input/part-with-a-swapped-header-is-read-backwards.md)
- [A part without the header lost its first link](bugs/input/part-without-the-header-loses-its-first-link.md)
- [A partition named true failed a condition](bugs/input/partition-named-true-fails-a-condition.md)
- [The parts of one day of changes replaced each other](bugs/input/parts-of-one-day-replace-each-other.md)
- [Positions chose other members in each part of JSON](bugs/input/positions-differ-between-parts-of-json.md)
- [Positions in a frame of redirects counted its index](bugs/input/positions-of-redirects-count-a-frames-index.md)
- [After an emoji, `**` was a product](bugs/input/power-after-an-emoji-is-a-product.md)
- [Quoted fields of TSV lost links](bugs/input/quoted-fields-of-tsv-lose-links.md)
- [Quoted ids in lists missed their pages](bugs/input/quoted-ids-in-lists-miss-their-pages.md)
- [Quotes stayed in edges and seeds named like parts](bugs/input/quotes-stay-in-edges-named-like-parts.md)
- [Quotes stayed in the ids of rows, and of Spark's TSV](bugs/input/quotes-stay-in-rows-and-in-tsv-of-spark.md)
- [Lines with more fields than the header were read in the wrong columns](bugs/input/record-wider-than-header-shifts-columns.md)
- [A file whose records all start with # was read as empty](bugs/input/records-that-all-start-with-a-hash-vanish.md)
- [Records whose ids start with # vanished](bugs/input/records-with-hash-ids-vanish-without-a-note.md)
- [A recovery needed a file of metadata that later commits delete](bugs/input/recovery-needs-iceberg-metadata-that-commits-delete.md)
- [Redirects under `new_url,old_url` were applied backwards](bugs/input/redirects-from-new-to-old.md)
- [The header of the redirects was read as a redirect](bugs/input/redirects-header-is-read-as-data.md)
- [Redirects led to a third column](bugs/input/redirects-lead-to-a-third-column.md)
- [`--redirects` under a header such as `New Address,Old Address` led backwards](bugs/input/redirects-under-capitalized-names-lead-backwards.md)
- [Redirects under `new_address,old_address` led backwards](bugs/input/redirects-under-longer-names-lead-backwards.md)
- [Redirects under path,target,user were not applied](bugs/input/redirects-under-path-target-user-are-not-applied.md)
- [Relative links of WAT missed their pages](bugs/input/relative-links-of-wat-miss-their-pages.md)
- [Relative links with spaces missed their pages](bugs/input/relative-links-with-spaces-miss-their-pages.md)
- [Removed ids that matched nothing went unnoticed](bugs/input/removed-ids-that-match-nothing-go-unnoticed.md)
- [Lists and changes missed the pages of a normalized graph](bugs/input/removed-is-not-normalized-on-a-kept-graph.md)
- [A renamed member in changes wiped links](bugs/input/renamed-member-in-changes-wipes-links.md)
- [A renamed single target wiped links](bugs/input/renamed-single-target-wipes-links.md)
- [A file with its columns in another order had its links reversed](bugs/input/reordered-header-reverses-links.md)
- [A long list of repeated absent seeds took quadratic time](bugs/input/repeated-absent-seeds-take-quadratic-time.md)
- [A Slurm job that was requeued failed as bad input](bugs/input/requeued-slurm-job-fails-as-bad-input.md)
- [A retry refused sound seeds for the sets that the old file had](bugs/input/retry-refuses-sound-seeds-for-the-sets-of-the-old-file.md)
- [Named row numbers of pandas displaced the columns](bugs/input/row-numbers-of-pandas-displace-the-columns.md)
- [Row numbers without a header were read as sources, or as a dimension](bugs/input/row-numbers-without-a-header.md)
- [A load gave one saved graph's names another's links](bugs/input/saved-graph-replaced-during-load-mixes-graphs.md)
- [A recovery mixed a saved graph with its replacement](bugs/input/saved-graph-replaced-under-a-job.md)
- [Seeds under `set=a/` and `set=b/` were ranked as one set](bugs/input/seeds-of-several-sets-are-ranked-as-one.md)
- [A serving job read its saved JSON otherwise than the file](bugs/input/serving-job-reads-saved-json-otherwise.md)
- [Sets of seeds without weights were refused](bugs/input/sets-of-seeds-without-weights-are-refused.md)
- [A shorter header file overrode a file's own](bugs/input/shorter-header-file-overrides-a-files-own.md)
- [Small temporary blocks came back with zeroed words](bugs/input/small-blocks-are-read-with-zeroed-words.md)
- [A space ended a field in a file with tabs](bugs/input/space-cuts-a-field-between-tabs.md)
- [A space in a time hid the separator](bugs/input/space-in-a-timestamp-hides-the-separator.md)
- [A staging directory gave a frame columns](bugs/input/staging-directory-gives-a-frame-columns.md)
- [A store's failure at submission was reported as bad input](bugs/input/store-outage-at-submit-is-bad-input.md)
- [A table that had moved to Iceberg was read by its old Delta log](bugs/input/table-moved-to-iceberg-is-read-as-old-delta.md)
- [Tables of one day are refused as changes](bugs/input/tables-of-one-day-are-refused-as-changes.md)
- [A test of a null list kept the record](bugs/input/test-of-a-null-list-keeps-the-record.md)
- [Text that mentioned a month could not be compared with a date](bugs/input/text-with-a-month-cannot-be-tested-for-equality.md)
- [Times named from and to are read as the link](bugs/input/times-named-from-and-to-are-read-as-the-link.md)
- [Times named start and end were read as the link](bugs/input/times-named-start-and-end-are-read-as-the-link.md)
- [Tab-separated files were split at spaces](bugs/input/tsv-empty-field-shifts-columns.md)
- [TSV output was not read back as it was written](bugs/input/tsv-output-loses-lines-when-read-back.md)
- [Spark's tuples kept their brackets](bugs/input/tuples-of-spark-keep-their-brackets.md)
- [An unfinished directory of vertices and edges was read](bugs/input/uncommitted-vertices-and-edges-are-read.md)
- [The remains of an unfinished `hdfs dfs -put` were read](bugs/input/unfinished-hadoop-copy-is-read.md)
- [An unusable base left links of WAT relative](bugs/input/unusable-base-of-wat-leaves-links-relative.md)
- [An unusual header became a link](bugs/input/unusual-header-becomes-a-link.md)
- [`S3://bucket/x` named a local directory](bugs/input/upper-case-scheme-names-a-directory.md)
- [URLs joined by a wide comma become one page](bugs/input/urls-joined-by-a-wide-comma-become-one-page.md)
- [UTF-16 that began beyond Latin-1 was read as garbage](bugs/input/utf16-beyond-latin1-is-read-as-garbage.md)
- [Vectors with numbers in their ids were refused](bugs/input/vectors-with-numbers-in-their-ids-are-refused.md)
- [A list of vertices was misread](bugs/input/vertex-list-is-misread.md)
- [WAT pages in angle brackets, and long `data:` links](bugs/input/wat-page-in-angle-brackets.md)
- [A WAT response without links failed the job](bugs/input/wat-response-without-links-fails-the-job.md)
- [A week number made last year win](bugs/input/week-number-makes-last-year-win.md)
- [Weights that --columns left out got no note](bugs/input/weighted-run-ignores-weight-column-silently.md)
- [Two numbers of JSON or CSV were compared as text](bugs/input/where-compares-json-numbers-as-text.md)
- [`--where` ordered times that it could not read by their characters](bugs/input/where-compares-unclear-times-as-text.md)
- [A 32-bit 0.7 failed `>= 0.7`](bugs/input/where-misses-equal-float32.md)
- [--where on a Delta or Iceberg table dropped pages that should stay](bugs/input/where-on-a-lake-table-drops-pages-that-should-stay.md)
- [A condition on links dropped the pages of a file without links](bugs/input/where-on-links-drops-json-pages.md)
- [A condition skipped files of removed pages and redirects](bugs/input/where-skips-files-of-removed-and-redirects.md)
- [A condition on links was tried on each page's first link alone](bugs/input/where-tests-only-first-json-link.md)
- [Each branch of a `CASE` doubled the time to check it](bugs/input/where-with-long-case-never-ends.md)
- [A whole float of JSON was another page](bugs/input/whole-float-of-json-is-another-page.md)
- [Whole numbers with an exponent were refused as ids](bugs/input/whole-numbers-with-an-exponent-are-refused-as-ids.md)
- [A widened column kept its old type in old files](bugs/input/widened-float-is-compared-as-a-float.md)
- [The name Nan differed from itself](bugs/input/words-like-nan-in-text-columns-compare-as-numbers.md)
- [A zeroed compressed file was taken for empty, or for one bad record](bugs/input/zeroed-compressed-file-is-skipped.md)

## Bugs: [Whether a job goes on](bugs/job-fate/README.md)

- [A batch job failed when its checkpoint could not be read from its store](bugs/job-fate/batch-job-fails-without-its-checkpoint-store.md)
- [A case waited for an event that its own kill had taken](bugs/job-fate/case-waits-for-an-event-that-the-kill-took.md)
- [With every disk full, a job that could not load kept starting its wait again](bugs/job-fate/chance-prolongs-the-wait-for-full-disks.md)
- [A serving job on two workers never failed of its own bug](bugs/job-fate/crashing-service-on-two-workers-never-fails.md)
- [With one of three workers cut off, nothing was saved for 35 s](bugs/job-fate/cut-off-worker-stops-saving-for-35-seconds.md)
- [A deleted checkpoint directory made a batch job leave out healthy workers](bugs/job-fate/deleted-checkpoint-directory-evicts-healthy-workers.md)
- [A deleted checkpoint directory stopped a batch job's checkpoints, and a drain](bugs/job-fate/deleted-checkpoint-directory-stops-checkpoints-and-drain.md)
- [A disk was named slow for a few small writes](bugs/job-fate/disk-is-named-slow-for-small-writes.md)
- [Finished parts of the output did not count as progress](bugs/job-fate/finished-parts-are-no-progress.md)
- [A worker was left out for another's full disk](bugs/job-fate/full-disk-leaves-out-the-wrong-worker.md)
- [A job started again on the tables of the checkpoint that it had given up](bugs/job-fate/given-up-checkpoint-is-restored-under-round-0.md)
- [An invariant missed an epoch that began on a detour](bugs/job-fate/invariant-misses-epoch-begun-on-a-detour.md)
- [PageRank does not end under a kill every few seconds](bugs/job-fate/job-does-not-end-under-a-kill-every-few-seconds.md)
- [A job without checkpoints waited for a slow machine to its end](bugs/job-fate/job-without-checkpoints-keeps-slow-machine.md)
- [A job without checkpoints could start again without end](bugs/job-fate/job-without-checkpoints-starts-again-without-end.md)
- [A worker that lagged by less than the margin was never left out](bugs/job-fate/lagging-worker-is-never-left-out.md)
- [A recovery needed more room than the run](bugs/job-fate/long-history-fails-job-after-recovery.md)
- [`lost_seconds` left out time without a leader, and loading that was done again](bugs/job-fate/lost-seconds-leave-out-outages-and-repeated-loading.md)
- [A move waited for a checkpoint that needed the move](bugs/job-fate/move-waits-for-stuck-checkpoint.md)
- [A job that should fail went on trying while leaders kept changing](bugs/job-fate/new-leader-forgets-failed-attempts.md)
- [A worker left before its job had moved, and rounds were repeated](bugs/job-fate/notice-ends-before-the-move.md)
- [One disk that was short of room made every worker drop its parsed input](bugs/job-fate/one-full-disk-drops-all-parsed-input.md)
- [A process could die at its start, while two threads set up logging](bugs/job-fate/process-dies-at-start-in-logger-race.md)
- [A restored job that no longer served was recomputed from nothing](bugs/job-fate/restored-job-that-no-longer-serves-is-recomputed.md)
- [On over 20 workers, one that returned stayed idle](bugs/job-fate/returning-worker-is-never-taken-in.md)
- [On a saturated network, healthy workers were left out as slow](bugs/job-fate/saturated-network-names-healthy-workers.md)
- [A short network outage suspended most workers](bugs/job-fate/short-network-outage-suspends-most-workers.md)
- [A very slow worker delays each of a series of short jobs](bugs/job-fate/slow-worker-delays-each-short-job.md)
- [A slow worker with more threads than the others was never left out](bugs/job-fate/slow-worker-with-more-threads-is-never-left-out.md)
- [A starved worker held up a move, and was never judged](bugs/job-fate/starved-worker-holds-up-a-move.md)
- [An outage of the checkpoints' store doubled every count](bugs/job-fate/store-outage-doubles-word-counts.md)
- [The test of the back-off failed with one seed in five](bugs/job-fate/test-of-back-off-depends-on-its-seed.md)
- [Workers that kept restarting or pausing starved a job](bugs/job-fate/two-flapping-workers-starve-job.md)
- [Rows of two plans of one load were mixed](bugs/job-fate/two-plans-of-one-load-mix.md)
- [A warm-up read rows that the load had deleted](bugs/job-fate/warm-up-on-dropped-rows-fails-job.md)
- [A brief leader hid an outage of the whole cluster](bugs/job-fate/whole-outage-before-a-brief-leader-is-not-lost.md)

## Bugs: [Memory](bugs/memory/README.md)

- [Among three jobs, loans of memory formed a circle, and a lender failed](bugs/memory/circle-of-loans-fails-a-lender.md)
- [The driver could not list the promised number of files](bugs/memory/driver-cannot-list-the-promised-number-of-files.md)
- [A full frontier stayed full after everything was deleted](bugs/memory/full-frontier-stays-full-after-everything-is-deleted.md)
- [A job was killed for its garbage](bugs/memory/garbage-counts-as-memory-in-use.md)
- [A job was killed for garbage that outran a collection](bugs/memory/garbage-of-two-threads-kills-job.md)
- [A huge vertex failed `cdlp` and `lcc` with "integer overflow"](bugs/memory/huge-vertex-overflows-an-integer.md)
- [A job that kept more than an equal share failed for another's garbage](bugs/memory/job-that-fits-fails-for-a-neighbours-garbage.md)
- [A large cluster refused a graph that `plan` accepted](bugs/memory/large-cluster-refuses-what-plan-accepts.md)
- [A large input had too many splits for one message](bugs/memory/large-input-has-too-many-splits.md)
- [A large value lost other keys of a spilled table](bugs/memory/large-value-loses-other-keys-of-a-spilled-table.md)
- [A layout that seemed to fit filled the heap](bugs/memory/layout-that-seems-to-fit-fills-heap.md)
- [A leak in one job fails a steady job that has borrowed from it](bugs/memory/leak-in-lender-fails-steady-borrower.md)
- [leiden asked for workers that could not help with a hub](bugs/memory/leiden-asks-for-workers-that-cannot-help-with-a-hub.md)
- [leiden ran out of the heap that plan gave](bugs/memory/leiden-runs-out-of-the-heap-that-plan-gave.md)
- [One job's history ran every controller out of memory](bugs/memory/long-history-runs-every-controller-out-of-memory.md)
- [Records of small blocks filled the heap](bugs/memory/many-edges-fill-heap-with-block-records.md)
- [Many partitions filled the heap while loading](bugs/memory/many-partitions-fill-heap-while-loading.md)
- [Millions of seeds filled the heap](bugs/memory/many-seeds-fill-heap.md)
- [The first check of memory refused graphs that fit](bugs/memory/memory-check-refuses-graphs-that-fit.md)
- [One lost worker of ten failed a growing job for memory](bugs/memory/one-lost-worker-of-ten-fails-growing-job.md)
- [More than 2^31 edges of one vertex or partition overflowed](bugs/memory/over-two-billion-edges-overflow.md)
- [A table whose values change in every round takes over ten times its size on disk](bugs/memory/overwritten-table-takes-over-ten-times-its-size-on-disk.md)
- [After a drain, a job's own lack of memory was waited for](bugs/memory/own-memory-bug-waits-after-a-drain.md)
- [`pagerank --start` filled the heap](bugs/memory/pagerank-start-fills-heap.md)
- [plan left out memory without saying so](bugs/memory/plan-leaves-out-memory.md)
- [Each report of progress measured every partition](bugs/memory/progress-reports-measure-every-partition.md)
- [Published centroids made the cluster refuse every job](bugs/memory/published-centroids-make-the-cluster-refuse-every-job.md)
- [Renumbering beyond the heap all but hung](bugs/memory/renumbering-beyond-the-heap-all-but-hangs.md)
- [Renumbering a saved graph read the disk for each link](bugs/memory/renumbering-reads-disk-for-each-link.md)
- [The reports of a load's splits outgrew a message](bugs/memory/reports-of-splits-outgrow-a-message.md)
- [A reused executor kept the last job's memory](bugs/memory/reused-executor-keeps-last-jobs-memory.md)
- [A reused executor outgrew an ordinary memory budget](bugs/memory/reused-executor-outgrows-an-ordinary-memory-budget.md)
- [A round of puts ran out of memory instead of spilling](bugs/memory/round-of-puts-runs-out-of-memory-instead-of-spilling.md)
- [Changes to a saved graph with names filled every heap](bugs/memory/saved-graph-changes-fill-every-heap.md)
- [The second build of a graph ran out of memory](bugs/memory/second-build-of-a-graph-runs-out-of-memory.md)
- [Several tables did not spill, and ran out of memory](bugs/memory/several-tables-do-not-spill-and-run-out-of-memory.md)
- [A job that had fitted failed for memory when workers were away](bugs/memory/short-pause-fails-job-that-fills-memory.md)
- [A job with a reduced heap failed, though it could have had the whole heap](bugs/memory/smaller-heap-fails-serving-job-in-first-load.md)
- [More memory made a graph with uneven vertices fail](bugs/memory/uneven-vertices-refused-with-more-memory.md)
- [Parquet with usual row groups ran the load out of heap](bugs/memory/usual-parquet-row-groups-run-the-load-out-of-heap.md)
- [Values of a few megabytes ran a spilling table out of memory](bugs/memory/values-of-a-few-megabytes-run-a-spilling-table-out-of-memory.md)
- [A wide table of many files exhausted the driver](bugs/memory/wide-table-of-many-files-exhausts-the-driver.md)

## Bugs: [The programming model and the bundled jobs](bugs/model/README.md)

- [A build dropped the lines written into a column](bugs/model/build-drops-lines-written-into-column.md)
- [A job that caught an error went on to a wrong answer](bugs/model/caught-exact-sum-overflow-gives-wrong-sum.md)
- [A checkpoint of PageRank takes longer than a round](bugs/model/checkpoint-takes-longer-than-a-round.md)
- [Clearing a state dropped this round's changes](bugs/model/clear-of-a-state-drops-this-rounds-changes.md)
- [Declarations that differed between nodes went unnoticed](bugs/model/declarations-differ-between-nodes-unnoticed.md)
- [A formula multiplied by a reciprocal where it said to divide](bugs/model/formula-divides-weight-by-a-reciprocal.md)
- [A formula lost small sums beside a large one](bugs/model/formula-loses-small-sums-beside-a-large-one.md)
- [`forEachChanged` visited the unchanged entries of a kept table](bugs/model/kept-table-shows-unchanged-entries.md)
- [A kernel's argument leaked between partitions](bugs/model/kernel-argument-leaks-between-partitions.md)
- [A few new vectors could not be assigned to trained centroids](bugs/model/kmeans-cannot-assign-fewer-vectors-than-centroids.md)
- [The cost that k-means reports varied in its last digit](bugs/model/kmeans-cost-varies-in-last-digit.md)
- [k-means crashed on vectors in a struct](bugs/model/kmeans-crashes-on-vector-in-struct.md)
- [The sums of k-means outgrew a message](bugs/model/kmeans-fails-on-widely-spread-values.md)
- [A long vector could not be read from another worker](bugs/model/long-vector-cannot-be-read-remotely.md)
- [A loop's state differed after a recovery](bugs/model/loop-state-differs-after-recovery.md)
- [Neighbours of an empty graph failed the job](bugs/model/neighbours-of-empty-built-graph-fail-job.md)
- [With probes, one group took most centroids](bugs/model/one-group-takes-most-centroids.md)
- [`--start` took a tiny rank for a missing one](bugs/model/pagerank-start-revives-untrusted-pages.md)
- [The plan of k-means left out the memory of each vector](bugs/model/plan-leaves-out-the-memory-of-each-vector.md)
- [Updates were refused, and yet were in the output](bugs/model/refused-update-counts-when-serving-job-ends.md)
- [`restore --jar` took `ByteSlice.CODEC` for the hand-written codec that it replaced](bugs/model/restore-jar-takes-a-built-in-codec-for-a-hand-written-one.md)
- [`restore --jar` accepted codecs that it could not compare](bugs/model/restore-jar-with-other-codec-swaps-values.md)
- [Every update waited for all shared values to be saved again](bugs/model/shared-values-are-saved-for-every-update.md)
- [Codecs merged different keys](bugs/model/string-codec-merges-different-keys.md)
- [An aggregate failed on `Map.of`](bugs/model/sum-by-key-aggregate-fails-on-map-of.md)
- [An update of vertex 0 from an empty partition failed the job](bugs/model/update-of-vertex-zero-from-empty-partition.md)

## Bugs: [Missing mounts](bugs/mounts/README.md)

- [A backup landed under a bare mount point](bugs/mounts/backup-lands-under-a-bare-mount-point.md)
- [A backup landed under the bare mount point of the command's machine](bugs/mounts/backup-lands-under-the-commands-bare-mount-point.md)
- [A backup of a cancelled job waited for a mount](bugs/mounts/backup-of-cancelled-job-waits-for-a-mount.md)
- [A backup outlasted its timeout beside a dead mount](bugs/mounts/backup-outlasts-its-timeout-beside-a-dead-mount.md)
- [On one machine, a brief loss of the mount can cost a batch job its checkpoint](bugs/mounts/brief-loss-of-mount-costs-batch-checkpoint.md)
- [A restore failed while the workers lacked the backup's mount](bugs/mounts/brief-loss-of-mount-fails-restore.md)
- [`cancel` accepts a failed commit while no machine has its mount](bugs/mounts/cancel-gives-up-a-commit-that-nobody-has-mounted.md)
- [An ended job's checkpoints stayed if the leader and one worker lacked the mount](bugs/mounts/cancel-leaves-checkpoints-if-worker-lacks-mount.md)
- [A cancel while nobody had the mount left the checkpoints](bugs/mounts/cancel-without-any-mount-leaves-checkpoints.md)
- [A leader without the mount made the job's checkpoint directory on its own disk](bugs/mounts/checkpoint-directory-under-empty-mount-point.md)
- [An emptied S3 prefix passed for a missing mount](bugs/mounts/emptied-s3-prefix-passes-for-missing-mount.md)
- [An executor that had lost its mount took the checkpoint for lost](bugs/mounts/executor-without-mount-takes-checkpoint-for-lost.md)
- [`generate` wrote under a bare mount point](bugs/mounts/generate-writes-under-a-bare-mount-point.md)
- [A `file:` URI from the Java client skipped the checks for a missing mount](bugs/mounts/java-file-uri-skips-mount-checks.md)
- [An input that was mounted late on every machine failed its job](bugs/mounts/late-mount-everywhere-fails-job.md)
- [A mount that was late on every machine failed a job that had not loaded](bugs/mounts/late-mount-fails-job-that-has-not-loaded.md)
- [A leader without the mount of `--checkpoints` stopped a serving job](bugs/mounts/leader-without-checkpoint-mount-floods-store.md)
- [A leader without the mount of `--checkpoints` missed lost files](bugs/mounts/leader-without-checkpoint-mount-misses-lost-files.md)
- [A new leader without the mount of an output failed its commit](bugs/mounts/leader-without-mount-fails-inherited-commit.md)
- [A leader without the mount of a new job's files refused the job](bugs/mounts/leader-without-mount-refuses-new-job.md)
- [What was left under a mount point hid that the leader lacked the mount](bugs/mounts/leftovers-hide-a-missing-mount.md)
- [A glob left out a link into a mount that the leader lacked](bugs/mounts/link-into-missing-mount-is-left-out.md)
- [An unreadable `lost+found` hid a missing mount within an input](bugs/mounts/lost-and-found-hides-missing-mount.md)
- [A marker under a mount point hid that a part of the input was not mounted](bugs/mounts/marker-hides-missing-mount-within-input.md)
- [A missing mount failed a job](bugs/mounts/missing-mount-is-bad-input.md)
- [A leader without the output's mount cancelled a commit that could be finished](bugs/mounts/missing-mount-lets-cancel-give-up-a-commit.md)
- [A mistyped glob passed for a missing mount](bugs/mounts/mistyped-glob-passes-for-missing-mount.md)
- [Asking workers about a mount took a large cluster over its bound on connections](bugs/mounts/mount-poll-opens-too-many-connections.md)
- [A mount that went just after the driver's check failed a job](bugs/mounts/mount-that-goes-after-the-check-fails-a-job.md)
- [A leader that lacked a mount within an input left those files out](bugs/mounts/mount-within-input-is-left-out.md)
- [A pause of the other workers let a restore pass under a mount point](bugs/mounts/paused-workers-let-restore-pass-under-mount-point.md)
- [A restore succeeded with its only copy under an empty mount point](bugs/mounts/restore-leaves-only-copy-under-mount-point.md)
- [A restore whose leader lacked a mount waited 150 s, whatever its timeout](bugs/mounts/restore-outlasts-its-timeout-without-a-mount.md)
- [A restore from a machine without the mount of `--checkpoints` fails late](bugs/mounts/restore-without-checkpoints-mount-fails-late.md)
- [`resume` took a directory under a mount point for the shared one](bugs/mounts/resume-takes-leftover-for-shared-directory.md)
- [`run` gave up while the leader waited for a mount, and the job ran all the same](bugs/mounts/run-gives-up-while-leader-waits-for-mount.md)
- [One worker without the mount of a saved graph, or of vectors, failed the job](bugs/mounts/worker-without-mount-fails-job-on-saved-graph.md)

## Bugs: [State of earlier builds](bugs/old-builds/README.md)

- [A copied CSV with timestamps stopped an upgraded job](bugs/old-builds/copied-csv-with-timestamps-stops-upgraded-job.md)
- [Going back a release failed every job with a jar](bugs/old-builds/going-back-a-release-fails-jar-jobs.md)
- [Going back to 33b22c0c stranded a serving job whose input had a new time](bugs/old-builds/going-back-strands-serving-job-on-touched-input.md)
- [A file of vectors that was added before a recovery went unnoticed](bugs/old-builds/kmeans-misses-file-added-before-recovery.md)
- [The Python client could not scan, cancel or resume on a cluster of an earlier release](bugs/old-builds/new-python-client-fails-on-earlier-release.md)
- [New times on its input stranded a serving job that had no digests](bugs/old-builds/new-times-strand-serving-job-without-digests.md)
- [A backup of format 5 was not checked against a new jar](bugs/old-builds/old-backup-is-not-checked-against-a-new-jar.md)
- [An old jar that exited late let tables swap their data](bugs/old-builds/old-jar-that-exits-late-lets-tables-swap.md)
- [An old jar that threw an Error stranded its backup of format 5](bugs/old-builds/old-jar-that-throws-an-error-strands-backup.md)
- [An old Python `Job` read and updated a later job of its name](bugs/old-builds/old-python-job-stands-for-a-later-one.md)
- [A rename changed how a serving job's input was parsed](bugs/old-builds/rename-changes-how-a-serving-jobs-input-is-parsed.md)
- [A rename changed what a serving job's parser read from the name](bugs/old-builds/rename-changes-what-a-parser-reads-from-the-name.md)
- [A job read a later version of a required table](bugs/old-builds/required-version-changes-during-first-load.md)
- [`restore --jar` accepted a jar that did not fit the backup](bugs/old-builds/restore-accepts-jar-that-does-not-fit.md)
- [A restored jar with another partitioner hid saved keys](bugs/old-builds/restore-jar-with-other-partitioner-hides-keys.md)
- [A serving job over many files failed as it digested them](bugs/old-builds/serving-job-on-many-files-fails-to-digest.md)
- [A serving job on vectors ignored an added file](bugs/old-builds/serving-job-on-vectors-misses-added-file.md)
- [A test asked the frontier of an interrupted run](bugs/old-builds/test-asks-the-frontier-of-an-interrupted-run.md)
- [A new time on one of very many input files stranded a serving job](bugs/old-builds/touched-file-among-many-strands-serving-job.md)
- [A new time on an input file stranded a serving job's updates](bugs/old-builds/touched-input-strands-serving-job.md)
- [After an upgrade, a forgotten job's commit is left half done](bugs/old-builds/upgrade-drops-forgotten-commit.md)
- [An upgrade failed a serving job for its own options](bugs/old-builds/upgrade-fails-a-job-for-its-own-options.md)
- [An upgrade reversed a serving job's graph](bugs/old-builds/upgrade-reverses-a-serving-jobs-graph.md)
- [New rules for paths stranded the serving jobs of an earlier release](bugs/old-builds/upgrade-strands-serving-job-on-path.md)
- [Stricter readers stranded the serving jobs of an earlier release](bugs/old-builds/upgrade-strands-serving-job-on-stricter-input.md)
- [An upgrade stranded a serving job on text ids](bugs/old-builds/upgrade-strands-serving-job-on-text-ids.md)
- [A jar that no longer linked stranded a serving job](bugs/old-builds/upgrade-strands-serving-job.md)
- [A serving job without digests could recover with changed input](bugs/old-builds/upgraded-job-reads-changed-broadcast.md)
- [An upgraded job took a jar with another codec](bugs/old-builds/upgraded-job-takes-a-jar-with-another-codec.md)
- [A batch job could use what the last release had left in its store](bugs/old-builds/upgraded-job-uses-its-old-store.md)

## Bugs: [Output](bugs/output/README.md)

- [A job could not be cancelled while its output store hung](bugs/output/cancel-hangs-on-hung-output-store.md)
- [A resumed commit replaced copied parts that had no marker](bugs/output/cancelled-claim-lets-resume-replace-parts-without-a-marker.md)
- [A resumed commit replaced a later output once an earlier claim had been cancelled](bugs/output/cancelled-earlier-claim-lets-resume-replace-a-later-output.md)
- [Columns that differed in case stopped the export](bugs/output/columns-that-differ-in-case-stop-the-export.md)
- [A commit was finished over old parts that had been copied back](bugs/output/commit-mixes-parts-copied-back-without-marker.md)
- [dedup failed at its end on an id that the output cannot hold](bugs/output/dedup-fails-at-its-end-on-an-id-that-the-output-cannot-hold.md)
- [An export lost the names of columns](bugs/output/export-loses-column-names.md)
- [An export wrote line breaks in ids as they were](bugs/output/export-writes-line-breaks-of-ids.md)
- [A commit that stopped half way left neither output](bugs/output/failed-commit-destroys-old-output.md)
- [After a failed commit on S3, the repeated command was refused](bugs/output/failed-commit-on-s3-refuses-the-repeated-command.md)
- [A failed commit replaced a later output](bugs/output/failed-commit-replaces-a-later-output.md)
- [A job whose commit met a later file could be neither cancelled nor run again](bugs/output/file-in-a-commits-way-refuses-cancel-and-rerun.md)
- [`generate --part` deleted other programs' files](bugs/output/generate-part-deletes-spark-file.md)
- [A glob was refused because of the job's own output](bugs/output/glob-is-refused-for-the-jobs-own-output.md)
- [A glob left out an unfinished output, or was refused for the job's own](bugs/output/glob-leaves-out-uncommitted-named-output.md)
- [inlinks failed at its end on one large published row](bugs/output/inlinks-fails-at-its-end-on-one-large-published-row.md)
- [An interrupted `generate --overwrite` left neither output](bugs/output/interrupted-generate-leaves-neither-output.md)
- [A kept part no longer matched the kernel's other output](bugs/output/kept-part-misaligns-two-outputs.md)
- [A commit replaced a user's file that had appeared meanwhile](bugs/output/later-file-is-replaced-by-a-commit.md)
- [A file name that was too long was waited for as an outage](bugs/output/long-output-name-is-waited-for.md)
- [A failed commit over Spark's output could not be resumed in a copied directory](bugs/output/moved-directory-stops-a-commit-over-sparks-output.md)
- [The next job deleted a failed commit](bugs/output/next-job-deletes-a-failed-commit.md)
- [A user's directory named `_staging-20270105` was deleted](bugs/output/output-deletes-users-staging-directory.md)
- [`--overwrite` deleted files of the table that the job had read](bugs/output/overwrite-deletes-files-of-the-input-table.md)
- [`--overwrite` replaced an input that was named through another connector](bugs/output/overwrite-replaces-input-through-viewfs-fallback.md)
- [`--overwrite` replaced files that the job had read](bugs/output/overwrite-replaces-subdirectory-of-input.md)
- [`--overwrite` waited for each lost block of the old output](bugs/output/overwrite-waits-for-each-lost-block-of-the-old-output.md)
- [`./tessera package DIR` deleted what any `lib/files.txt` listed](bugs/output/package-deletes-listed-files.md)
- [Parquet output held strings that are not UTF-8](bugs/output/parquet-output-with-invalid-utf8.md)
- [A part that was written after a caught disk error was kept](bugs/output/part-written-after-a-caught-disk-error-is-kept.md)
- [Some commits knew their moved parts only by name and length](bugs/output/parts-known-only-by-name-and-length.md)
- [A recovered pass mixed two versions of a table](bugs/output/recovered-pass-mixes-two-versions-of-a-table.md)
- [A restored job replaced a later output](bugs/output/restored-job-replaces-a-later-output.md)
- [A resumed commit took a length for an identity](bugs/output/resume-replaces-a-part-of-an-earlier-outputs-length.md)
- [`resume` replaced a later job's output](bugs/output/resume-replaces-later-jobs-output.md)
- [An id of a saved graph failed the job at its output](bugs/output/saved-id-fails-the-job-at-its-output.md)
- [An outage of 20 s failed a commit](bugs/output/short-outage-fails-a-commit.md)
- [An export failed over a slow link](bugs/output/slow-link-fails-export.md)
- [A stray file failed a job at its end](bugs/output/stray-file-fails-finished-job.md)
- [Another job's unfinished output beside the input failed a recovery](bugs/output/uncommitted-output-fails-recovery.md)

## Bugs: [HDFS and S3](bugs/stores/README.md)

- [An abandoned change of store marked the present one as left](bugs/stores/abandoned-change-of-store-marks-the-present-store-as-left.md)
- [A store that could not be read passed for a damaged one](bugs/stores/absent-datanodes-pass-for-a-damaged-store.md)
- [Accepting a store that was left started an empty cluster](bugs/stores/accepting-a-left-store-starts-an-empty-cluster.md)
- [Another store lifted the fence of replaced controllers](bugs/stores/another-store-lifts-the-fence-of-replaced-controllers.md)
- [Another store lifted the fence](bugs/stores/another-store-lifts-the-fence.md)
- [A backup that was paused in its commit destroyed a later backup](bugs/stores/backup-paused-in-its-commit-destroys-a-later-backup.md)
- [A backup to S3 deleted objects named like its data](bugs/stores/backup-to-s3-deletes-files-named-data.md)
- [A backup's manifest could have one copy on HDFS](bugs/stores/backups-manifest-has-too-few-copies.md)
- [A brief outage of S3 let restored controllers drop updates](bugs/stores/brief-s3-outage-lets-restored-controllers-drop-updates.md)
- [The check of a store's copy was reused for other segments](bugs/stores/check-of-a-copy-is-reused-for-other-segments.md)
- [A column that is saved in one store is lost with the workers if its graph's other store has gone](bugs/stores/column-in-a-new-store-is-lost-with-the-old-one.md)
- [A copy of a cluster deleted the original's checkpoints](bugs/stores/copy-of-a-cluster-deletes-the-originals-checkpoints.md)
- [A damaged copy in the store stayed "current"](bugs/stores/damaged-copy-in-the-store-stays-current.md)
- [A default store that was written as a file: URI skipped every check of mounts](bugs/stores/default-store-as-a-file-uri-skips-mount-checks.md)
- [A drain waited for a store that was down](bugs/stores/drain-waits-for-a-store-that-is-down.md)
- [An emptied store stopped an upgraded job](bugs/stores/emptied-store-stops-an-upgraded-job.md)
- [An erased store stayed "current"](bugs/stores/erased-store-stays-current.md)
- [A credential helper that failed for a moment failed the job](bugs/stores/failing-credential-helper-fails-a-job-on-s3.md)
- [A store that came and went cost a batch job its checkpoint](bugs/stores/flapping-store-costs-a-batch-checkpoint.md)
- [A former store kept records that passed for the latest](bugs/stores/former-store-keeps-records-that-pass-for-the-latest.md)
- [A full bucket passed for a forbidden one](bugs/stores/full-s3-quota-passes-for-forbidden.md)
- [A full store freed nothing after a change of leader](bugs/stores/full-store-frees-nothing-after-a-change-of-leader.md)
- [A checkpoint on HDFS was saved with one copy](bugs/stores/hdfs-checkpoint-is-saved-with-one-copy.md)
- [HDFS confirmed backups and updates with two copies](bugs/stores/hdfs-confirms-two-copies.md)
- [One file under two names counted twice](bugs/stores/hdfs-file-under-two-names-counts-twice.md)
- [HDFS could keep too few copies of updates and backups](bugs/stores/hdfs-keeps-too-few-copies-of-updates.md)
- [A lagging Observer NameNode failed commits](bugs/stores/hdfs-observer-namenode-fails-commit.md)
- [A silent DataNode stalled erasure-coded input again and again](bugs/stores/hdfs-silent-datanode-stalls-erasure-coded-input.md)
- [An HDFS file that was never closed was read in part](bugs/stores/hdfs-unclosed-file-is-read-in-part.md)
- [With one of three DataNodes down, only HDFS's superuser could save](bugs/stores/hdfs-user-cannot-save-with-one-datanode-down.md)
- [An heir that changed its store lifted the fence](bugs/stores/heir-that-changes-its-store-lifts-the-fence.md)
- [An heir that was given an earlier store halted for good](bugs/stores/heir-that-is-given-an-earlier-store-halts-for-good.md)
- [A hesitant return to a former store halted the cluster for good](bugs/stores/hesitant-return-to-a-former-store-halts-the-cluster-for-good.md)
- [A jar that the store lost was not written again](bugs/stores/jar-that-the-store-loses-is-not-written-again.md)
- [A job was listed as done before the store had its publication](bugs/stores/job-is-listed-as-done-before-the-store-has-its-publication.md)
- [A killed backup filled its deleted directory again](bugs/stores/killed-backup-refills-the-deleted-directory.md)
- [A late delete could remove a later output on some S3 stores](bugs/stores/late-delete-on-a-store-without-conditions.md)
- [A short outage used up a job's attempts](bugs/stores/late-hdfs-after-power-loss-fails-job.md)
- [A late store let restored controllers serve old data](bugs/stores/late-store-lets-restored-controllers-serve-old-data.md)
- [A leader that died as its store was renamed fenced its own cluster](bugs/stores/leader-that-dies-as-its-store-is-renamed-fences-its-own-cluster.md)
- [The read lease outlasted a suspended machine](bugs/stores/lease-outlasts-a-suspended-machine.md)
- [A jar that was lost from `--checkpoints` was never saved again](bugs/stores/lost-jar-in-checkpoints-is-never-saved-again.md)
- [A move waited 30 s for a store that it did not need](bugs/stores/move-waits-for-a-silent-store.md)
- [A cluster that had been moved by copying never took its records back](bugs/stores/moved-cluster-never-takes-its-records-back.md)
- [Nine elections in an outage stopped the start from the store](bugs/stores/nine-elections-in-an-outage-stop-the-start-from-the-store.md)
- [Old controllers that left a store deleted its later records](bugs/stores/old-controllers-that-leave-a-store-delete-its-later-records.md)
- [One worker without the store stopped all updates](bugs/stores/one-worker-without-the-store-stops-all-updates.md)
- [A replaced cluster took another file system for its store, and answered stale reads](bugs/stores/other-file-system-passes-for-the-store.md)
- [Lost or old owners' files misled an heir](bugs/stores/owners-that-the-store-loses.md)
- [A paused backup replaced a later one](bugs/stores/paused-backup-replaces-a-later-backup.md)
- [`plan` exited with 1 for a mistyped bucket](bugs/stores/plan-exits-with-1-for-mistyped-bucket.md)
- [Reading a jar back held up all updates](bugs/stores/reading-jars-back-stalls-all-updates.md)
- [Records whose block HDFS had lost were not written again](bugs/stores/records-whose-block-hdfs-loses-are-not-written-again.md)
- [A refused start from the store fenced the cluster](bugs/stores/refused-start-from-the-store-fences-the-cluster.md)
- [A cluster that may have been replaced gave a new job its old versions](bugs/stores/replaced-cluster-gives-a-new-job-an-old-version.md)
- [Controllers that had been replaced took the records back](bugs/stores/replaced-controllers-take-the-records-back.md)
- [One request that never ended stopped the records for good](bugs/stores/request-for-the-records-never-ends.md)
- [A restored job forgot its inferred options](bugs/stores/restore-forgets-inferred-options.md)
- [A restore made a directory outside --checkpoints](bugs/stores/restore-makes-a-directory-outside-checkpoints.md)
- [`restore` waited for a mistyped bucket in `--checkpoints`](bugs/stores/restore-waits-for-mistyped-checkpoints-bucket.md)
- [What was restored got no copy in the store](bugs/stores/restored-table-and-job-get-no-copy-in-the-store.md)
- [Going back to a bad copy in the store deleted the good ones](bugs/stores/resume-from-an-emptied-store-deletes-the-good-copies.md)
- [On S3, a repeated request could have a job refused](bugs/stores/s3-bin-is-missed-before-it-is-visible.md)
- [One "NoSuchBucket" to a HEAD left old parts in an output](bugs/stores/s3-denied-head-leaves-old-parts.md)
- [An empty or cut answer from S3 counted as success](bugs/stores/s3-empty-answer-is-taken-for-success.md)
- [A directory on S3 was missed](bugs/stores/s3-empty-object-hides-directory.md)
- [On S3, `logs/` read an object `logs` in place of the directory](bugs/stores/s3-final-slash-reads-object-beside-directory.md)
- ["NoSuchBucket" still passed for an empty directory in a new process](bugs/stores/s3-first-no-such-bucket-passes-for-empty.md)
- [The start of an S3 object was taken for any range of it](bugs/stores/s3-ignored-range-gives-wrong-bytes.md)
- [An S3 key with two slashes in a row stopped the job](bugs/stores/s3-key-with-double-slash-stops-the-job.md)
- [On S3, a late request left a tombstone among the parts](bugs/stores/s3-late-copy-leaves-tombstone-in-output.md)
- [A late delete could remove a saved checkpoint file](bugs/stores/s3-late-delete-removes-saved-checkpoint.md)
- [On S3, a very late request could have a commit given up](bugs/stores/s3-late-put-gives-up-a-commit.md)
- [One "NoSuchBucket" in a listing left out input](bugs/stores/s3-no-such-bucket-drops-input.md)
- [One stray 404 from S3 left out input, or left old parts in an output](bugs/stores/s3-stray-404-drops-input.md)
- [A second upgrade took the records of the first](bugs/stores/second-upgrade-takes-the-records-of-the-first.md)
- [A service read a version that had long been replaced](bugs/stores/service-reads-a-long-replaced-version-while-a-change-waits-for-the-store.md)
- [A serving job failed although its store had everything](bugs/stores/serving-job-fails-though-its-store-is-current.md)
- [A silent store held up a backup to another place](bugs/stores/silent-store-holds-up-a-backup-to-another-place.md)
- [A slow former store lifted the fence](bugs/stores/slow-former-store-lifts-the-fence.md)
- [One stalled upload to S3 stopped all updates](bugs/stores/stalled-upload-to-s3-stops-all-updates-for-good.md)
- [A start from the store never ended beside a copy's records](bugs/stores/start-from-the-store-never-ends-beside-a-copys-records.md)
- [Stopping a replaced YARN cluster deleted its heir's store](bugs/stores/stopping-a-replaced-yarn-cluster-deletes-its-heirs-store.md)
- [The store dropped a column before it had the next](bugs/stores/store-drops-a-column-before-it-has-the-next.md)
- [The store's copy lay under the leader's bare mount point](bugs/stores/store-is-a-bare-mount-point-of-the-leader.md)
- [A store that was put back under a running cluster](bugs/stores/store-is-put-back-under-its-records.md)
- [Two sets of controllers of one cluster could both lead](bugs/stores/store-is-put-back-under-replaced-controllers.md)
- [A store whose URI ended in a slash could not be started from](bugs/stores/store-uri-with-a-final-slash-cannot-be-started-from.md)
- [A column in the store was lost with its graph, which was not](bugs/stores/stored-column-is-lost-with-its-unstored-graph.md)
- [A submission waited without limit while its job ran](bugs/stores/submission-waits-without-limit-while-its-job-runs.md)
- [A table stays with a store that never took it](bugs/stores/table-stays-with-a-store-that-never-took-it.md)
- [Three lost workers lost updates despite a store](bugs/stores/three-lost-workers-lose-updates-despite-a-store.md)
- [A commit never finished on a store that throttles](bugs/stores/throttled-commit-on-s3-never-finishes.md)
- [Two clusters shared a job's directory in the store](bugs/stores/two-clusters-share-a-jobs-directory-in-the-store.md)
- [An upgrade can bind a job's store to a bare mount point](bugs/stores/upgrade-binds-the-store-to-a-bare-mount-point.md)
- [The upgrade gave no store to a job that began under 0.1.0, nor to a batch job](bugs/stores/upgrade-gives-no-store-to-a-job-of-0.1.0.md)
- [An upgrade took a bare mount point for the store if one worker was late](bugs/stores/upgrade-takes-a-bare-mount-point-if-one-worker-is-late.md)
- [After an upgrade, one dead worker of three stops a job's updates](bugs/stores/upgrade-with-a-dead-worker-stops-updates.md)
- [`backup --verify` exited with 1 for a mistyped bucket](bugs/stores/verify-exits-with-1-for-mistyped-bucket.md)
- [One failed request to WebHDFS cost a recovery](bugs/stores/webhdfs-check-bypasses-failover.md)
- [`webhdfs://` failed for want of a class](bugs/stores/webhdfs-lacks-a-class.md)
- [Through WebHDFS, a file that was never closed was read in part](bugs/stores/webhdfs-unclosed-file-is-read-in-part.md)
- [Workers that were lost during a restore left a dead job](bugs/stores/workers-lost-in-a-restore-leave-a-dead-job.md)

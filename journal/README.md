# Journal

Why things are as they are. An entry gives the problem, the options, the numbers and the wrong guesses. Its figures
are those of the day it was written, often from a busy machine. The line under its title says whether it still stands. Paths and class names in it are also those of its day.

## Standing decisions

An optimisation stays only while it saves 5% of a job in paired runs, or protects a promise. Sizes are lines of main Java code without blanks, comments and imports,
counted when its row was last changed, over the mechanism's own classes. They leave out its calls elsewhere, and "not counted" means that it has no class of its own.

| Mechanism | Measured gain | Lines | Remove it when |
|---|---|--:|---|
| [One scan, and local files for input](one-input-mechanism.md) | K-means runs in 400 MiB, in 8.8 s against 6.0 with ample memory | 1,216 | Never: every input uses it |
| [A graph's load as an external sort](sorted-rows.md) | 500M links load in 1,500 MiB. It used 30 to 40% more processor time than the load in memory | 2,213 | Never, while edges may exceed the heap |
| [The edge layout, in files](layout-in-files.md) | A round is about 6 times as fast as with plain updates ([costs](../docs/costs.md)). 500M links in 1,500 MiB take 1.2 times as long as with ample memory | 2,959 | Plain updates come within 5% of it |
| [Rounds that leave out pages without links](layout-in-files.md) | 8 to 18% of PageRank on `crawl` | Not counted | Real crawls gain under 5% |
| [Text ids by an external sort](text-ids-on-disk.md) | URLs need not fit in memory. They take [about three times](text-ids-in-waves.md) as long as numbers | 2,757 | Inputs arrive numbered |
| [Saved graphs and changes](saved-graphs.md) | The next night loads in 23% of the time at 400M links a machine | 542 | No graph is read twice |
| [A parser for lines of plain numbers](text-parser.md) | 17 ns a link against 27 | 214 | Parsing is under 5% of a job |
| [Parquet written by column](parquet-output.md) | 7.3 bytes a line against 12.0; 1.6 s against 3.5 | 158 | The library's own writer is as fast |
| [Our own formatting of integers](parquet-output.md) | The generator takes 2.6 processor seconds against 6.4 | 49 | The JDK's is as fast |
| [Combining updates at the sender](plain-updates.md) | Not measured alone. With that entry's other changes, plain updates are 1.6 to 3.3 times as fast | 338 | A part of it saves under 5%, and protects no hot key's owner |
| [Adding maps of counts without building them](merging-objects.md) | Label propagation takes 31 s against 55 with a merge of its own | 60 | It saves under 5% of such a job |
| [Shared requests for large values](three-table-jobs.md) | A block product sends 0.27 GB against 1.08. No time is saved on one machine | 31 | A paired run gains under 5% |
| [Leaving repeated keys out of a `fetch`](three-table-jobs.md) | 91 core-seconds against 106, in a job of many small rounds | Not counted | It saves under 5% of such a job |
| [Growing a large heap only when needed](three-table-jobs.md) | 8 GB against 34, and 124 core-seconds against 152 | Not counted | The JDK's default does as well |
| [Fewer thread hand-offs in a round](hand-offs.md) | `paths` on a road grid takes 16.7 s against 26.5, in single runs | Not counted | They save under 5% of such a job |
| [Two hops for light rounds](optimisations-on-and-off.md) | An empty round on 100 VMs takes 84 ms against 158 | 23 | It saves under 5% of a job of light rounds |
| [A vote to end a round without messages](optimisations-on-and-off.md) | The same round takes 64 ms against 84 | 41 | The same |
| [Compiler directives](optimisations-on-and-off.md) | 6% of a job on 16 cores, and 12% on one | Not counted | A new JDK brings that under 5% |
| [Start-up caches](start-up.md) | A tiny job takes 2.9 to 3.5 s against 3.7 to 4.5 | Not counted | They save under 5% of a small job |
| [Distance bounds in k-means](kmeans-arithmetic.md) | About twice as fast on clustered data; little on uniform data | 75 | Real data gains under 5% |
| [A checkpoint gets the processor first](checkpoint-first.md) | A checkpoint takes 1.6 s against 2.2. The job is no faster | 45 | A checkpoint need not be shorter than a round |
| [Smaller shares for slow readers](shares-by-speed.md) | The load of 40B links takes 123 to 141 s against 153, in single runs | 60 | Machines differ so little that it saves under 5% of a job |
| [Direct I/O for temporary files](direct-io.md) | A gigabyte takes 0.1 s of a core against 0.8 to 2.2. Not measured in pairs for a whole job | 160 | Edges fit in memory, or the kernel's cache resists a cyclic scan |
| [Totals as differences](totals-as-differences.md) | 15% of a round on `crawl` and 7% on `web`, on 100 VMs | 70 | Bytes are so cheap that it saves under 5% of a job |
| [Merging received totals together](totals-as-differences.md) | 5% of a round on `web` and 4% on `crawl`, on 100 VMs. That is under 5% of the job | 101 | A second paired run confirms a gain under 5% |
| [Committing output in the background](main-job-on-vms.md) | 7% of a light job on 100 VMs | Not counted | It saves under 5% of such a job |
| [Striped checkpoints](stripes.md) | A checkpoint takes 0.61 s against 0.91 | 96 | Three copies cost a job under 5% more |
| [Hedged writes of checkpoints](slow-holders.md) | Not measured in pairs. Without them, one full disk stopped a serving job for 186 s | 89 | Never: a promise depends on them |
| [Direct I/O for checkpoints](slow-holders.md) | The slowest writer takes 167 ms against 255. Not measured for a whole job | 78 | It saves under 5% of a job |
| [One store for saved files](one-store.md) | Not measured. It replaced two rules of retention and two schedulers | 1,700 | Never: a promise depends on it |
| [A long history saved in pages](one-store.md) | A neighbouring job's slowest save takes 0.09 s against 3.9 | 100 | Histories leave the metadata store |
| [Leaving out slow and faulty machines](judging-machines.md) | On 16 VMs a slow machine costs a job of 58 s up to 22 more. With none, one slow disk or link [made the job over 3 times as long](slow-machines.md) | 682 | It costs healthy clusters more than it saves others |
| [Heartbeat relays](heartbeat-relays.md) | 66 connections at a controller against 1,001, in simulation | 216 | A one-core controller can hear 1,000 workers directly |
| [Going around silent DataNodes](silent-datanode.md) | Writing past one takes 4 s against about 68 | 199 | Hadoop's client does as well |
| [Output to DataNodes that are already in use](hdfs-output.md) | Not measured | 201 | A paired run on hundreds of machines gains under 5% |
| [Keeping finished parts of an output](hdfs-output.md) | 25 and 50 of 64 parts were kept after a death. Not measured in pairs | 168 | It saves under 5% of a job with a death during output |
| [Processes for each job](isolation.md) | Twelve hostile jobs made no other job recover. Light rounds cost 22% more | 1,494 | Never: a promise depends on them |
| [The guard against old disks](old-disks.md) | Not measured: it is for safety | 287 | ZooKeeper gives that guarantee itself |
| [Claims on an output](output-ownership.md) | Without them, 5 of 80 pairs of rival jobs both succeeded | 139 | Never: a promise depends on them |
| [Leasing URLs as fast as a crawler reads](client-limits.md) | Beside unread calls a crawler keeps 68 to 82% of its leases, against 31 to 64% | 31 | Leases are shared fairly between clients |
| [Jars on the controllers' disks](jars.md) | Not measured: they keep jars from filling the metadata store | 477 | Jars come from a shared store |

## The model

- [api](api.md): code does not travel, handles are values, and a recovered program is replayed.
- [input-tables](input-tables.md): the three interfaces on which graphs are a library, and how the engine finds them.
- [first-use](first-use.md): what got in the way of someone who had only the guides, and what was changed.
- [debugging-and-the-client](debugging-and-the-client.md): `run --debug` on real processes, and a client that works inside Spark.
- [table-stores](table-stores.md): how tables are laid out, so that a checkpoint costs what changed and stops no round.
- [three-table-jobs](three-table-jobs.md): three jobs that lose to one thread; the growth of large heaps, and shared reads.
- [merging-objects](merging-objects.md): a hash table against radix partitioning, a merge for counts, and splitting large sites.
- [plain-updates](plain-updates.md): combining, packing and merging updates that do not follow edges; `put`, `fetch` and `keep`.

## The main job

- [baseline](baseline.md): the commit that later speed is measured against, and the gain since.
- [text-parser](text-parser.md): parsing links at about a gigabyte a second, and why without the Vector API.
- [input-formats](input-formats.md): one reader for text, CSV and Parquet; splitting CSV exactly; libraries that lose the end of a file.
- [one-input-mechanism](one-input-mechanism.md): one scan and one temporary file for all inputs; what `--memory` bounds.
- [sorted-rows](sorted-rows.md): one load for every input, as an external sort that sorted input skips; ranges; `plan`.
- [load-memory](load-memory.md): recycled pages for a load; what the check of memory missed; resuming a first scan.
- [saved-graphs](saved-graphs.md): saving rows rather than the layout, and changes as a precedence in the merge.
- [rows-and-filters](rows-and-filters.md): a page with its list of links, leaving links out, hosts, and weights of any magnitude.
- [crawl-generator](crawl-generator.md): a generated crawl with very large sites, of which any part can be made alone.
- [parquet-output](parquet-output.md): Parquet written by column, the encoding that Spark cannot read, and formatting numbers with the JDK.
- [graph-loading](graph-loading.md) (replaced): parse first and cut afterwards, and what is loaded again after a death.
- [uneven-machines](uneven-machines.md) (replaced): sharing work by speed, reading where the data lies, and moves that do not pay.
- [text-ids](text-ids.md) (replaced): an exact, distributed dictionary in front of the loader, and what it keeps so that a death is cheap.
- [text-ids-in-waves](text-ids-in-waves.md): making 400M links a machine fit the disks; where the time of URLs goes, and why they compress poorly.
- [text-ids-on-disk](text-ids-on-disk.md): numbering URLs by an external sort, against fingerprints and a directory; names in saved graphs.
- [pagerank-bottlenecks](pagerank-bottlenecks.md) (replaced): PageRank's bottlenecks in the order found, and those that are left.
- [edge-layout](edge-layout.md): 16-bit slots, rows grouped by length and propagation blocking; loading in little memory.
- [layout-in-files](layout-in-files.md): the layout in blocks of local files, within a budget; leaving pages without links out of a round.
- [optimisations-on-and-off](optimisations-on-and-off.md): ten optimisations timed on and off, and which were removed.
- [earlier-ranks](earlier-ranks.md): when starting PageRank from earlier ranks pays.
- [relays](relays.md): combining at the relay without a cost to recovery, and choosing between one hop and two.
- [output-format](output-format.md): formatting and compressing ranks, where bytes cost more than digits.
- [start-up](start-up.md): what starting six JVMs costs, and the caches that shorten it.
- [scale](scale.md): what broke first on 8, 64, 600 and 1,000 machines.
- [performance-first-results](performance-first-results.md) (replaced): the first figures on one machine, beside Spark and under faults.
- [loading-on-uneven-machines](loading-on-uneven-machines.md) (replaced): work stealing and shares by speed, and why they have not yet shortened the load.
- [bytes-of-a-round](bytes-of-a-round.md) (replaced): totals as differences from the last round; why a 2D partition and cheaper checkpoints were not built.
- [hundred-machines](hundred-machines.md): the main job on 100 machines, the aims that it met and missed, a failure for lack of memory, and where its time goes.
- [shares-by-speed](shares-by-speed.md): smaller shares for slow readers, and why fast ones get no more.
- [direct-io](direct-io.md): temporary files that bypass a page cache which is too small for them.
- [totals-as-differences](totals-as-differences.md): fewer bytes in a round, measured by switching the coding in alternate rounds.
- [main-job-on-vms](main-job-on-vms.md): the main job after the move to files: it finishes on a crawl, and is no faster on `web`; a load that failed.
- [open-failures](open-failures.md): the leads, simulator seeds and checks that are still open, and what is known of each.
- [scale-first-results](scale-first-results.md) (replaced): the first figures on 8 to 600 machines, against the aims of the time.
- [cluster-benchmarks](cluster-benchmarks.md): unattended tables of faults on many machines, and the run beside Spark on eight.

## Faults

- [snapshot-cut](snapshot-cut.md): why a checkpoint cuts at a barrier, and is written behind later rounds.
- [output-commit](output-commit.md): why a deposed leader can change nothing in an output, even on S3.
- [output-ownership](output-ownership.md): one job at a time in an output, under any name and from any cluster.
- [overwrite](overwrite.md): why `--overwrite` has a list of what it may remove, and not of what it must keep.
- [jars](jars.md): jars by content on the controllers' disks, and the outage that put them there.
- [misuse-and-limits](misuse-and-limits.md): calls from other threads, values larger than a frame, and inputs that change.
- [stripes](stripes.md): what a checkpoint costs on one core, and which ways of making it cheaper paid.
- [checkpoint-first](checkpoint-first.md): why a checkpoint gets the processor before the next round, and what that does not save.
- [slow-holders](slow-holders.md): backup writes round a slow or full disk, direct I/O, and what a checkpoint pins.
- [under-replicated-files](under-replicated-files.md): why a checkpoint can be rejected, and why a restarted controller waits longer for holders.
- [one-store](one-store.md): one rule of retention and one scheduler of copies; why a restored checkpoint and the last round are not saved.
- [backups](backups.md): copying the recorded checkpoint, and why the client writes the manifest.
- [published-tables](published-tables.md): tables that outlive their jobs, and lookups with no index in memory.
- [re-replication](re-replication.md): repairing and moving saved data with no job running; a controller with a full disk.
- [slow-machines](slow-machines.md): one detector for slow processors, disks and links, and what a job does about them.
- [judging-machines](judging-machines.md): leaving a machine out by the waiting that it causes, blaming a machine before its job, and 600 workers joining at once.
- [recovery-after-power-loss](recovery-after-power-loss.md): where a minute went on a starved machine, and reading ahead in a restore.
- [membership](membership.md): who is dead, slow or out of reach, and one remedy for all three.
- [heartbeat-relays](heartbeat-relays.md): how controllers hear 1,000 workers on 66 connections, and how an empty round ends.
- [leadership](leadership.md): who leads, and how a former leader is fenced.
- [old-disks](old-disks.md): keeping a controller with an old or empty disk from voting.
- [silent-datanode](silent-datanode.md): getting past a dead DataNode in seconds, where Hadoop takes a minute.
- [hdfs-output](hdfs-output.md): keeping HDFS to paths that are in use, and writing only the parts that are missing.
- [split-boundaries](split-boundaries.md): why a split that is read where it lies still opened new paths.
- [full-heap](full-heap.md) (replaced): why no JVM could be protected from a kernel that fills its heap.
- [isolation](isolation.md): a job's code in drivers and executors of its own, their memory, and what they cost.
- [light-rounds](light-rounds.md): thread wake-ups and messages in a round that does little.
- [hand-offs](hand-offs.md): fewer hand-offs between threads in a round, compile thresholds, and combining a light round's updates.
- [simulator](simulator.md): the real engine on a seeded network, disk and clock, and the bugs that it found.

## Processes and clients

- [network-and-loop](network-and-loop.md): one event loop, one copy of a frame, one pinned certificate.
- [credentials](credentials.md): the authority that replaced that certificate, with roles and revocation.
- [client-limits](client-limits.md): bounding what a client can make a server hold, without shutting others out.
- [http-api](http-api.md): HTTP on the main port, forwarding with the caller's identity, and when `--attach` takes two jobs for one.
- [client](client.md): finding the leader, and saying truthfully whether a failed update may have counted.
- [dashboard](dashboard.md): the dashboard, metrics and hot keys, and what they cost.
- [plan](plan.md) (replaced): foreseeing a job's memory from a sample of its input.
- [yarn](yarn.md): controllers with fixed addresses and nodes with lasting disks, in containers that have neither.

## Other jobs

- [records](records.md): tables of records that a job parses itself, vectors from Parquet, and several outputs.
- [kmeans-arithmetic](kmeans-arithmetic.md): k-means that is fast, and gives the same bits everywhere.
- [components-and-paths](components-and-paths.md): less work in each round on graphs as deep as road maps, and components with hashed ids.
- [graph-jobs](graph-jobs.md): gathering neighbours, vectors along edges, and the jobs and examples against plain loops and Spark.
- [frontier-layout](frontier-layout.md): 100M URLs in queue order, in a hash table.
- [frontier-retries](frontier-retries.md): commands that arrive twice, or are answered late.
- [frontier-api](frontier-api.md): listing, limiting and deleting a crawl, and which version of the API is served.
- [frontier-load](frontier-load.md): the frontier's rates and latencies, what was changed for them, and what falls short.

## The code

- [code-review](code-review.md): what reading the whole tree again found, what it broke, and what it cost.
- [vocabulary-and-layout](vocabulary-and-layout.md): standard terms in place of invented ones, the modules, and lines of code before and after.
- [core-duplicates](core-duplicates.md): what the store, the coordinator and the network had twice, and the near-duplicates that were kept.
- [release](release.md): Maven artifacts before publication, the rule for stored state, and what a new reader found in the guides.

## Bugs

One entry for each bug since 13fc7636: who found it, its cause, the fix, its test and its cost. They are fixed unless marked. [What they cost together](cost-of-the-fixes.md) has the measurements.
The names in the entries are those of cases that show the bugs on real processes. [`verification/cases`](../verification/cases/README.md) keeps those of open bugs, and of all that testers have found since that review.

- [A witness that joined while a controller was down was not waited for](added-worker-is-not-awaited.md)
- [Almost sorted input loaded for ever](almost-sorted-input-loads-forever.md)
- [`--attach` guessed which arguments are relative paths](attach-depends-on-files-in-working-directory.md)
- [`--attach` succeeded although the table was lost](attach-succeeds-for-lost-table.md)
- [A backup that was copied over a controller's files still passed for a restart](backup-copied-over-controllers-undoes-update.md)
- [A damaged jar on the leader's disk failed every backup of its job](backup-fails-for-leaders-damaged-jar.md)
- [A backup of a cancelled job waited for a mount](backup-of-cancelled-job-waits-for-a-mount.md)
- [The backup of a long history killed the controllers](backup-of-long-history-kills-controllers.md)
- [A backup turned to a later job of the same name](backup-switches-to-later-job-of-the-name.md)
- [A backup waited for missing credentials](backup-waits-for-missing-credentials.md)
- [A bad record was taken for a missing file, and a wrong path for an outage](bad-record-is-taken-for-a-missing-file.md)
- [A batch job failed when its checkpoint could not be read from its store](batch-job-fails-without-its-checkpoint-store.md)
- [A bracket in an input's path made the check for mounts quadratic](brackets-and-empty-directories-stall-load.md)
- [On one machine, a brief loss of the mount can cost a batch job its checkpoint](brief-loss-of-mount-costs-batch-checkpoint.md)
- [A restore failed while the workers lacked the backup's mount](brief-loss-of-mount-fails-restore.md)
- [`--by host` gave other hosts and counts on a saved graph](by-host-bad-records-differ.md)
- [`--by host` on a saved graph counted tables for every page](by-host-of-saved-graph-is-refused.md)
- [A job that was cancelled during its admission could still run](cancel-during-admission-is-forgotten.md)
- [`cancel` accepts a failed commit while no machine has its mount](cancel-gives-up-a-commit-that-nobody-has-mounted.md) (open)
- [A job could not be cancelled while its output store hung](cancel-hangs-on-hung-output-store.md)
- [An ended job's checkpoints stayed if the leader and one worker lacked the mount](cancel-leaves-checkpoints-if-worker-lacks-mount.md)
- [A job that caught an error went on to a wrong answer](caught-exact-sum-overflow-gives-wrong-sum.md)
- [A certificate was dated before the slow part of making it](certificate-is-dated-too-early.md)
- [Files that only seemed empty were taken for no data](changes-cut-to-no-bytes-are-ignored.md)
- [A leader without the mount made the job's checkpoint directory on its own disk](checkpoint-directory-under-empty-mount-point.md)
- [A checkpoint of many segments could not be restored](checkpoint-of-many-segments-cannot-be-restored.md)
- [A checkpoint of PageRank takes longer than a round](checkpoint-takes-longer-than-a-round.md) (open)
- [Among three jobs, loans of memory formed a circle, and a lender failed](circle-of-loans-fails-a-lender.md)
- [Clients with short timeouts never left a silent controller](clients-never-leave-silent-controller.md)
- [Cluster directories were readable by every user](cluster-directory-is-readable-by-everyone.md)
- [`cluster init` and `cluster up` overwrote keys](cluster-init-overwrites-keys.md)
- [`cluster up` failed if a state directory was a symbolic link](cluster-up-fails-for-linked-state-directory.md)
- [A commit was finished over old parts that had been copied back](commit-mixes-parts-copied-back-without-marker.md)
- [What is not text was read as text if it was compressed](compressed-utf16-is-read-as-garbage.md)
- [On a user's ensemble, a new controller was listed before it had the jobs' jars](controller-is-listed-before-it-has-jars.md)
- [A controller with a bad disk misjudged who could replace it](controller-misjudges-its-replacements.md)
- [A copied CSV with timestamps stopped an upgraded job](copied-csv-with-timestamps-stops-upgraded-job.md)
- [The leader ignored the report of a copy that broke off](copy-that-breaks-off-is-not-reported.md)
- [A serving job built on a corrupt file in `--checkpoints`](corrupt-file-in-checkpoint-store.md)
- [A serving job on two workers never failed of its own bug](crashing-service-on-two-workers-never-fails.md)
- [Damaged zstd and Parquet were read, although Hadoop's checksums showed the damage](crc-file-is-ignored-for-zstd.md)
- [`--removed` and `--seeds` were read without the options for CSV](csv-options-skip-removed-and-seeds.md)
- [A gateway that was cut off deleted later URLs](cut-off-gateway-deletes-later-urls.md)
- [A worker that is cut off is waited for by every file, job and table](cut-off-worker-is-waited-for-once-per-file.md)
- [Under systemd, a controller that could not bind its dashboard stayed down](dashboard-port-in-use-stops-controller-for-good.md)
- [A disk that failed under a live worker was never repaired](dead-disk-is-never-repaired.md)
- [A folder beside `--state` opened a debugger port](debug-folder-beside-state-opens-debugger.md)
- [Declarations that differed between nodes went unnoticed](declarations-differ-between-nodes-unnoticed.md)
- [An update that waited at a paused controller counted in a later job](delayed-update-counts-in-later-job.md)
- [A deleted checkpoint directory made a batch job leave out healthy workers](deleted-checkpoint-directory-evicts-healthy-workers.md)
- [A deleted checkpoint directory stopped a batch job's checkpoints, and a drain](deleted-checkpoint-directory-stops-checkpoints-and-drain.md)
- [`link/../x` named another file than it does to the system](dot-dot-after-symlink-names-another-directory.md)
- [`drain` returned while its worker had the third copy of the records](drain-does-not-wait-for-the-next-witness.md)
- [`drain` returned while the worker had the third copy of a jar](drain-leaves-jar-with-two-copies.md)
- [A drain took a published table from three copies to one](drain-takes-table-down-to-one-copy.md)
- [A worker that was drained for its full disk later became the only link](drained-full-disk-becomes-a-link.md)
- [A worker that was drained for its full disk was awaited for an hour](drained-full-disk-is-awaited-for-an-hour.md)
- [A worker that has just been drained is awaited after two lost disks](drained-worker-is-awaited-after-two-lost-disks.md)
- [`drain` gave up the only disk that led to the witness](drained-worker-was-the-only-link.md)
- [An emptied S3 prefix passed for a missing mount](emptied-s3-prefix-passes-for-missing-mount.md)
- [Controllers waited in silence once a user's ensemble was erased under them](erased-ensemble-refuses-sessions-for-ever.md)
- [An executor that had lost its mount took the checkpoint for lost](executor-without-mount-takes-checkpoint-for-lost.md)
- [An export lost the names of columns](export-loses-column-names.md)
- [An export wrote line breaks in ids as they were](export-writes-line-breaks-of-ids.md)
- [After a failed candidacy, no standby took over from a paused leader](failed-candidacy-leaves-no-leader.md)
- [A commit that stopped half way left neither output](failed-commit-destroys-old-output.md)
- [A failed job could not be backed up after its controllers had lost its jar](failed-job-cannot-be-backed-up-after-disk-loss.md)
- [A failing holder made the other workers look cut off](failing-holder-makes-others-look-cut-off.md)
- [A failover during a drain that waits stops a serving job](failover-during-waiting-drain-stops-serving-job.md)
- [A file with a glob's own name hid all that the glob matched](file-named-like-the-glob-hides-matches.md)
- [`file://localhost/dir` was taken for a relative path](file-uri-with-host-names-another-directory.md)
- [A file whose name is not UTF-8 was skipped](file-with-non-utf8-name-is-skipped.md)
- [Many filtered counts held up another client's listing](filtered-counts-hold-up-listings.md)
- [`*/logs/` also read files named `logs`](final-slash-after-glob-reads-files.md)
- [One answer had more than `max_urls_per_queue`](frontier-answer-exceeds-max-urls-per-queue.md)
- [One bad URL ended a stream](frontier-bad-url-ends-the-stream.md)
- [A late checkpoint broke a queue's delay](frontier-delay-broken-by-late-checkpoint.md)
- [One crawler's filters stopped the frontier for all others](frontier-filter-stalls-all-crawlers.md)
- [A lease could end while its extension waited](frontier-lease-ends-while-extension-waits.md)
- [A lease ran out while its URL waited in the gateway](frontier-lease-runs-out-inside-gateway.md)
- [A repeated completion undid a later one](frontier-repeat-undoes-later-completion.md)
- [A repeat with its metadata in another order was taken as new](frontier-repeat-with-reordered-metadata.md)
- [Two frontiers with one submission number had one gateway](frontiers-with-one-submission-share-a-gateway.md)
- [On a user's ensemble, a controller with a full disk led](full-controller-leads-on-outside-zookeeper.md)
- [With every disk full, a job that could not load took too long to say so](full-disks-are-reported-too-late.md)
- [A job was killed for its garbage](garbage-counts-as-memory-in-use.md)
- [A job was killed for garbage that outran a collection](garbage-of-two-threads-kills-job.md)
- [A gateway that was cut off did not learn that its crawler had left](gateway-misses-that-crawler-left.md)
- [`generate --part` deleted other programs' files](generate-part-deletes-spark-file.md)
- [A frontier setting that was given up could displace a later one](given-up-setting-displaces-a-later-one.md)
- [A glob was refused because of the job's own output](glob-is-refused-for-the-jobs-own-output.md)
- [A glob left out an unfinished output, or was refused for the job's own](glob-leaves-out-uncommitted-named-output.md)
- [Globs read other files than they named](glob-matches-other-files.md)
- [A glob with a final slash also read plain files](glob-with-final-slash-reads-files.md)
- [Going back a release failed every job with a jar](going-back-a-release-fails-jar-jobs.md)
- [Going back to 33b22c0c stranded a serving job whose input had a new time](going-back-strands-serving-job-on-touched-input.md)
- [Files named `*.tsv.gzip` were split at spaces](gzip-suffix-is-not-understood.md)
- [A checkpoint on HDFS was saved with one copy](hdfs-checkpoint-is-saved-with-one-copy.md)
- [One file under two names counted twice](hdfs-file-under-two-names-counts-twice.md)
- [HDFS could keep too few copies of updates and backups](hdfs-keeps-too-few-copies-of-updates.md)
- [A lagging Observer NameNode failed commits](hdfs-observer-namenode-fails-commit.md)
- [A silent DataNode stalled erasure-coded input again and again](hdfs-silent-datanode-stalls-erasure-coded-input.md)
- [An HDFS file that was never closed was read in part](hdfs-unclosed-file-is-read-in-part.md)
- [A table was published with one copy after broken paths had healed](healed-cut-leaves-one-copy.md)
- [`-h` or `--help` in the place of a value exited with 0](help-in-place-of-a-value-exits-with-0.md)
- [A hidden file made a list of vertices pass for edges](hidden-file-spoils-common-crawl-layout.md)
- [An HTTP drop ignored a version in its body](http-drop-ignores-version-in-body.md)
- [HTTP ended a `top` that took over 60 s](http-ends-a-long-top.md)
- [A key of 10 MB looked like an outage to Python](huge-key-looks-like-an-outage-to-python.md)
- [A huge vertex failed `cdlp` and `lcc` with "integer overflow"](huge-vertex-overflows-an-integer.md)
- [A hung disk held up a load for ever](hung-disk-in-load-hangs-job.md)
- [A leader whose disk hung stopped the cluster](hung-disk-of-leader-stops-cluster.md)
- [With a standby's disk hung, restarting the leader stopped the cluster](hung-standby-blocks-election-after-leader-restart.md)
- [Import dropped links for weights that no job used](import-drops-links-for-unused-weights.md)
- [After a failover, adding a worker to end a drain stops all saving](inherited-waiting-drain-stops-saving.md)
- [An interrupted fault check filled the machine's own disk](interrupted-check-fills-the-machines-disk.md)
- [An interrupted `generate --overwrite` left neither output](interrupted-generate-leaves-neither-output.md)
- [A jar that fitted only the leader's disk stopped the cluster](jar-that-fits-only-the-leader-stops-the-cluster.md)
- [Without a locale, the Java client refused a path beyond ASCII for checkpoints](java-checkpoints-beyond-ascii-need-a-locale.md)
- [After a cluster was erased, a running client read another table](java-client-reads-other-table-after-restore.md)
- [A `file:` URI from the Java client skipped the checks for a missing mount](java-file-uri-skips-mount-checks.md)
- [Single lookups outlasted the client's time limit](java-lookups-outlast-their-timeout.md)
- [Without a locale, the Java client garbles the directory of a relative path](java-relative-checkpoints-go-astray-without-locale.md)
- [Different ids and keys were taken for one in the Java client](java-update-ids-collide-on-surrogates.md)
- [A job failed for full disks before it had tried the one with room](job-fails-before-it-has-tried-every-disk.md)
- [A job that kept more than an equal share failed for another's garbage](job-that-fits-fails-for-a-neighbours-garbage.md)
- [A job without checkpoints waited for a slow machine to its end](job-without-checkpoints-keeps-slow-machine.md)
- [A job without checkpoints could start again without end](job-without-checkpoints-starts-again-without-end.md)
- [A kept part no longer matched the kernel's other output](kept-part-misaligns-two-outputs.md)
- [`forEachChanged` visited the unchanged entries of a kept table](kept-table-shows-unchanged-entries.md)
- [A kernel's argument leaked between partitions](kernel-argument-leaks-between-partitions.md)
- [The cost that k-means reports varied in its last digit](kmeans-cost-varies-in-last-digit.md)
- [k-means crashed on vectors in a struct](kmeans-crashes-on-vector-in-struct.md)
- [The sums of k-means outgrew a message](kmeans-fails-on-widely-spread-values.md)
- [A file of vectors that was added before a recovery went unnoticed](kmeans-misses-file-added-before-recovery.md)
- [Kubernetes could evict a second controller before the first voted](kubernetes-budget-evicts-second-controller.md)
- [On Kubernetes, every start of a controller counted as a new disk](kubernetes-fs-group-makes-a-new-disk.md)
- [A worker that lagged by less than the margin was never left out](lagging-worker-is-never-left-out.md) (fixed in part)
- [Nothing could be saved where a file system has large blocks](large-block-file-system-saves-nothing.md)
- [A large cluster refused a graph that `plan` accepted](large-cluster-refuses-what-plan-accepts.md)
- [A large input had too many splits for one message](large-input-has-too-many-splits.md)
- [Jobs with large jars were refused while a controller was down](large-jars-fill-metadata-while-a-controller-is-down.md)
- [A large lookup failed on healthy disks](large-lookup-fails-on-healthy-disks.md)
- [With much metadata and a slow network, no leader was ever established](large-metadata-never-elects.md)
- [A short outage used up a job's attempts](late-hdfs-after-power-loss-fails-job.md)
- [An input that was mounted late on every machine failed its job](late-mount-everywhere-fails-job.md)
- [A mount that was late on every machine failed a job that had not loaded](late-mount-fails-job-that-has-not-loaded.md)
- [A layout that seemed to fit filled the heap](layout-that-seems-to-fit-fills-heap.md)
- [A leader without the mount of `--checkpoints` stopped a serving job](leader-without-checkpoint-mount-floods-store.md)
- [A leader without the mount of `--checkpoints` missed lost files](leader-without-checkpoint-mount-misses-lost-files.md)
- [A new leader without the mount of an output failed its commit](leader-without-mount-fails-inherited-commit.md)
- [A leader without the mount of a new job's files refused the job](leader-without-mount-refuses-new-job.md)
- [A leak in one job fails a steady job that has borrowed from it](leak-in-lender-fails-steady-borrower.md)
- [What was left under a mount point hid that the leader lacked the mount](leftovers-hide-a-missing-mount.md)
- [A glob left out a link into a mount that the leader lacked](link-into-missing-mount-is-left-out.md)
- [An unreadable `lost+found` hid a missing mount within an input](lost-and-found-hides-missing-mount.md)
- [A marker under a mount point hid that a part of the input was not mounted](marker-hides-missing-mount-within-input.md)
- [A mistyped glob over many empty directories timed out](mistyped-glob-over-empty-directories-times-out.md)
- [Asking workers about a mount took a large cluster over its bound on connections](mount-poll-opens-too-many-connections.md)
- [An outage of the job's store failed a restore that had copied everything](outage-of-input-store-fails-restore.md)
- [A replaced worker that came back answered for the one that had taken its name](replaced-worker-answers-for-its-namesake.md)
- [A pause of the other workers let a restore pass under a mount point](paused-workers-let-restore-pass-under-mount-point.md)
- [Resets of the leader's connections made a repair leave two copies](resets-make-repair-drop-a-copy.md)
- [`restore` waited for a mistyped bucket in `--checkpoints`](restore-waits-for-mistyped-checkpoints-bucket.md)
- [A restored job failed if its program had used a published table's version](restored-job-fails-for-new-table-version.md)
- [`resume` took a directory under a mount point for the shared one](resume-takes-leftover-for-shared-directory.md)
- [A restore from a machine without the mount of `--checkpoints` fails late](restore-without-checkpoints-mount-fails-late.md) (open)
- [A restore succeeded with its only copy under an empty mount point](restore-leaves-only-copy-under-mount-point.md)
- [The event `loaded` counted no bad records if ids were numbers](loaded-event-counts-no-bad-records.md)
- [The look for Hadoop's checksums failed jobs whose input had none](long-file-name-fails-on-crc.md)
- [A recovery needed more room than the run](long-history-fails-job-after-recovery.md)
- [A long job was forgotten as soon as it stopped](long-job-is-forgotten-as-it-stops.md)
- [A file name that was too long was waited for as an outage](long-output-name-is-waited-for.md)
- [A long vector could not be read from another worker](long-vector-cannot-be-read-remotely.md)
- [A loop's state differed after a recovery](loop-state-differs-after-recovery.md)
- [Records of small blocks filled the heap](many-edges-fill-heap-with-block-records.md)
- [Many partitions filled the heap while loading](many-partitions-fill-heap-while-loading.md)
- [Millions of seeds filled the heap](many-seeds-fill-heap.md)
- [A job whose members' disks all fail cannot save](members-disks-all-fail.md) (open)
- [The first check of memory refused graphs that fit](memory-check-refuses-graphs-that-fit.md)
- [A missing mount failed a job](missing-mount-is-bad-input.md)
- [A leader without the output's mount cancelled a commit that could be finished](missing-mount-lets-cancel-give-up-a-commit.md)
- [A mistyped glob passed for a missing mount](mistyped-glob-passes-for-missing-mount.md)
- [A leader that lacked a mount within an input left those files out](mount-within-input-is-left-out.md)
- [A move waited for a checkpoint that needed the move](move-waits-for-stuck-checkpoint.md)
- [A new job's jar waited behind those of other jobs](new-jar-waits-behind-old-ones.md)
- [A new leader let a serving job go down to one copy](new-leader-forgets-three-copies.md)
- [A new leader waited for a drained worker that had stopped](new-leader-waits-for-drained-worker.md)
- [The Python client could not scan, cancel or resume on a cluster of an earlier release](new-python-client-fails-on-earlier-release.md)
- [New times on its input stranded a serving job that had no digests](new-times-strand-serving-job-without-digests.md) (fixed where the first load recorded checksums)
- [The nightly example failed on one `mailto:` link](nightly-example-fails-on-mailto.md)
- [A .npy file of no bytes was skipped](npy-cut-to-no-bytes-is-skipped.md)
- [A backup of format 5 was not checked against a new jar](old-backup-is-not-checked-against-a-new-jar.md) (fixed, unless the backup's own jar no longer runs)
- [An old jar that threw an Error stranded its backup of format 5](old-jar-that-throws-an-error-strands-backup.md)
- [An old jar that exited late let tables swap their data](old-jar-that-exits-late-lets-tables-swap.md)
- [An old Python `Job` read and updated a later job of its name](old-python-job-stands-for-a-later-one.md)
- [Copies went only to a job's own workers](one-copy-on-four-workers.md)
- [One damaged bit in a Parquet schema, or in Hadoop's snappy, gave another graph](one-damaged-bit-gives-another-graph.md) (fixed in part)
- [One lost worker of ten failed a growing job for memory](one-lost-worker-of-ten-fails-growing-job.md)
- [One `LC_*` variable that was not installed made Java read names as ASCII](one-missing-locale-makes-names-ascii.md)
- [A user's directory named `_staging-20270105` was deleted](output-deletes-users-staging-directory.md)
- [More than 2^31 edges of one vertex or partition overflowed](over-two-billion-edges-overflow.md)
- [An HTTP body far over the limit looked like an outage](oversized-body-looks-like-an-outage.md)
- [`--overwrite` replaced an input that was named through another connector](overwrite-replaces-input-through-viewfs-fallback.md)
- [`--overwrite` replaced files that the job had read](overwrite-replaces-subdirectory-of-input.md)
- [After a drain, a job's own lack of memory was waited for](own-memory-bug-waits-after-a-drain.md)
- [`./tessera package DIR` deleted what any `lib/files.txt` listed](package-deletes-listed-files.md)
- [A `--start` file with spaces beside its tabs was ignored](padded-start-file-is-ignored.md)
- [`pagerank --start` filled the heap](pagerank-start-fills-heap.md)
- [`--start` took a tiny rank for a missing one](pagerank-start-revives-untrusted-pages.md)
- [A Parquet file that was cut to `PAR1` was read as text](parquet-cut-to-its-magic-is-read-as-text.md)
- [Parquet decimals lost digits when read as text](parquet-decimals-lose-digits-as-text.md)
- [Damage to a Parquet footer dropped rows](parquet-footer-damage-drops-rows.md)
- [Sound Parquet with the codec LZ4 was refused as damaged](parquet-lz4-large-page-is-called-damaged.md)
- [Parquet output held strings that are not UTF-8](parquet-output-with-invalid-utf8.md)
- [Some commits knew their moved parts only by name and length](parts-known-only-by-name-and-length.md)
- [`plan` exited with 1 for a mistyped bucket](plan-exits-with-1-for-mistyped-bucket.md)
- [A process could die at its start, while two threads set up logging](process-dies-at-start-in-logger-race.md)
- [On three workers, publishing waits for a full disk](publishing-waits-for-a-left-out-full-disk.md) (open)
- [Python's `checkpoints=False` made a directory named `False`](python-checkpoints-false-names-a-directory.md)
- [Python never got a `top` that took over 15 s](python-gives-up-long-top.md)
- [A run that Python reported as refused started later](python-refused-run-starts-later.md)
- [Python could repeat an update in a later job of the name](python-repeats-update-by-name.md)
- [Copies were left on one machine or in one rack](rack-label-puts-copies-on-one-machine.md)
- [A reader could fail a serving job with long names](read-role-fails-serving-job-with-long-service-names.md)
- [Lines with more fields than the header were read in the wrong columns](record-wider-than-header-shifts-columns.md)
- [A job stayed stuck although a hung disk had recovered](recovered-disk-does-not-unblock-service.md)
- [A short stall cancelled the call of a crawler that was still reading](recovery-cancels-slow-crawlers-call.md)
- [A refused jar kept the controllers' disks full](refused-jar-fills-controllers-disks.md)
- [Updates were refused, and yet were in the output](refused-update-counts-when-serving-job-ends.md)
- [A rename changed how a serving job's input was parsed](rename-changes-how-a-serving-jobs-input-is-parsed.md)
- [A rename changed what a serving job's parser read from the name](rename-changes-what-a-parser-reads-from-the-name.md)
- [Renumbering a saved graph read the disk for each link](renumbering-reads-disk-for-each-link.md)
- [A long list of repeated absent seeds took quadratic time](repeated-absent-seeds-take-quadratic-time.md)
- [A repeated request could reach a later job of the same name](repeated-request-reaches-later-job.md)
- [The repeat of an accepted submission was refused for its jar](repeated-submission-is-refused-for-its-jar.md)
- [The reports of a load's splits outgrew a message](reports-of-splits-outgrow-a-message.md)
- [A Slurm job that was requeued failed as bad input](requeued-slurm-job-fails-as-bad-input.md)
- [A job read a later version of a required table](required-version-changes-during-first-load.md)
- [A leader that resigned beside a standby with a hung disk was never replaced](resigned-leader-is-never-replaced.md)
- [Restarts hid an old metadata store, and three controllers hid the reason for stopping](restarts-defeat-rollback-check.md)
- [`restore --jar` accepted a jar that did not fit the backup](restore-accepts-jar-that-does-not-fit.md)
- [A restored jar with another partitioner hid saved keys](restore-jar-with-other-partitioner-hides-keys.md)
- [`restore` discarded the checkpoint of a failed batch job](restore-discards-failed-batch-job.md)
- [A restore hung after a worker's pause](restore-hangs-after-worker-pause.md)
- [A restore never gave up while one disk hung](restore-never-gives-up-on-hung-disk.md)
- [A restore from a machine without the mount of `--checkpoints` fails late](restore-without-checkpoints-mount-fails-late.md) (open)
- [Two controllers that were put back from backups did not wait for the witness](restored-controller-files-pass-for-a-restart.md)
- [`resume` replaced a later job's table, or the output of a later job after an upgrade](resume-publishes-over-later-table.md)
- [`resume` replaced a later job's output](resume-replaces-later-jobs-output.md)
- [`resume` reported success for a job whose table had gone](resume-reports-success-without-its-table.md)
- [`resume` failed for a job with a `--publish` flag of its own](resume-trips-over-jobs-own-publish.md)
- [On over 20 workers, one that returned stayed idle](returning-worker-is-never-taken-in.md)
- [A worker that returned while a controller was down stopped all saving](returning-worker-stops-saving.md) (fixed in part)
- [A worker with a witness's old address was taken for it](reused-address-stands-in-for-witness.md)
- [A reused executor kept the last job's memory](reused-executor-keeps-last-jobs-memory.md)
- [Revoking a directory left its earlier credentials valid](revoke-by-directory-misses-replaced-credentials.md)
- [Revoking left HTTP connections open](revoke-leaves-http-connections-open.md)
- [Revoking a directory missed credentials that lay between two copies](revoke-misses-credentials-between-two-copies.md)
- [Revoking a directory missed credentials that a copy had replaced](revoke-misses-credentials-replaced-by-copy.md)
- [A revoked controller could lead on an outside ensemble](revoked-controller-takes-the-seat.md)
- [`run` gave up while the leader waited for a mount, and the job ran all the same](run-gives-up-while-leader-waits-for-mount.md)
- [On S3, a repeated request could have a job refused](s3-bin-is-missed-before-it-is-visible.md)
- [One "NoSuchBucket" to a HEAD left old parts in an output](s3-denied-head-leaves-old-parts.md)
- [An empty or cut answer from S3 counted as success](s3-empty-answer-is-taken-for-success.md)
- [A directory on S3 was missed](s3-empty-object-hides-directory.md)
- [On S3, `logs/` read an object `logs` in place of the directory](s3-final-slash-reads-object-beside-directory.md)
- ["NoSuchBucket" still passed for an empty directory in a new process](s3-first-no-such-bucket-passes-for-empty.md)
- [The start of an S3 object was taken for any range of it](s3-ignored-range-gives-wrong-bytes.md)
- [On S3, a late request left a tombstone among the parts](s3-late-copy-leaves-tombstone-in-output.md)
- [A late delete could remove a saved checkpoint file](s3-late-delete-removes-saved-checkpoint.md)
- [On S3, a very late request could have a commit given up](s3-late-put-gives-up-a-commit.md)
- [One "NoSuchBucket" in a listing left out input](s3-no-such-bucket-drops-input.md)
- [One stray 404 from S3 left out input, or left old parts in an output](s3-stray-404-drops-input.md)
- [Changes to a saved graph with names filled every heap](saved-graph-changes-fill-every-heap.md)
- [A load gave one saved graph's names another's links](saved-graph-replaced-during-load-mixes-graphs.md)
- [A recovery mixed a saved graph with its replacement](saved-graph-replaced-under-a-job.md)
- [Checkpoints were saved on top of a file that was gone](saves-on-top-of-lost-file.md)
- [A scan could mix the rows of two tables after a cluster was erased](scan-of-erased-clusters-snapshot.md)
- [A second frontier took the first one's port](second-frontier-takes-the-port.md)
- [With SELinux, every new pod of a controller could count as a new disk](selinux-relabelling-makes-a-new-disk.md)
- [A serving job over many files failed as it digested them](serving-job-on-many-files-fails-to-digest.md)
- [A serving job on vectors ignored an added file](serving-job-on-vectors-misses-added-file.md)
- [Every update waited for all shared values to be saved again](shared-values-are-saved-for-every-update.md)
- [A short network outage suspended most workers](short-network-outage-suspends-most-workers.md)
- [A job that had fitted failed for memory when workers were away](short-pause-fails-job-that-fills-memory.md)
- [A slow cluster cut short the answer to a quick crawler](slow-cluster-cuts-answer-short.md)
- [On a slow cluster, every `GetURLs` took three round trips](slow-cluster-starves-hasty-crawler.md)
- [Over a slow link, a large new file was copied again and again](slow-copy-is-begun-again-for-ever.md)
- [A crawler that was always slow never got a large URL](slow-crawler-never-gets-large-url.md)
- [A slow disk cancelled a slow crawler's call, and an ended call kept its extension](slow-disk-cancels-slow-crawlers-call.md)
- [An export failed over a slow link](slow-link-fails-export.md)
- [A slow link passed for a cut, and a table was published with one copy](slow-link-leaves-one-copy.md)
- [A slow upload kept a worker from fetching other jars](slow-upload-holds-back-other-jars.md)
- [A very slow worker delays each of a series of short jobs](slow-worker-delays-each-short-job.md)
- [A slow worker with more threads than the others was never left out](slow-worker-with-more-threads-is-never-left-out.md)
- [A worker that was crowded out of a slow link passed for cut off](slower-link-leaves-two-copies.md)
- [Small temporary blocks came back with zeroed words](small-blocks-are-read-with-zeroed-words.md)
- [A job with a reduced heap failed, though it could have had the whole heap](smaller-heap-fails-serving-job-in-first-load.md)
- [A stalled restore of a table replaced a later version](stalled-restore-publishes-again-over-later-table.md)
- [A state directory named `link/../x` was made in another place](state-directory-after-symlink.md)
- [The controllers' true state was refused once a new worker had followed an empty one](state-put-back-is-refused-for-a-new-worker.md)
- [While records waited for a third disk, `status` said that no controller was leading](status-fails-while-records-wait-for-a-third-disk.md)
- [A short outage of the store failed a backup or restore as it began](store-outage-at-start-fails-backup.md)
- [A store's failure at submission was reported as bad input](store-outage-at-submit-is-bad-input.md)
- [One slow connection without credentials kept a controller out of the ensemble](stranger-blocks-election-port.md)
- [A stranger could exhaust an executor's memory](stranger-exhausts-executor-memory.md)
- [A stray file failed a job at its end](stray-file-fails-finished-job.md)
- [Codecs merged different keys](string-codec-merges-different-keys.md)
- [An aggregate failed on `Map.of`](sum-by-key-aggregate-fails-on-map-of.md)
- [Commands exited with 0 although their standard output had failed](table-top-ignores-failed-write.md)
- [`status --token` exited with 2 for a client's role](token-without-role-exits-with-2.md)
- [A new time on one of very many input files stranded a serving job](touched-file-among-many-strands-serving-job.md)
- [A new time on an input file stranded a serving job's updates](touched-input-strands-serving-job.md)
- [Tab-separated files were split at spaces](tsv-empty-field-shifts-columns.md)
- [Workers that kept restarting or pausing starved a job](two-flapping-workers-starve-job.md)
- [One machine's fault ended a job](two-full-disks-fail-job.md)
- [Two hung disks stopped a serving job](two-hung-disks-stop-service.md)
- [Two lost controllers' disks undid an acknowledged update, or stopped the cluster](two-lost-controller-disks.md)
- [After two machines' disks were lost, the leader waited for their workers' old names](two-lost-machines-wait-for-old-names.md) (fixed in part)
- [One new worker answered for every witness that had its host and state path](one-new-worker-answers-for-many.md)
- [Two `yarn up` commands in one directory could delete each other's keys](two-yarn-ups-delete-keys.md)
- [A crawler that answered no ping ran its gateway out of heap](unanswered-pings-exhaust-gateway.md)
- [Another job's unfinished output beside the input failed a recovery](uncommitted-output-fails-recovery.md)
- [An unfinished directory of vertices and edges was read](uncommitted-vertices-and-edges-are-read.md)
- [More memory made a graph with uneven vertices fail](uneven-vertices-refused-with-more-memory.md)
- [A leader that could run no job did not step down](unfit-leader-does-not-step-down.md)
- [An unfit leader stayed while another controller was down](unfit-leader-stays-while-a-controller-is-down.md)
- [A controller's address that the leader did not know stopped every leader](unknown-controller-address-stops-every-leader.md)
- [After two lost disks, a witness that the surviving controller never knew was passed over](unlisted-witness-is-never-asked-again.md)
- [One unread answer kept other crawlers from its queues](unread-answer-stalls-other-crawlers.md)
- [A jar that could not be read held back the others](unreadable-jar-holds-back-others.md)
- [After a mere restart, the leader waited for dead workers for ever](unrecorded-term-makes-leader-wait-for-dead-workers.md)
- [An update of vertex 0 from an empty partition failed the job](update-of-vertex-zero-from-empty-partition.md)
- [Updates were acknowledged on top of a file that had just been deleted](update-on-top-of-just-deleted-file-is-lost.md)
- [After an upgrade, a forgotten job's commit is left half done](upgrade-drops-forgotten-commit.md) (open)
- [New rules for paths stranded the serving jobs of an earlier release](upgrade-strands-serving-job-on-path.md)
- [Stricter readers stranded the serving jobs of an earlier release](upgrade-strands-serving-job-on-stricter-input.md)
- [An upgrade stranded a serving job on text ids](upgrade-strands-serving-job-on-text-ids.md)
- [A jar that no longer linked stranded a serving job](upgrade-strands-serving-job.md)
- [A serving job without digests could recover with changed input](upgraded-job-reads-changed-broadcast.md)
- [`S3://bucket/x` named a local directory](upper-case-scheme-names-a-directory.md)
- [UTF-16 that began beyond Latin-1 was read as garbage](utf16-beyond-latin1-is-read-as-garbage.md)
- [A value that starts with `-h` printed the help, and exited with 0](value-starting-with-dash-h-prints-help.md)
- [`backup --verify` exited with 1 for a mistyped bucket](verify-exits-with-1-for-mistyped-bucket.md)
- [A list of vertices was misread](vertex-list-is-misread.md)
- [Adding a worker to end a drain stopped all saving](waiting-drain-stops-saving-when-a-worker-is-added.md)
- [`webhdfs://` failed for want of a class](webhdfs-lacks-a-class.md)
- [Through WebHDFS, a file that was never closed was read in part](webhdfs-unclosed-file-is-read-in-part.md)
- [Weights that --columns left out got no note](weighted-run-ignores-weight-column-silently.md)
- [A leader that woke from a pause said that a running job was done](woken-leader-says-running-job-is-done.md)
- [A standby that woke repeated an update or a cancel in a later job](woken-standby-repeats-update-in-later-job.md)
- [One worker without the mount of a saved graph, or of vectors, failed the job](worker-without-mount-fails-job-on-saved-graph.md)
- [`yarn down` deleted the keys of a running cluster](yarn-down-with-other-hadoop-deletes-keys.md)
- [A zeroed compressed file was taken for empty, or for one bad record](zeroed-compressed-file-is-skipped.md)
- [A client of the ensemble with the controllers' subject could touch the metadata](zookeeper-admits-same-certificate-subject.md)
- [Another user of a shared ZooKeeper could take over the metadata](zookeeper-neighbour-takes-over-metadata.md)

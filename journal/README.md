# Journal

Why things are as they are. An entry gives the problem, the options, the numbers and the wrong guesses. Its figures
are those of the day it was written, often from a busy machine.

## The model

- [api](api.md): code does not travel, handles are values, and a recovered program is replayed.
- [input-tables](input-tables.md): the three interfaces on which graphs are a library, and how the engine finds them.
- [first-use](first-use.md): what got in the way of someone who had only the guides, and what was changed.
- [debugging-and-the-client](debugging-and-the-client.md): `run --debug` on real processes, and a client that works inside Spark.
- [table-stores](table-stores.md): how tables are laid out, so that a checkpoint costs what changed and stops no round.
- [plain-updates](plain-updates.md): combining, packing and merging updates that do not follow edges; `put`, `fetch` and `keep`.

## The main job

- [baseline](baseline.md): the commit that later speed is measured against, and the gain since.
- [text-parser](text-parser.md): parsing links at about a gigabyte a second, and why without the Vector API.
- [input-formats](input-formats.md): one reader for text, CSV and Parquet; splitting CSV exactly; libraries that lose the end of a file.
- [one-input-mechanism](one-input-mechanism.md): one scan and one temporary file for all inputs; what `--memory` bounds.
- [sorted-rows](sorted-rows.md): one load for every input, as an external sort that sorted input skips; ranges; `plan`.
- [saved-graphs](saved-graphs.md): saving rows rather than the layout, and changes as a precedence in the merge.
- [rows-and-filters](rows-and-filters.md): a page with its list of links, leaving links out, hosts, and weights of any magnitude.
- [crawl-generator](crawl-generator.md): a generated crawl with very large sites, of which any part can be made alone.
- [parquet-output](parquet-output.md): Parquet written by column, the encoding that Spark cannot read, and formatting numbers with the JDK.
- [graph-loading](graph-loading.md): parse first and cut afterwards, and what is loaded again after a death.
- [uneven-machines](uneven-machines.md): sharing work by speed, reading where the data lies, and moves that do not pay.
- [text-ids](text-ids.md): an exact, distributed dictionary in front of the loader, and what it keeps so that a death is cheap.
- [text-ids-on-disk](text-ids-on-disk.md): numbering URLs by an external sort, against fingerprints and a directory; names in saved graphs.
- [pagerank-bottlenecks](pagerank-bottlenecks.md): PageRank's bottlenecks in the order found, and those that are left.
- [edge-layout](edge-layout.md): 16-bit slots, rows grouped by length and propagation blocking; loading in little memory.
- [layout-in-files](layout-in-files.md): the layout in blocks of local files, within a budget; leaving pages without links out of a round.
- [relays](relays.md): combining at the relay without a cost to recovery, and choosing between one hop and two.
- [output-format](output-format.md): formatting and compressing ranks, where bytes cost more than digits.
- [start-up](start-up.md): what starting six JVMs costs, and the caches that shorten it.
- [scale](scale.md): what broke first on 8, 64, 600 and 1,000 machines.
- [performance-first-results](performance-first-results.md): the first figures on one machine, beside Spark and under faults.
- [loading-on-uneven-machines](loading-on-uneven-machines.md): work stealing and shares by speed, and why they have not yet shortened the load.
- [bytes-of-a-round](bytes-of-a-round.md): totals as differences from the last round; why a 2D partition and cheaper checkpoints were not built.
- [hundred-machines](hundred-machines.md): the main job on 100 machines, the aims that it met and missed, a failure for lack of memory, and where its time goes.
- [scale-first-results](scale-first-results.md): the first figures on 8 to 600 machines, against the aims of the time.
- [cluster-benchmarks](cluster-benchmarks.md): unattended tables of faults on many machines, and the run beside Spark on eight.

## Faults

- [snapshot-cut](snapshot-cut.md): why a checkpoint cuts at a barrier, and is written behind later rounds.
- [output-commit](output-commit.md): why a deposed leader can change nothing in an output, even on S3.
- [output-ownership](output-ownership.md): one job at a time in an output, under any name and from any cluster.
- [overwrite](overwrite.md): why `--overwrite` has a list of what it may remove, and not of what it must keep.
- [jars](jars.md): jars by content on the controllers' disks, and the outage that put them there.
- [misuse-and-limits](misuse-and-limits.md): calls from other threads, values larger than a frame, and inputs that change.
- [stripes](stripes.md): what a checkpoint costs on one core, and which ways of making it cheaper paid.
- [slow-holders](slow-holders.md): backup writes round a slow or full disk, direct I/O, and what a checkpoint pins.
- [one-store](one-store.md): one rule of retention and one scheduler of copies; why a restored checkpoint and the last round are not saved.
- [backups](backups.md): copying the recorded checkpoint, and why the client writes the manifest.
- [published-tables](published-tables.md): tables that outlive their jobs, and lookups with no index in memory.
- [re-replication](re-replication.md): repairing and moving saved data with no job running; a controller with a full disk.
- [slow-machines](slow-machines.md): one detector for slow processors, disks and links, and what a job does about them.
- [judging-machines](judging-machines.md): leaving a machine out by the waiting that it causes, blaming a machine before its job, and 600 workers joining at once.
- [membership](membership.md): who is dead, slow or out of reach, and one remedy for all three.
- [heartbeat-relays](heartbeat-relays.md): how controllers hear 1,000 workers on 66 connections, and how an empty round ends.
- [leadership](leadership.md): who leads, and how a former leader is fenced.
- [old-disks](old-disks.md): keeping a controller with an old or empty disk from voting.
- [silent-datanode](silent-datanode.md): getting past a dead DataNode in seconds, where Hadoop takes a minute.
- [hdfs-output](hdfs-output.md): keeping HDFS to paths that are in use, and writing only the parts that are missing.
- [split-boundaries](split-boundaries.md): why a split that is read where it lies still opened new paths.
- [full-heap](full-heap.md): why no JVM could be protected from a kernel that fills its heap.
- [isolation](isolation.md): a job's code in drivers and executors of its own, their memory, and what they cost.
- [light-rounds](light-rounds.md): thread wake-ups and messages in a round that does little.
- [simulator](simulator.md): the real engine on a seeded network, disk and clock, and the bugs that it found.

## Processes and clients

- [network-and-loop](network-and-loop.md): one event loop, one copy of a frame, one pinned certificate.
- [credentials](credentials.md): the authority that replaced that certificate, with roles and revocation.
- [client-limits](client-limits.md): bounding what a client can make a server hold, without shutting others out.
- [http-api](http-api.md): HTTP on the main port, forwarding with the caller's identity, and when `--attach` takes two jobs for one.
- [client](client.md): finding the leader, and saying truthfully whether a failed update may have counted.
- [dashboard](dashboard.md): the dashboard, metrics and hot keys, and what they cost.
- [plan](plan.md): foreseeing a job's memory from a sample of its input.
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
- [release](release.md): Maven artifacts before publication, the rule for stored state, and what a new reader found in the guides.

# Journal

Why things are as they are. An entry gives the problem, the options, the numbers and the wrong guesses. Its figures
are those of the day it was written, often from a busy machine. The line under its title says whether it still stands. Paths and class names in it are also those of its day.

| Folder | Holds |
|---|---|
| `decisions/` | One entry for each key decision of design |
| `replaced/` | Decisions that a later one has replaced |
| `measurements/` | Runs and reviews that decided nothing by themselves |
| `checks/` | Reports of the independent checks of the promises, each named after the commit that it checked |
| `prototypes/` | The code of paths not taken. No build includes it |
| `bugs/` | Bugs found since 13fc7636, by area. Each area's first page names its root cause |

[The index](INDEX.md) lists every entry. `journal/make-index` writes it from the entries' titles. [Open failures](open-failures.md) has the leads that have no test yet.

## Standing decisions

An optimisation stays only while it saves 5% of a job in paired runs, or protects a promise. Sizes are lines of main Java code without blanks, comments and imports,
counted when its row was last changed, over the mechanism's own classes. They leave out its calls elsewhere, and "not counted" means that it has no class of its own.

| Mechanism | Measured gain | Lines | Remove it when |
|---|---|--:|---|
| [One scan, and local files for input](decisions/one-input-mechanism.md) | K-means runs in 400 MiB, in 8.8 s against 6.0 with ample memory | 1,216 | Never: every input uses it |
| [A graph's load as an external sort](decisions/sorted-rows.md) | 500M links load in 1,500 MiB. It used 30 to 40% more processor time than the load in memory | 2,213 | Never, while edges may exceed the heap |
| [The edge layout, in files](decisions/layout-in-files.md) | A round is about 6 times as fast as with plain updates ([costs](../docs/costs.md)). 500M links in 1,500 MiB take 1.2 times as long as with ample memory | 2,959 | Plain updates come within 5% of it |
| [Rounds that leave out pages without links](decisions/layout-in-files.md) | 8 to 18% of PageRank on `crawl` | Not counted | Real crawls gain under 5% |
| [Sorted runs](decisions/sorted-runs.md) | 60M sums finish with `--memory 600m`, where they needed 2500m | 1,358 | Never, while tables may exceed the heap |
| [The load as tasks](decisions/load-as-tasks.md) | A death at 70% of a load costs 1.13 to 1.21 times a run without faults, in single runs on a busy machine. Jobs on numbers take 3 to 10% longer | Not counted | Never: a load must end while machines fail |
| [Text ids in buckets](decisions/names-in-buckets.md) | URLs need not fit in memory, and no fault restarts their load | Not counted | Inputs arrive numbered |
| [Rows in large pieces](decisions/rows-in-large-pieces.md) | Building partitions on 128 machines takes 24 s against 88, in single runs on different machines. On one machine a load gains 3% | Not counted | Runs times partitions stay small |
| [Forwarding names during the scan](decisions/forwarding.md) | Scan and merge take 12.0 s against 15.2 on narrow links. On machines of one core they took 270 s against 259, in single runs | Not counted | Machines of several cores gain under 5% of a job too |
| [Merging thousands of runs in two levels](decisions/forwarding.md) | A key takes about 215 ns against 295 with 17,000 runs. Not measured for a whole job | Not counted | Loads have under a thousand runs |
| [Words from the pilot in runs of names](decisions/coding-of-runs.md) | A third of the forwarded bytes of generated URLs. 5% on one real list of five, and nothing on the others. Not measured alone for a whole job | Not counted | The pilot of a real crawl keeps no words |
| [Repairs in a load](decisions/repairs-in-a-load.md) | On 64 machines the cores were 8% idle while a death in the merge was repaired, against 73% before on 128. Under a kill every 5.4 s, a job on 700M links ends in 76 to 100 s | Not counted | Never: a load must end while machines fail |
| [Saved graphs and changes](decisions/saved-graphs.md) | The next night loads in 23% of the time at 400M links a machine | 542 | No graph is read twice |
| [A parser for lines of plain numbers](decisions/text-parser.md) | 17 ns a link against 27 | 214 | Parsing is under 5% of a job |
| [Parquet written by column](decisions/parquet-output.md) | 7.3 bytes a line against 12.0; 1.6 s against 3.5 | 158 | The library's own writer is as fast |
| [Our own formatting of integers](decisions/parquet-output.md) | The generator takes 2.6 processor seconds against 6.4 | 49 | The JDK's is as fast |
| [Combining updates at the sender](decisions/plain-updates.md) | Not measured alone. With that entry's other changes, plain updates are 1.6 to 3.3 times as fast | 338 | A part of it saves under 5%, and protects no hot key's owner |
| [Adding maps of counts without building them](decisions/merging-objects.md) | Label propagation takes 31 s against 55 with a merge of its own | 60 | It saves under 5% of such a job |
| [Shared requests for large values](decisions/three-table-jobs.md) | A block product sends 0.27 GB against 1.08. No time is saved on one machine | 31 | A paired run gains under 5% |
| [Leaving repeated keys out of a `fetch`](decisions/three-table-jobs.md) | 91 core-seconds against 106, in a job of many small rounds | Not counted | It saves under 5% of such a job |
| [Growing a large heap only when needed](decisions/three-table-jobs.md) | 8 GB against 34, and 124 core-seconds against 152 | Not counted | The JDK's default does as well |
| [Fewer thread hand-offs in a round](decisions/hand-offs.md) | `paths` on a road grid takes 16.7 s against 26.5, in single runs | Not counted | They save under 5% of such a job |
| [Two hops for light rounds](measurements/optimisations-on-and-off.md) | An empty round on 100 VMs takes 84 ms against 158 | 23 | It saves under 5% of a job of light rounds |
| [A vote to end a round without messages](measurements/optimisations-on-and-off.md) | The same round takes 64 ms against 84 | 41 | The same |
| [Compiler directives](measurements/optimisations-on-and-off.md) | 6% of a job on 16 cores, and 12% on one | Not counted | A new JDK brings that under 5% |
| [Start-up caches](decisions/start-up.md) | A tiny job takes 2.9 to 3.5 s against 3.7 to 4.5 | Not counted | They save under 5% of a small job |
| [Warming an idle executor](decisions/warm-executors.md) | A small job on a fresh cluster that has stood takes 14 s against 19, in single runs | 524 | The JDK caches compiled code |
| [K-means on a sample](decisions/kmeans-on-a-sample.md) | 4M vectors take 16 s against 78, at 1.2% more cost, and only the sample is held | Not counted | Never: it is how indexes are built |
| [Distance bounds in k-means](decisions/kmeans-arithmetic.md) | About twice as fast on clustered data; little on uniform data | 75 | Real data gains under 5% |
| [A checkpoint gets the processor first](decisions/checkpoint-first.md) | A checkpoint takes 1.6 s against 2.2. The job is no faster | 45 | A checkpoint need not be shorter than a round |
| [Smaller shares for slow readers](decisions/shares-by-speed.md) | The load of 40B links takes 123 to 141 s against 153, in single runs | 60 | Machines differ so little that it saves under 5% of a job |
| [Direct I/O for temporary files](decisions/direct-io.md) | A gigabyte takes 0.1 s of a core against 0.8 to 2.2. Not measured in pairs for a whole job | 160 | Edges fit in memory, or the kernel's cache resists a cyclic scan |
| [Merging received totals together](decisions/totals-as-differences.md) | 5% of a round on `web` and 4% on `crawl`, on 100 VMs. That is under 5% of the job | 101 | A second paired run confirms a gain under 5% |
| [Committing output in the background](measurements/main-job-on-vms.md) | 7% of a light job on 100 VMs | Not counted | It saves under 5% of such a job |
| [Striped checkpoints](decisions/stripes.md) | A checkpoint takes 0.61 s against 0.91 | 96 | Three copies cost a job under 5% more |
| [Hedged writes of checkpoints](decisions/slow-holders.md) | Not measured in pairs. Without them, one full disk stopped a serving job for 186 s | 89 | Never: a promise depends on them |
| [Direct I/O for checkpoints](decisions/slow-holders.md) | The slowest writer takes 167 ms against 255. Not measured for a whole job | 78 | It saves under 5% of a job |
| [One store for saved files](decisions/one-store.md) | Not measured. It replaced two rules of retention and two schedulers | 1,700 | Never: a promise depends on it |
| [A long history saved in pages](decisions/one-store.md) | A neighbouring job's slowest save takes 0.09 s against 3.9 | 100 | Histories leave the metadata store |
| [Leaving out slow and faulty machines](decisions/judging-machines.md) | On 16 VMs a slow machine costs a job of 58 s up to 22 more. With none, one slow disk or link [made the job over 3 times as long](decisions/slow-machines.md) | 682 | It costs healthy clusters more than it saves others |
| [Heartbeat relays](decisions/heartbeat-relays.md) | 66 connections at a controller against 1,001, in simulation | 216 | A one-core controller can hear 1,000 workers directly |
| [Going around silent DataNodes](decisions/silent-datanode.md) | Writing past one takes 4 s against about 68 | 199 | Hadoop's client does as well |
| [Output to DataNodes that are already in use](decisions/hdfs-output.md) | Not measured | 201 | A paired run on hundreds of machines gains under 5% |
| [Keeping finished parts of an output](decisions/hdfs-output.md) | 25 and 50 of 64 parts were kept after a death. Not measured in pairs | 168 | It saves under 5% of a job with a death during output |
| [Processes for each job](decisions/isolation.md) | Twelve hostile jobs made no other job recover. Light rounds cost 22% more | 1,494 | Never: a promise depends on them |
| [Five voters](decisions/five-voters.md) | An update takes as long as with three controllers and a witness | Not counted | Never: a promise depends on them |
| [Copies by recorded membership](decisions/copies-follow-membership.md) | Not measured: it is for safety | Not counted | Never: a promise depends on it |
| [One function for safety](decisions/one-verdict.md) | Not measured: it is for safety | Not counted | Never: a promise depends on it |
| [A controller as the third disk](decisions/controller-as-third-disk.md) | Updates go on while one of three workers is away | Not counted | Every cluster has a store |
| [A fourth copy of older files](decisions/fourth-copy.md) | A killed worker stalls a frontier of 32M URLs for 2 s against 27 to 30 | Not counted | A repair takes as little time |
| [The records in the store](decisions/records-in-the-store.md) | Not measured: it is for safety | Not counted | Never: a promise depends on it |
| [The identity of file systems](decisions/file-system-identity.md) | Not measured: it is for safety | Not counted | Never: a promise depends on it |
| [A serving job's saved input](decisions/saved-input.md) | Not measured: it is for safety | Not counted | Never: a promise depends on it |
| [One function for a job's fate](decisions/job-fate.md) | Not measured: it replaced decisions by the text of errors | Not counted | Never: every failure goes through it |
| [The guard against old disks](decisions/old-disks.md) | Not measured: it is for safety | 287 | ZooKeeper gives that guarantee itself |
| [Claims on an output](decisions/output-ownership.md) | Without them, 5 of 80 pairs of rival jobs both succeeded | 139 | Never: a promise depends on them |
| [Leasing URLs as fast as a crawler reads](decisions/client-limits.md) | Beside unread calls a crawler keeps 68 to 82% of its leases, against 31 to 64% | 31 | Leases are shared fairly between clients |
| [Jars on the controllers' disks](decisions/jars.md) | Not measured: they keep jars from filling the metadata store | 477 | Jars come from a shared store |

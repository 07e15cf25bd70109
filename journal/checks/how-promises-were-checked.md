# How the promises were checked up to 0.3.0

Date: 2027-01-10. Status: replaced by [a numbered list](../../verification/faults/promises.md). The methods still stand; the paths are those of `verification/faults`.

All that the README, `docs/` and the design promise about faults, answers and security. The names are those that the
verdict prints. Numbers in brackets are the five promises of [guarantees.md](../../docs/guarantees.md),
whose exact terms are in [the reference](../../docs/reference/README.md).

| Name | Promise | How it is checked |
|---|---|---|
| `exactly-once` | Each update of a round is merged once (1); a fault never costs a right answer | Every ledger line equals the reference, as do components, paths, k-means' clusters and our own job's lines. Every rank is within 1e-9 of it, relatively, and every centroid within 1e-6 |
| `whole-rounds` | Reads see the last barrier's whole state (2) | No `violation` event from the ledger's kernels. Our own job hashes all that it reads into its output |
| `exactly-once`, for the whole model | Removals apply first; a table of `Lifetime.ROUND` holds one round; `forEachChanged`, objects, vectors, aggregates, shared values, `loop` and a job's own partitioner are the same after a recovery, which drops derived values; a job keeps its jar | `jobs/Medley.java` uses them all, beside a large table that changes little. It meets drains, lost disks and power losses, and the faults of `variations.py` |
| `saved-means-saved` | A `checkpoint` event means durable and recorded; recovery starts there (3); any two disks may be lost, and copies are made again | No recovery or round goes back before a reported checkpoint, through power loss too. No `checkpoint_lost` unless more workers than `survives_lost_disks` were damaged, since it was written, or away for all of the 12 s wait. The same for stripes, and for `--checkpoints` with every worker's disk erased. Pairs of disks are destroyed again and again, and `survives_lost_disks` is back at 2 within 60 s for the services. Before more disks are destroyed, every job must have ended or reported a later checkpoint that survives two, within 180 s |
| `identical` | The same bits for any crashes and workers (4) | All of a run's outputs of one job have one digest, for several numbers of partitions too |
| `never-stale` | Delayed or refused, never stale (5) | The next four rows, with clients that still reach a deposed leader. A running job is never said not to exist |
| `acknowledged-is-saved` | A read holds every update acknowledged before it began | Every read, and all keys at the end; also after `cluster down` and `up` |
| `counts-once` | An update counts once, however often its id is sent; one that timed out, at most once | No digit is above 1 |
| `counts-once`, without an id | An update with no id of its own counts once if acknowledged, and at most once if its outcome is unknown. Its id owes nothing to any time of day | The same digits, and never sent twice by us: from busy connections, from ones that were silent for 2 to 18 s on average, and from new ones. The summary counts each kind. Clocks are stepped only on real machines, and not the clients' |
| `counts-once`, with an id | An id that you give is remembered for the life of the job | Ids from the whole run so far are sent again, through every recovery |
| `refused-changes-nothing` | An update that was refused or never sent does not count | Its digit stays 0 |
| `never-undone` | No read is undone | A key's reads form one growing chain, in the order of time |
| `url-never-lost` | An acknowledged URL is never lost; a repeated one changes nothing | The crawl runs dry at the end, and every URL must have come. `CountURLs` lies between those acknowledged and those sent |
| `not-back-early` | A completed URL does not come back early; a repeat undoes nothing | Each lease against the completions that can stand. With stepped clocks, only for "never" and "in a year" |
| `one-lease` | No URL is under two live leases; terms start again after a recovery | Leases with no completion between them arrive a term apart, less 1 s for transit. If that connection stalled, the term counts from the request |
| `politeness` | A queue gives nothing while blocked or within its delay | Four delayed queues and a blocked one |
| `frontier-orders` | Every answer is saved: `BlockQueueUntil`, `DeleteQueue`, `SetActive`, and a URL's new metadata | Power is lost as each is acknowledged, on all machines or on the leader and two disks. `GetStats`, `GetActive` and what is leased must then agree with a model |
| `large-answers` | No call fails a job by the size of its replies, however many partitions it has: those that do not fit in a round's 40 MiB are asked for again. A `GetURLs` takes about 12 MiB, and up to 12 MiB more of URLs larger than a partition's share | 128 partitions, URLs of 250 KiB and six calls at once. Every URL comes with its metadata intact, before any fault and while each of two workers is dead, and none twice in a term. No answer reaches 25 MiB, no call is refused, and the job runs on |
| `bad-url-fails-alone` | A bad URL fails alone | Every batch holds one: it is `SKIPPED`, and no other is |
| `frontier-orders`, for whole crawls | `SetCrawlLimit` and `DeleteCrawl` are saved when they are answered. `ListURLs` and `GetURLStatus` show what was acknowledged | In the same way. After each fault, the list and every URL's status must agree with the model |
| `frontier-order` | With `--order-by`, a host's new URLs come by the latest published ranks | PageRank publishes three different orders. As each job ends, all machines or the leader lose power, or two disks are erased. The next four URLs must follow the new order |
| `one-version` | A version of a published table appears whole or not at all. No answer mixes versions, and damage is never returned | `jobs/Edition.java` publishes one version after another, in which every row names its version. Some of these jobs are cancelled. Every answer to `get`, `getAll`, `top`, `scan`, HTTP, `table export` and a job's `PublishedInput` must have exactly the rows of one version that was published |
| `latest-version` | A read sees every version that was acknowledged before it began, even at a deposed leader. A dropped table stays dropped | No read is older than an earlier acknowledgement or an earlier read. A leader sleeps through a publication, wakes where only clients can reach it, and is asked. Power is lost as `table drop` returns |
| `published-is-saved` | A published table survives a power loss and two lost disks, is repaired with no job running, and is moved by `drain` | As the job ends, all machines lose power and two disks are erased. Pairs of disks are then corrupted, made old or erased until none is untouched, and a drained worker is erased with two others. The table is exported each time, and must have three copies again within 75 s |
| `backup-exact` | A backup of a serving job is one consistent state, with every update that was acknowledged before the command. A table's backup is one version. Once restored, neither needs the backup, and update ids still count once | Under load and faults, the counters or the table are backed up and restored under a new name every 15 s. Up to 60 restored keys are compared with the history of updates. Backups are also restored on a larger cluster and deleted; that cluster then loses power and two disks, and every update is sent again |
| `backup-through-faults` | Faults during `backup` or `restore` only cost time | Every such command of the load succeeds, and the restored job answers |
| `restore-refused` | A restore replaces nothing. A damaged or incomplete backup is refused, with the file named | A running job's name and a table's name are tried. In both kinds of backup, the manifest or a data file has one bit flipped, loses a byte or is removed |
| The promises to clients, over HTTP | Any controller takes any request. An update that is repeated with its `id` or `nonce` counts once. Statuses that mean "nothing changed" are true | Each update is sent twice, to controllers chosen at random, and judged like the others |
| `submits-once` | Requests with one `submission` number start one job | Every second version is published over HTTP. The request is repeated after timeouts, and again once the job is done |
| `output-whole` | `_SUCCESS` comes last; it is durable; a stale worker or leader changes nothing, not even in a later job's output; whoever leads finishes the exchange | Each output is read as `_SUCCESS` appears (polled every 50 ms), at exit, and when the run ends. Under aimed faults, every state of the directory is recorded (polled on HDFS and S3): beside `_SUCCESS` lies only the old output or the final one. It is read again after its file system loses power. PageRank with `--start` replaces the ranks that it started from, on gzip input, and must give what one run gives |
| `one-owner` | One job at a time writes to an output, under any name and from any cluster; `_SUCCESS` names it; `resume` succeeds only for its own output; a silent cluster's claim is taken over | Sixteen times, three jobs of two clusters start together on a directory, a symbolic link to it and a path with `..`. Each succeeds or exits with 2, only one succeeds without `--overwrite`, and the files are exactly those of the job that `_SUCCESS` names. Then a whole cluster is paused, and woken before or after the other's job publishes |
| `store-down` | A store that is down while output is published fails the job, and `resume` finishes it | The output's directory is made immutable until the job has failed |
| `output-untouched` | A failed or cancelled job leaves no `_SUCCESS`, and an old output intact; an output with content is refused | Read at exit and when the run ends |
| `tolerated`, `takeover` | Jobs survive every listed fault, two of five controllers and any with `--zookeeper` included, and `run` stays attached | No job fails, and no `run` exits with an error |
| `progress` | No operator is needed; a dead, paused or cut-off machine is not waited for | Every part of the load moves within 60 s of an episode's end, and within 45 s while one such fault lasts. A job whose leader or worker is paused in `aimed.py` must end before that one wakes. Nothing waits for the further jobs of `variations.py`, so their 60 s leave out the time in which a later fault is in force |
| `progress`, with `--zookeeper` | A leader that has heard from no worker and no other controller for about 8 s steps down for 2 s, so that one which is better connected can take over | Where the seed draws it, as 1307 does, the leader is cut off from every node but not from ZooKeeper. Every part of the load must move within 45 s while the cut lasts. The 8 s and the 2 s themselves are not judged |
| `takeover`, with a port in use | A controller's replication port cannot be taken from it while it follows | The check tries to bind each follower's port, and pauses the leader. Updates must still be saved |
| `rejoin` | A node that returns joins unaided, on any disk; a full disk clears by itself | `status` lists every process within 90 s. None ends by itself |
| `nobody-evicted` | Pausing the leader, or everyone, evicts nobody; losing a heartbeat relay evicts nobody else | No fault or recovery blames a worker after such a pause. Among 130 workers, one that the leader is connected to is killed or paused, and only it is blamed |
| `no-good-copy` | A batch job says so and recomputes; a serving job waits for absent holders, fails on bad copies, and resumes on good ones | Every copy is corrupted and later put back; holders stay away |
| `small-clusters` | A serving job acknowledges nothing on a single worker | Three of four workers are killed |
| `no-majority` | Nothing is acknowledged without a majority. Work resumes when all are back, or the later of two lost in turn; beside a silent one, if it had been silent for 60 s, or else when it is back | Each of the four cases: no wrong read meanwhile, and everything there afterwards. A waiting controller's log says for whom |
| `health` | `/health` says whether a controller leads, and `/health/live` whether this one runs | With a majority and without |
| `controllers-forget` | A leader that is behind the workers stops and says so | All controllers' disks are made old, or erased |
| `changed-input` | An input that changed before a reload is refused | A file is rewritten at the same size, and every worker restarted |
| `bad-input` | A bad line is named, and the exit status is 2 | One such file |
| `identical`, for text ids | Ranks are bit-identical with text and numeric ids, under any fault | In the main load, every second PageRank has URLs for ids |
| `bad-records` | `--max-bad-records` skips, counts and shows the same records on any cluster and after any recovery | 23 malformed lines among a million. Every `loaded` event has the right numbers of vertices, edges and bad records, and every run shows the same 20 |
| `exactly-once` and `identical`, for loading | Loading survives faults. Ranks are bit-identical whether ids are dense, hashed or text, and in any order of lines. Text ids are compared exactly and come back unchanged | One graph is written in each way, with ids that differ only in case, a slash or their 301st byte, and ranked in Python. One or two workers, an executor, the driver or the leader fail during loading, afterwards, and during a reload. Components and paths meet such faults with text ids. A graph that is larger than the heaps is compared only with Tessera's own ranks for dense ids |
| `exactly-once` and `identical`, for saved graphs | A saved graph with `--changes` and `--removed` gives the bits of a run from scratch. Later changes win, a page whose links are all skipped keeps its row, and pages that nothing mentions drop out. `import` is whole and durable when it ends | Four nights of a crawl, with URLs and with numbers, are imported each from the last, and ranked with `--weighted`, `--skip-if` and `--seeds`. Every night's ranks are worked out in Python. The last night is ranked from scratch, from its saved graph, and from the previous one with its changes. This runs beside the usual load, and alone with a fault aimed at every job and a power loss as each import ends |
| `damaged-graph-refused` | A saved graph with a missing or damaged file is refused, with exit status 2 | Its rows, names and manifest each have bits flipped, are cut short, are removed, and are replaced by another graph's |
| `exactly-once` and `identical`, for input files | A local file of input that is damaged is rebuilt, never trusted. Results do not depend on how much fits in memory | 72 million edges meet heaps of 96 MB, and so do URLs. The files that a worker's executors hold open have bits flipped, a page zeroed or their ends cut off, while loading and between rounds. At least three jobs must notice. The same fault strikes under the usual load. On real machines, three workers damage the files of a job with 40 million edges a worker and `--memory 320m`, which must notice, and give the bits of a run without damage |
| `full-disk`, under input files | A job goes on without a worker whose disk is full. If all are, it fails and says so | One of five disks is full before a job starts, or fills while it loads, and stays so until it ends. Then all five are |
| `input-files-removed` | Those files go when their job does | No executor holds one 30 s after a job is done, cancelled or failed |
| `faulty-machine` | A machine whose executors always crash or never start stops no job, and is named | Every executor of one worker in six is aborted, killed or stopped as it starts. A running ledger, a new one and the counters must go on, and `status` or a `note` must say that the worker is left out |
| `nobody-evicted`, with no fault | Jobs that start together name no machine, and leave none out | Six jobs at once on six cold workers, twice. On real machines, no `fault`, `recovery` or `slow_machine` event and no note that a worker is left out may come before the first fault, while the whole load starts and a large job runs beside it |
| `saved-means-saved`, by repair | A restored checkpoint is not saved again, and its lost copies are replaced in the background | `jobs/Waiting.java` waits in the round after a striped checkpoint. Pairs of its seven disks are erased 20 s apart until none is untouched, and it must still recover from that checkpoint |
| `racks` | Copies and stripes lie on different racks | Two of five racks are erased together, under a service, the ledger, and striped PageRank (as `saved-means-saved`) |
| `drain` | No round is repeated, and the worker can then be stopped | Four of seven are drained and erased in turn, and the rest restarted. Then the leader, the drained worker or another dies during a drain |
| `notice` | On SIGTERM a worker hands over its work, and exits with 0 within its grace. No round is repeated. A second SIGTERM ends it at once. It is safe to send to every worker | One, two, three or all get it. Each must exit with 0 within 30 s, or with 3 if none stays. Where nothing else fails, a batch job must report a move and no recovery |
| `acknowledged-is-saved` and `published-is-saved`, after notice | Notice hands over copies too, and never lowers their number | As up to three of six workers exit, their disks and two others are erased. A disk that was handed over permits no lost checkpoint |
| `exactly-once` and `identical`, through moves | A move that is cut off is an ordinary fault, and a former owner's late updates never count | Ten kinds of fault land at a drawn share of a move's time, in loads and among rounds. One pauses the giver until it is given up, and wakes it. The steps of a move cannot be seen from outside, so only the simulator aims at each |
| `identical`, for changes, shared lists and replicas | PageRank has the bits of 0.1.0. With `--tolerance` or rules for links, and for k-means, the bits are the same on any cluster and after any fault | Each output on five failing workers is compared with one on two healthy ones. With `--earlier`, that release ranks the numbers and the URLs |
| `saved-means-saved` and `identical`, for chains | A checkpoint of differences survives what a whole one does | Partitions of about 57,000 pages are saved every round: on disks, with `--store` and with `--checkpoints`. Each fault comes at least two to six checkpoints after the last. No job may start again |
| `store` | With `--store` a batch job goes on after losing any number of workers, and no round waits for the store. A table or serving job whose copy is `current` survives too. A finished job's copy is removed | Most workers are erased, then all with the leader, then all while the store is away. No job may go back to round 0, nor to an older round unless more workers were lost than it survives. A damaged store must give no wrong answer |
| `no-silent-fallback` | No serving job goes back behind what a client has read unless an operator says so. `status` says what the copy lacks. Disks that are put back still count | The store is away while an update is sent and read, and all workers are erased. Clients then read for 35 s, through a new leader and `resume`. The disks are put back once, and `--from-store` is used once |
| `saved-input` | A serving job saves its parsed input, whose files may then be deleted | `jobs/InputCounters.java` adds up its input before every round. The files are deleted, and it meets notice, two lost disks, and the loss of all with a store |
| `slow-worker` | A much slower worker gives up its partitions, with no rollback | One of four runs a seventh of the time, in long or short slices: there is a `moved` event, no round twice, and the same bits. One that is slow during loading leaves the same bits too, through a death |
| `slow-machine` | `status` and the events name a slow machine and its resource, and no other. A job goes on without it | In both runs of `slow-worker`. And one link of six is cut to 5 Mbit/s, and another worker dies as soon as it is named: the job goes on from its checkpoint on four, with the same bits. Whether a slow disk is named is not judged, since all workers share one machine's disk counters |
| `progress`, with slow machines | A slow disk or link does not stop the others | One worker's link is limited to 5 Mbit/s, another's disk takes writes a tenth of the time, and a third is killed. Every part of the load must move within 45 s while that lasts |
| `full-disk` | "Saved" is delayed, `status` says why, and it clears by itself | Every worker's disk is full, and meanwhile the leader loses power and a worker restarts |
| `full-disk`, on one machine | Copies go elsewhere, the others elect a leader, and `status` says why | One of six workers' disks is full: updates are saved within 10 s, it is drained, and two more disks are lost. Then each leader's disk is full in turn |
| `drain`, with no job running | Saved data is moved and repaired whatever state its job is in | Under a failed job that serves, every worker is drained and erased in turn. Then every disk is erased in turn, without a drain |
| `drain`, and two more disks | After a drain nothing depends on that worker, and it gets no work until it restarts, whoever leads | The leader is erased or paused, or all controllers lose power. The worker must still be drained, and it is then erased together with two others. The same three disks are erased under a failed service and a failed PageRank with stripes, twice with a power loss, and both are resumed |
| `saved-means-saved`, with a slow holder | A slow disk does not hold up a checkpoint, which still survives two lost disks and a power loss | One of seven disks hangs under striped checkpoints. Then all lose power, and two other disks are erased |
| `saved-means-saved`, with a spare holder | A checkpoint that went around a full or hung disk is as durable as any other | Every process is stopped while that disk is still full or hung. All lose power, and two other disks are erased, under striped PageRank and the counters |
| `full-disk`, with a hung one | Saving is delayed only if fewer than three disks take writes | Of seven disks one is full, and then another hangs. Three striped checkpoints must be saved within 30 s |
| `published-is-saved` and `acknowledged-is-saved`, with a dead disk | Copies on a disk that gives errors are made again, though its worker lives | One of four file systems is shut down under a table and the counters. Two more disks are erased 25 s later |
| `acknowledged-is-saved`, for any two disks | Two controllers' disks count as any two. A job that runs on two of three workers still saves on three disks | Two of five controllers sleep through an update, and two others' disks are erased at once. The same with three that are all up. If one of three slept, no older value may be given. A worker is left out of the counters, and after more updates the other two lose their disks |
| `acknowledged-is-saved`, on five voters | Five controllers survive any two lost disks, also while others are down | Under load, two are paused or cut off. Two of the other three then return with an empty, old or corrupt disk, while the only one that has every record is paused, cut off or dead for up to 15 s |
| `takeover`, with two voters gone | Three of five go on, and machines with empty disks can replace the other two | While the leader and another are gone, a table is published, two workers are erased, the next leader sleeps, and all lose power |
| `voters` | `status` says how many controllers' disks may be lost | It must say two within 60 s after every controller is back. The next step loses two |
| `controllers-forget`, with one of three behind | Three controllers that lose two disks while one is down stop, and go on once the disks are put back | Under load, the leader or a follower sleeps, and the others return empty or old. Every second time the workers lose power too. Nothing may be answered for 25 s, and afterwards every update must be there |
| `controllers-forget`, through restarts | They stop however often they are restarted | A table is also replaced while one sleeps. That one, all controllers and all nodes are restarted twice each, and no read may give the older version or value |
| `acknowledged-is-saved`, on three voters | Three controllers that are all up survive two lost disks | Ten times under load, two return empty or old |
| `acknowledged-is-saved`, through `cluster grow` | A running cluster grows from three controllers to five, and workers need no new file | Each machine has its own cluster directory. A controller is killed after each step, or two disks are lost within 3 s of the last, once those of the two that change over last. Two machines then return as they were before, with the old file, and two are erased in a power loss |
| `acknowledged-is-saved`, through an upgrade | An upgrade from 0.1.0 loses nothing, not even what only a worker kept for a controller | With `--earlier`. One of three controllers is down under load, and a table is published. All lose power and start the new release, once with the other two controllers' disks lost. The first leader is killed |
| `acknowledged-is-saved` and `published-is-saved`, for the number of copies | Only a drain lowers the number of copies, or for a table a death that has lasted 10 s | All but two of three or four workers have a link of 200 kbit/s, are reset by the leader, are cut off from the other workers, or flap, for 25 s. Or they are dead or cut off from the controllers for 8 s. Meanwhile the counters are updated and a table is published, and then the other two are erased |
| The same, through the leader | A worker that reaches no other gets its copies through the leader | One of three is cut off from the others. Updates must be saved again within 60 s, and the other two are then erased |
| The same, after deaths and drains | Copies are made again on the workers that remain, and on those that come | Of five workers, one is drained while another dies and the leader is killed. A third may die and be replaced. Then two more are erased |
| The same, beside an absent worker | The store or a controller's disk takes the third copy while one of three workers is away, and a fourth copy replaces none of the three | Under the Java clients of the counters and the frontier, one of three or four workers is killed, paused, cut off, given notice or loses power. Updates must go on, also under a new leader. Two more disks are erased, one of which may be the controller's with the copies, before it returns or within 5 s after |
| `reads-go-on` | Reads of a served table and a frontier's queries do not wait for a third disk, and show nothing that is then undone. Updates wait, and `status` names the worker | One of three workers' disks is full or hung, or one of three machines that each run a controller and a worker is away. Both services must answer a read within 60 s. Without the machine, no update may be acknowledged. The other two workers are then erased |
| `tolerated` and `progress`, with several bad disks | A job goes on while three disks take writes, and a standby takes over from a leader whose disk hangs | In a load of text ids on six workers, two disks fill, or one or two hang, and the job must end meanwhile. The counters must save beside two hung disks of six, beside one full disk of four after a restart, and while the leader's disk hangs and a worker is dead |
| `tolerated`, for a job that needs every worker | It waits for room, and does not fail | Its tables fit on three workers and not on two. One is paused for 10 s, or boots 20 s after the rest |
| `faulty-machine` and `progress`, for workers that return | A job does without a worker that lacks a mount, or keeps pausing | One of four restarts with an empty directory in place of `--checkpoints`, and another is killed. Two of six pause in turn, more often than a round of 15 s takes |
| `counts-once` and `frontier-orders`, for stale repeats | A repeat changes nothing, even after a later update or completion | Each is sent again after a later one, before and after a restart of all nodes |
| `output-whole`, at each step of a commit | An error or an interrupt leaves the old output or the new, whole | For each rename and removal of a commit, one job meets errors from there until it ends, and is then cancelled, or else resumed. Another, without `--cluster`, is held there and gets SIGTERM |
| `tolerated`, with a store that is down | A serving job waits for its store, and acknowledges nothing meanwhile | Nothing in `--checkpoints` can be opened for 130 s, during which the job must recover |
| `silent-datanode` | A silent DataNode costs seconds, not Hadoop's minute | A worker's machine falls silent with its DataNode, in loading and in output. The job ends within 50 s, and its output is read without that DataNode |
| `isolation` | A job that exits, halts, crashes its JVM or fills its heap fails within 30 s, with the place named. One that hangs shows in `status` and can be cancelled. Nothing of it keeps running, no other job recovers, and the frontier stalls for under a second | `jobs/Hostile.java` does each of the five in `declare`, the program, a kernel, a merge and a codec, beside the usual load |
| `children` | A job's processes end with their node. One that dies or pauses alone is a fault like any other | The node is killed while they are paused. Under the usual load and verdict, one driver, executor or sidecar is killed, or paused for 2.7 or 6 s, and often a second is killed in the recovery |
| `bug` | A bug fails its job with round, partition and stack, and keeps the checkpoint. So do a diverging replay, an exact sum past its bound, and a full heap, which costs no worker; `resume` goes on | `jobs/Fragile.java`, with the cluster restarted in between |
| `resume` | A job outlives its command, and `resume` tells the earlier events | `run` is killed |
| `accepted` | A job that `--detach` reported is there | Power is lost on all machines as the command returns |
| `cancel` | It stops a job for good, and a later job of that name inherits nothing | Power is lost as it returns. Two workers sleep through a cancel and a new start, and later return with the old job's checkpoint files |
| `exactly-once`, for messages, rows and state | A message arrives once, and is read in unsigned order; `clear` spares this round's messages. A changed own value is a `put`. State goes back with the tables. `repeat` does what a loop would. A built graph is restored without the input. A task of output that is skipped still counts in its aggregates | `jobs/Sundries.java` hashes all of these into its output, through up to five faults a run |
| `whole-rounds`, for replicated tables | A replica shows its table as the last barrier left it | In `jobs/Replicas.java` each update depends on every row, through cuts, power losses and bad disks |
| `documented-results` | `iterate`, `inlinks`, `kcore`, `walks`, `dedup` and sets of seeds give what their pages say. Each community of `leiden` is connected and named by its smallest id, and its note has their modularity. All are the same on any cluster and after any fault | Plain loops over odd graphs, with `--reverse`, `--undirected`, `--distinct` and several numbers of partitions. Under faults, the lines must also be those of an undisturbed run |
| `kept-is-saved` | A kept graph and its columns survive a power loss, any two disks, full disks, drains and notice, and no job waits for a slow store. Changes carry the columns over, with 0 or itself for a new vertex. A job on a kept graph gives what it gives on files | A model follows every job that was said to be done, and is compared with `graph export` and `inlinks`. One column is computed from itself, so a job that counted twice shows |
| `kept-whole` | All that a job keeps appears at once. A fault or `cancel` leaves the old version or the new. A column is never saved into a replaced graph, and a change never drops a column that was saved meanwhile | Changes race columns, and some are cancelled. Exactly the jobs that were done must show |
| `kept-pinned` | A job reads the graph and columns that were there when it was submitted | They are replaced and dropped, and then the waiting job twice loses two disks and its leader |
| `store`, `no-silent-fallback` and `backup`, for kept graphs | With `--store`, a graph survives every worker, and is replaced only once the store has the next. A backup has all columns, and a damaged one is refused. Dropping needs the role `submit` | `kept.py` |
| `rollback` | A table keeps the live version and two more. A rollback skips those that were rolled back or never live, and counts once. `--no-promote` leaves the live version alone | Every read has one edition, which is that of the last step answered before it, or of a step in progress. Each rollback is sent again after a fault |
| `checkpoint-files-removed` | A job that is done or cancelled frees its checkpoints | The workers' disks are looked at |
| `mutual-tls` | Every connection is mutually authenticated; a distant ZooKeeper without TLS is refused | Every listening port gets ZooKeeper, HTTP, gRPC, Java-serialised and oversized greetings, and TLS 1.2 and 1.3 with no certificate and another cluster's. The right one is the control. A server that stays silent for 3 s has admitted the client, unless it sends a TLS alert about the certificate within a minute. Only the dashboard and a frontier without TLS may answer, on loopback; elsewhere the dashboard must refuse without its token |
| `credentials`, `loopback` | Only their owner reads credentials; local clusters listen on loopback | File modes, and the sockets of `cluster up` |
| `roles` | A client can do only what its role allows, and cannot act as a node | Each of the three roles tries every kind of command. A refused one exits with an error and changes nothing. A client's certificate is tried on every port of every process, and only the controllers' main ports may accept it. The roles and their revocation are also tried over HTTP at every controller, and with `backup`, `restore` and `table drop`. Throughout the main load, clients ask for more than their roles allow |
| `revoked` | Once `cluster revoke` has returned, no leader takes another request from that holder, and its connections end. Expired credentials are refused | As it returns, the leader restarts on an old disk, or is paused, or all lose power and its disk is erased. Every revoked client then tries an update, which must not count |
| `renewal` | Credentials are replaced while jobs run, with no restart | Under the usual load and verdict, the nodes' credentials are renewed, and the old ones revoked or left to expire |

That a controller with an old or empty disk catches up before it votes, and that a stepped clock changes
nothing, show only as their consequences: any of the above would break.

## Not checked here

| Promise | Why not |
|---|---|
| Frames and memory are bounded; nothing uses Java serialisation; a running job's old checkpoints are removed | Properties of the code, or of long runs (`soak/`). Here, workers have 512 MB of disk and of heap, or 192 MB of heap among 130 |
| No job fails because of another batch job's memory; a job whose reservation is not free waits | Left to the simulator, and to the case `circle-of-loans-fails-a-lender` |
| Messages and built edges may exceed memory; anchors; Arrow and frames; formulas on NaN; an option of the new jobs is applied or refused; a split's first bytes are read ahead from S3 | Tried outside the scenarios, without faults |
| `--attach` and `resume` on kept graphs; a slow part of output is written again; `dedup` near its threshold; subgraphs, contraction and merged weights but through `leiden` | Left to the developers' tests |
| The tolerance of a plain double sum | Ours adds whole numbers only, so that its output has the same bits each time |
| Survivors keep their parts; when a newcomer is taken in | These save time only. The answers are checked where they happen, and the summary counts the parts kept |
| In a job of 32 workers or more, those that cannot reach the store are left out; an HDFS copy spans two racks | It takes HDFS beside a large cluster, which is not set up here |
| Seconds to notice and to recover; one death does not reread the input; how few connections a node has | Only answers and progress are judged. Costs belong to `bench/` |
| Output and checkpoints on HDFS and S3 are durable; AWS itself; a failing NameNode | Those servers lose no power here, and S3 is s3proxy |
| That an upgrade preserves frontiers, saved graphs and backups; the refusal of another build | Only the counters and a published table are upgraded here |
| A file system has a recorded identity, and an input is listed once; `--attach` succeeds only for a current result; an option is applied or refused; a restore matches fields by name; a host has one name | Could be checked from outside, but are not. They have cases in [`cases/fixed`](../../verification/cases/README.md), or tests of the developers' |
| A fault in a load costs only the tasks in flight and what the lost disks held; the first round after a fault is saved; `recovery` and `done` say where the time went | These are about costs. The answers after such faults are judged |
| An Iceberg or Delta table is read as one snapshot; ORC and WAT; what `--where`, `--latest-by` and the other rules for links mean; that rounding under `--tolerance` stays within a tenth of it; k-means with a large k or `--probes` | Could be checked from outside, but are not. They are left to the developers' tests |
| That balancing evens out rounds; YARN's warnings; the Helm chart; what the metrics say of the store | The first is about costs, and the others are left to the developers' tests. Answers are judged through whatever moves happen |
| Running on YARN; the Python package's own retries; `run --attach` | They have tests of the developers'. The HTTP API under them is checked |
| Published tables on racks, with full disks, or with more rows than memory; how long a replaced version stays; broadcast inputs; backups of the frontier, of failed jobs and on S3; that a backup survives its store's power loss | Could be checked from outside, but are not |
| `bfs`, `cdlp`, `lcc`, `harmonic` and `wordcount` under faults; several named outputs | Only the simulator gives them faults |
| TLS to an outside ZooKeeper, Parquet, `plan`, `logs`, what metrics say, Slurm; a state directory or a worker's name in use twice; when a failed job loses its checkpoint to later ones; a job's own `service`; the frontier's order without `--order-by`, its size limits, `ListQueues`, `ListCrawls` and its one case of a repeat that counts as new | Could be checked from outside, but are not. They are left to the developers' tests |
| Updates from a kernel's own threads fail the job; large values are carried or refused; table formats, headers and weight columns are never misread; signed ids; a frontier with TLS needs an option to admit anyone; unread `GetURLs` calls exhaust nothing; jobs that outgrow a worker's memory spare one that serves | They involve no fault. Each was [tried by hand](../../journal/checks/one-machine.md#tried-by-hand), and has a test of the developers' |
| `chmod` or a hard link does not change an input; `--memory` budgets and the wait for them; the limits on what a client makes a controller hold; revocations passing between nodes; the expiry of all nodes' credentials; the daily check of copies; other codecs, globs and Common Crawl's layout | Could be checked from outside, but are not |
| An id of 2^63 or more is never taken for the negative id with the same bits; `--removed`, `--seeds` and `--start` read text ids that start with `#`; `--attach` and `resume` notice a part of another length | They involve no fault. Each was tried by hand |
| A submission that is cancelled, or loses its driver or leader, leaves no staging directory; temporary files that bypass the page cache give the same answers | Tried by hand, under faults. The check's machines have so much memory that its temporary files stay in the page cache |
| A silent worker is given 3 s; a start that is merely slow is waited for; a worker that was left out is taken back; `lost_workers` in `status --json`; `GetURLs` leases only as fast as a connection reads | Could be checked from outside, but only their consequences for progress and answers are judged |
| Rows in text and Parquet; nested columns; `--by host`; `--vertices` with changes; `--overwrite` replaces only a job's output; `--attach` runs nothing twice; jars are stored once and bounded; the data of the previous release stays readable | They involve no fault, or take two builds. Each was tried by hand, the first four with random inputs against a plain program |
| `--memory` bounds an executor's native memory; tables and reservations that cannot fit are refused before the first round, and no job runs out of memory later for what Tessera holds; `--debug`; that a slow machine costs at most a quarter of a job's time; 600 workers that start together | They are about costs, or take a larger cluster |
| Claims on an output between clusters, on HDFS, S3 or NFS | `one-owner` uses a local directory |
| An input inside the output is refused, under any name; so is `--iterations 0`; the next job removes a failed one's staging directory; a job's directory under `--checkpoints`, and the cluster of a `run` without `--cluster`, are removed afterwards | Could be checked from outside, but are not |
| A job that serves never uses stripes; what a third lost disk destroys; a frontier call gives up after a minute | They take a large or long-running service |
| An update without an id that is overtaken by 131,072 later ones is of unknown outcome, and counts at most once; a partition's queues beyond 2^31 divided by the number of partitions get `FAIL` or `RESOURCE_EXHAUSTED`, and fail no job; only the workers' heaps limit what is stored | The load sends far fewer updates and queues than that |
| A call whose reply is over 40 MiB by itself fails alone | No call to the counters or the frontier is that large, so it takes a job's own `service` |
| That copies are made again, before the next loss shows it | `survives_lost_disks` is Tessera's own word. A batch job that understated it would pass with a lost checkpoint, except in `stripes.py` and `racks`. One that overstated it would be caught by the next loss |

## Where the check was blind

A second reading found these in the check itself. Each is now closed, and none had hidden a bug that showed afterwards.

- PageRank's graph settled long before its last round, so a round that was skipped or run twice left no trace.
- A batch job's lost checkpoint was accepted whenever three workers had had any fault, and so in every power loss.
- `_SUCCESS` was not believed while an old part was there, so a mixture of old and new could not be seen.
- A process with no ports found passed the port check, and an update refused as bad usage passed as "not saved".

A later reading, by a third person, found and closed these:

- Three claims looked for a word ("changed", "full", "erased") that is also in the name of the scenario's folder,
  so any message with a path in it would have passed.
- A `cancel` that did nothing passed. So did a `resume` that told only the first event, or ran its rounds again untold.
- Disks that were lost before a checkpoint was written permitted its loss for 36 s.
- Had events stopped naming workers, no eviction would have been seen.
- Only Tessera's own jobs met faults, and only its own ledger compared reads.

A fourth reader, who added the checks of loading, ownership, credentials and spare holders, found and closed these:

- The file that fills a disk came back after a power loss, because its removal was not synced.
- Hostile jobs did nothing in a merge or a codec, never crashed their JVM, and might have kept running after they had failed.
- Only all of a node's children failed together, so a driver never died beside a live sidecar.
- A failed job's drained worker was erased alone, which a drain that left only two copies would have passed.

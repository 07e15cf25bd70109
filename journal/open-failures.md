# Failures and leads that are still open

Date: 2027-01-10. Status: standing.

The bugs that have a test are in [the known issues](../README.md#known-issues). Those here have none yet. Most come from reading the code, so confirm each first.

## Other leads

- **Seen once,** in [`ordered_frontier` on overloaded cores](checks/ab0fbc26a.md#failures): a cold gateway reset a `GetURLs` call whose one URL had not left within a second. That URL and its queue then wait for the whole term. A grace that grows with the term might do.
- **Seen once:** under notice, `graph export` waited 25 s for one partition.
- By reading: a backup cannot finish if a worker misses its directory and then dies.
- **Seen once:** after `--from-store` on fewer workers, the first job that published took 19 s in place of 4.
- By reading, in [the check under load](measurements/copies-under-load.md): a cut-off worker that was drained under a leader that never heard it gets work again when it returns.
- `status` shows a table as `older` while the record of its copy waits for the store.
- **Seen** in the simulator: if one worker is starved a hundredfold just as another gets notice, the move [misses a grace of 25 s](bugs/job-fate/starved-worker-holds-up-a-move.md#what-remains), and ends as an ordinary recovery.
- Under a kill or notice every T/4, numbered input took [2.36 and 1.66 T](measurements/e82d75b0-on-16-cores.md), where 6d8d5455 took 1.42 and 1.07. Those are single runs, and the cause was not looked for.
- At 500M links, `import --graph` did not end in four runs with short time limits. In the one whose log was kept, the shared disk was full, and a worker was left out because another could not write. At 100M it takes 7 s, and the whole benchmark 8 GB.
- The benchmark of the parts of a night from Python has reached its time limit twice since f506944f, on busy hosts.
- One update timed out after 20 s while a worker lacked the mount of `--checkpoints`.
- **Seen once each, on a busy machine:** a job was refused although only one of four workers could not look up its NameNode; six further runs held. With heaps of 98 MB, a load with 7M hosts and `--internal-weight` ran out of memory.
- **Seen:** a read ahead on HDFS that is given up makes Hadoop's client log `SEVERE ... Failed to read from all available datanodes`, though nothing has failed.
- **Seen:** 500M `rmat` links [load in 7.9 s](measurements/peers.md#numbered-links-against-the-first-version), where the first version takes 5.0. Once, on an overloaded machine, a job of a higher priority [waited 34 s](checks/new-in-0.4.0.md) to be admitted.
- **Perhaps slower than 8e82dd9b:** [numbered input on one machine](measurements/the-target-at-c3728c66.md#one-machine-in-turn-with-8e82dd9b), by about 3%, and PageRank as a formula, by 3 to 20% in three noisy pairs.
- **In the load:** a lost task of several files is repeated whole by one thread. A scan of numbers gives a worker adjacent files, so one DataNode may have to serve all of them again. A worker that is left out at the start gives a `moved` event whose `seconds` are the whole load's.
- **In the output:** a recovery rebuilds the lost partitions' edges before their parts can be written, and [loses the parts in flight](decisions/path-of-a-recovery.md#what-is-left). Scattered lookups of names in a Parquet job that follows no edges should cost about nine times what they did; not measured.
- **Joining:** the first step of an epoch that takes newcomers in took 2 to 5 s on 128 one-core VMs, and once 4 s on one machine. Recoveries now do without a few cold ones; that was not timed there. A new leader underprices moves until it has seen a recovery. The restart with 16 partitions a worker has never run on over 128 workers.
- **Seen once:** `tessera run` without a job printed a stack trace.
- **Seen once** in [the check of loads, moves and output](measurements/check-of-the-new-load-moves-and-output.md): `status` did not list all workers for a minute after one had been starved.
- **Spilled tables,** by reading: their limit counts only hashed tables, and a manifest lists every piece.
  **Seen once,** in `bench/frontier/many` on one machine with `--memory 400m`: puts failed about a minute after a worker was killed, and the logs were lost. Eleven further kills held. [Two possible causes](decisions/frontier-on-disk.md#what-went-wrong) have been fixed since: a takeover's serial reads, and executors that were ended for their compiler's memory.
- **The controllers' budget,** by reading: a restore is not counted against it, and nothing is refused for a manifest's growth. A cluster that is over it at its upgrade must drop a table. A new leader needs room in the store for its own copy of every jar.
- **The frontier,** by reading: receipts take up to 3 MB of heap for each partition, which nothing counts. A worker that takes over partitions takes their leases whatever its room. A paused gateway's renewal does not look at a queue's delay. **Seen once,** on 0.4.0: the later URLs of one `PutURLs` stream were saved before the earlier. By reading, an export of an idle frontier says `leased` for terms that have ended.
- **Seen once,** on a busy machine: `import --graph` with 1,024 columns over 1,200 partitions had not ended after 100 s on one worker. By reading, all of a column's parts are sorted for each partition.
- **Records and copies,** by reading: a change of store during an import's 32 s can halt the cluster as replaced. A write that was given up may later delete a newer job's jar from the store, until the audit finds that. The audit reads up to 32 jars at once. After a change of leader, a drained worker that restarts can pass for a lost one's replacement.
- **Input, seen once each:** targets joined by a literal `\n` become one page. Ids of vectors that repeat three times are a dimension. `delta-00041` and `delta-00042` add up as changes.
- **The core,** by reading: a mailbox's damaged file passes for a holder's error in a checkpoint. A built graph's dense segments stay on the heap while it reloads. A worker that misses both a failure and its resume keeps the names of deleted parts. **Seen once each:** a lack of memory in the combiner with two workers left, and in a round with a heap of 96 MB after two pauses.
- **Tables of other programs,** by reading: after a rename in Iceberg, a new column of the old name could be filled from old files that the name mapping lacks. A Delta table that is put back from a backup keeps its id, so `--changes-since` cannot tell. A Delta column that was widened from date to timestamp is cast as a date in its older files.
- **Python,** by reading: `wait()` on a failed job deletes its staged frame, so `resume()` cannot load it. `get` refuses a key whose escaped form is over 50 KiB. A running client learns of added controllers only from its file.
- **The operator's tools,** by reading: `yarn down` loses a job that is accepted between its question and its stop, and `yarn up` has no `--records`. An upgrade clears a batch job's checkpoint, but not the record of its copy in the store. `resume` does not see a later publication whose table was dropped. `--attach` refuses a restored job that has other `--workers`.

## Progress

- **Starved cores.** `nights_under_load` [misses its time limits on three cores](checks/705956eb-nights.md), even of its own, where idle timers and cold JVMs take most of the time. Slower timers [help, but not enough](checks/33b22c0c.md).
  The limits that [79020be4](checks/79020be4.md) and [13fc7636](checks/13fc7636.md) missed look the same, as does one that [f0d84057](checks/f0d84057.md) missed. On real machines, under bursts of faults, a serving job of [e0dbc5b0](checks/e0dbc5b0.md) saved nothing for 169 s. [The simulator does not show that](measurements/stalls-in-the-simulator.md), and it has not been run again on machines.

## The simulator

A seed replays exactly on one commit (`verification/simulation/simulate --trace SEED`). Any later change to a message's length shifts the timing, and may hide a failure.

The seeds that failed on e0dbc5b0 were [errors of two invariants](decisions/simulator.md#two-invariants-that-were-wrong), or have been mended: [too few copies](decisions/under-replicated-files.md), [full disks](bugs/copies/two-full-disks-fail-job.md), [a move that waited](bugs/job-fate/move-waits-for-stuck-checkpoint.md), and a late reply to an earlier process (`RequestClientTest`).
The false verdict of [a silent NameNode](decisions/silent-datanode.md#a-starved-client) has `PatienceTest`, and held on 38 VMs, but was not run again on 100.

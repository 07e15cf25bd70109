# What the fixes since 0.2.0 cost

Date: 2027-01-09. Status: standing.

356f5e24 and 6223eb88 ran in turn, three times each, on an otherwise idle machine of 32 cores. Each run had a new cluster of three controllers and four workers of four threads. The store was a directory on the same disk.
The table has medians, with ranges in brackets.

| | 356f5e24 | 6223eb88 |
|---|--:|--:|
| PageRank, seconds | 12.7 (12.5 to 15.1) | 13.5 (13.3 to 14.0) |
| PageRank again with `--store`, on the now warm cluster | 10.8 (9.9 to 11.3) | 10.6 (10.4 to 11.1) |
| One update of `counters`, ms | 23.2 (21.5 to 25.6) | 24.9 (24.5 to 26.9) |
| The same with `--store` | 24.0 (22.2 to 24.8) | **39.6** (38.8 to 40.8) |

Only an update with a store is measurably slower, since it now waits for the store. A remote store will add more; that was not measured. Earlier comparisons gave 36 ms against 23 for 2b830374, and 54 against 33 for d0e15d00, from a Java client.

PageRank read the output of `generate graph --shape sites --links 200M --ids urls --rows --output-format parquet`, ran 30 rounds, saved every five and wrote Parquet. An update's time is the median of 200 in a row from one Python client, after 50 to warm up.

## k-means, and PageRank under faults

356f5e24 and 04b054cc ran in turn on the same kind of machine, three times each. The faults are rows of `bench/churn`, with 600M links and 12 workers; T is the job's time without a fault.

| Seconds | 356f5e24 | 04b054cc |
|---|--:|--:|
| k-means: 10M vectors of 128 numbers, k = 256, five rounds | 12.1 to 15.4 | 14.3 to 16.4 |
| T | 22 to 30 | 28 |
| A notice every T/4 | 47, 62, and one unfinished | 56 to 59 |
| A kill every T/10 | Round 8 of 30 at 4 T | Round 23 at 4 T |

The ranges overlap, so these show no cost, though k-means may be slower. Four of the six runs reached the benchmark's time limit before their last row, which therefore has one run of each.

## Every known cost of the fixes in 0.3.0

**Jobs**

- A batch job stops when all its workers get notice, even if it could have finished within their grace.
- A store that stays unreachable refuses a new job after 150 s, not after about 15.
- A serving job without a store that notice leaves one worker stops answering at once, until it has two.
- While a job keeps losing workers it writes no partitions to `--store`, so losing all workers then has the input read again.
- Renewing spare copies takes processor time, so a job that keeps losing workers may be slower on saturated cores. After general congestion, a mildly slow link is named up to 30 s later.
- Beyond 4,096 partitions of all tables on a worker, the sizes in `status` lag by seconds.
- PageRank as a formula took about 1.5 times as long, and about 4 times with weights (single runs on shared cores). Values that span many orders of magnitude take more passes.
- `plan leiden` asks for about twice the heap.

**Saved data and outputs**

- With a store on a local disk, an update takes 40 ms in place of 24. PageRank, and updates without a store, take about as long as before.
- With a store, each update waits for one write there, and a job that publishes waits for its copy. During an outage, the first read of a served table may take 5 s, and a frontier answers nothing once one of its updates is waiting.
- A recovery from `--store` reads the lost part of the checkpoint twice. `resume --from-store` needs a live worker.
- Partitions that move between workers are uploaded to the store once more.
- A column with a store takes its graph there, and a change to a graph with a store waits for that store.
- Repair now runs beside a reload.
- Without a store, after a worker's death a serving job acknowledges nothing until its files are repaired.
- Copies in a store are read back: after a minute for each megabyte, and at least daily.
- If all workers are stopped while a controller runs, those with saved data and no store take their whole grace.
- On an HDFS of three DataNodes, backups and updates are not confirmed while one answers but takes no data; behind another connector, or if the NameNode refuses to list its DataNodes, also while one is down. A file over 256 MiB that loses a DataNode fails its write unless HDFS makes the third copy within a minute.
- A hung disk delays one checkpoint of a serving job by 0.5 to 10 s, and by writing its data again.
- A manifest takes four more bytes a segment. A commit that replaces an output takes about ten more requests, and cannot be cancelled while it waits for its store.
- If all workers have notice and have been told that their disks are not needed, publishing and restores wait for a new worker. A lost file's damaged copies are read once a minute.
- Before the first copy to a store or backup on the leader's own disk, most workers must find the same directory, so one of two with a dead mount holds it up. A column in a new store takes another copy of its graph.
- A restored job starts, and an unfit `--jar` is refused, only once the store has the job's copy.
- A job that replaces an output reads its input tables' logs once more, about 3 s for 200,000 files, and reads an old output of another program if that is under 1 GiB.

**Controllers and deployment**

- If a majority of the controllers have empty or copied state directories, the leader waits for every worker that it knew. One whose disk is gone too must be drained, unless it is back with an empty disk and the third controller saw the other two end.
- A leader that has stopped for old records takes 10 s to say so for good. A default local cluster has two more controllers.
- While two of five controllers are silent, a third that restarts with an empty or copied disk waits for them. If they return after a minute just as two others fall silent, the cluster waits for one of those.
- Of three controllers, one whose ZooKeeper stops, as on a full disk, holds one write up for at most 2 s.
- On YARN a master that can never start is tried until `yarn down`, and leaked credentials of the containers are good for as long as the cluster runs.
- On YARN, updates, tables and graphs wait for HDFS. That was not timed.

**Inputs**

- With a rule on a field of the links, each listing reads the input up to its first list of links, unless all files are named `*.parquet`.
- JSON is parsed twice where a column is named in another case than the file has. Comparisons of text in conditions look at its spelling first. Neither was timed.
- `--latest-by` needs temporary space for another copy of a large bucket. In a formula, `-x` of 0 is now `-0.0`.
- A first load with `--removed` collects one more report from its tasks. Times in text are tried against two more patterns. Neither was timed.
- A table's top directory and log are listed twice, and the controllers keep an Iceberg table's compressed metadata while its job runs.
- A `chmod` of a local input during its first load has it read twice. `graph load` takes one more pass over the vertices. Nothing was timed.
- The first load reads local vectors, uncached records and broadcast inputs once more, `--start` twice and `--seeds` four times.
- A renumbering beyond a third of the heap takes temporary files, of up to 20 bytes for each link of a running task.
- The driver reads all of a path of JSON changes that lacks a column of `--where`.
- For a job's records whose columns are chosen by position, the driver opens every file once.

**Clients and the frontier**

- A drop that races with a job is refused, and must be repeated.
- One more write of metadata when a job saves columns, and one more request to the leader for each `/rows`. Python holds a compressed frame in memory while it stages it. None was timed.
- A `GetURLs` of over 1 MiB, or over the crawler's HTTP/2 window, takes further round trips.
- An HTTP update or cancel without a `submission`, each request for data at a dashboard with a token, and a submission from a directory without a `store` ask the leader once more. `status --token` waits for a leader. A refusal costs one more write. None was measured.
- A frontier's URL whose dates do not grow takes up to 2 KiB.

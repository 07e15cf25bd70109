# An independent check of 706632cf9

Date: 2027-01-10. Status: standing.

Someone who wrote none of the changes since aa94e8a03 tried to break them on real processes. **No answer was wrong, and nothing that was acknowledged was lost. One promise broke:** [large `GetURLs` calls can fail a frontier](#large-calls-fail-a-frontier) that has a small `--memory`.

Four builds were checked as the changes landed: 9001d7170, 7a3e71341, c3728c666 and 706632cf9. The last two differ in the product only in how `RunStep` reports a failed thread.
All runs shared one overloaded machine, on 3 to 14 cores. Those on 7a3e71341 had only the JVM's first compiler. The scripts were written for this check, and are not in the repository.

## The promises

| Promise | Check | Outcome |
|---|---|---|
| Faults never change a result (the brief, `docs/guarantees.md`) | Every id and every bit of an output, against 8e82dd9b on one worker without faults | Held |
| Ids are never merged, and their order depends only on them (`docs/text-ids.md`) | The same on odd ids, with the labels of `components`, and the generator's count of ids | Held |
| k-means is bit-identical on any workers (`docs/kmeans.md`). `dedup` joins no pair below its threshold (`docs/dedup.md`) | New options against 9001d7170 on one worker, and that against NumPy | Held |
| An acknowledged URL or completion is never lost. No URL comes back early, or has two live leases (`docs/frontier.md`) | Every request and answer, against each other and a last listing. At the end all URLs are leased, to show that none has dropped out of its queue | Held |
| An export has all that was acknowledged before it | Its URLs, states and dates against the record | Held |
| A frontier opens whole after an upgrade (`docs/releases.md`) | URLs, dates and hashes of metadata before and after | Held |
| No call can fail a frontier (`docs/reference/frontier.md`) | The job's state | **Broken** |
| A replaced cluster gives no stale read. Its successor has every acknowledged update, publication and drop (`docs/reference/records.md`) | No read of either cluster lacks what was acknowledged or read before it began. Repeated updates count once | Held |

## Batch jobs

185 jobs met 708 faults, and all gave the expected bits. The longest took 140 s. 23 of them ended before their first fault.

| Build | Jobs | Files | Runs | With `--store` | Faults |
|---|---|---|--:|--:|--:|
| 9001d7170 | Graphs | Local | 3 | 3 | 22 |
| 7a3e71341 | Graphs | Local | 50 | 24 | 206 |
| c3728c666 | Graphs | Local | 38 | 20 | 136 |
| c3728c666 | Graphs | HDFS | 24 | 12 | 86 |
| c3728c666 | k-means, `dedup` | Local | 23 | 8 | 72 |
| 706632cf9 | Graphs | Local | 36 | 17 | 146 |
| 706632cf9 | Graphs | HDFS, with pauses of DataNodes, which are not counted | 11 | 5 | 40 |

- **Clusters** had three controllers, and two to six workers of one or two threads and 700 to 1,500 MiB. Partitions and checkpoint intervals were drawn.
- **Faults** struck from one worker to all at once: kills (94), kills with the disk (131), silent deaths (51), kills of a node's children (76), pauses (84), starvation (91), notice (131) and notice cut short (50). 78 of them struck the leader. 255 came in the first load, and 61 after the last round of a job of 30 rounds.
- **Graphs** were zstd rows of URLs with 12M and 50M links, plain rows with 3M, and 10M links between numbers, mostly to sinks. PageRank also ran with `--tolerance`, `--seeds`, sets of seeds, `--start`, `--weighted` and `--undirected --distinct`. Ten runs were `components` or `paths`.
- **Odd ids** had up to 16 KiB, common prefixes of up to 16,000 bytes, control bytes, invalid UTF-8, odd or no schemes, and empty or very long hosts. Some were prefixes of others.
- **Vectors** were 200,000 of 48 int8 elements. 17 runs had `--sample` or `--iterations 0`, ten of them with the cosine, and five were `dedup`. Only one was the default k-means. `dedup` found all 3,000 planted pairs, and no other.

Once two starved workers ended by themselves, after their job. The shell that had started the check exited in that second, and a stopped `sleep` then gets SIGHUP in the same way. Two more jobs were interrupted to change builds, and not judged.

## The frontier

Five runs on four workers met 65 faults, and acknowledged 934,444 URLs. Five exports ran beside the faults.

| Build | `--memory` | Run | Faults | Outcome |
|---|---|---|--:|---|
| 9001d7170 | 300m | Probably too small to spill | 12 | Held |
| 7a3e71341 | 300m | Spilled. Four times, one or all disks had 2 or 30 MiB left | 26 | Held. 41,806 puts were answered `FAIL` |
| 7a3e71341 | 300m | Upgraded from 8e82dd9b, with kills as it reopened | 9 | **The job failed** in the last leasing, which so did not finish. After `resume` nothing was missing |
| c3728c666 | 500m | Upgraded from the release with stored format 9, likewise | 9 | **The job failed** in the last leasing. After `resume` all else held |
| 706632cf9 | 1g | Upgraded from 8e82dd9b, likewise. Too small to spill | 9 | Held |

When every disk dropped to 30 MiB at once and a worker was killed, the frontier waited for storage and did not lease, although a full one "still leases". It went on when there was room.

### Large calls fail a frontier

Put 130,000 URLs with about 1.7 KB of metadata each, on up to 60,000 hosts, into a frontier on four workers of one thread. Then let two crawlers loop over `GetURLs` with `max_queues` 3,000 and `max_urls_per_queue` 400, and complete what they get. No fault is needed.

| Build | `--memory` | One run each, without faults |
|---|---|---|
| 8e82dd9b | 300m | Failed after 8 s: Java heap space |
| c3728c666 | 300m | Failed after 14 s: 384 MiB on and off the heap |
| c3728c666 | 500m, 1g | Held |

So the bug is not new. It also struck at 500m in the run above, with 499 MiB on and off the heap. The one stack that was seen ends in `RoundStep.combine` and `Wire.encode`, as a worker passes the answers of a round up to the barrier. The cause was not traced further, and no safe budget is known.

## The store's records

Nine times, six on 7a3e71341 and three on 706632cf9, a cluster was lost or replaced while clients updated and read a counter, and read and listed tables. That took 3,810 requests.
In seven the old cluster had lost its store, and in five a drop and a publication were under way. In four every disk was erased. Otherwise the old cluster ran on, with restarted controllers or after a pause in three of them.
An old cluster without its store answered its last read at most 30 s after its successor was started, which acknowledged its first update after 36 to 46 s.

## The checker can fail

It caught one flipped bit of a rank, a URL that was taken from the listing, a lease of a finished URL, and a count that was one too low.
**At first it missed a doubled lease,** since it counted a term from the request, which a recovery can hold up for longer than the term. It now counts from the answer and catches that, and all five records hold under that rule.

## Not checked

- Network cuts, power losses, damaged or old disks, S3, and more than six workers. No scenario of `verification/faults` was run.
- A frontier that spills, k-means and `dedup` on 706632cf9 itself. Deletes of queues, `--order-by`, delays and limits.
- Whether a run reached a given path, such as names from the store or the reuse of a scan's chunks. Faults were placed by events and by chance.
- Any promise about time, and the new refusals of input.

# The new load, moves and output, checked under faults

Date: 2027-01-10. An independent check of [forwarding](../decisions/forwarding.md), [names-as-pages](../decisions/names-as-pages.md), [lending-output](../decisions/lending-output.md), [moves](../decisions/moves.md) and [sorted-runs](../decisions/sorted-runs.md), on real processes.

**No output had a wrong, missing or doubled row, or a leftover file.** Two jobs of 116 did not finish, and one used more disk than the manual allowed. The sample is small, and all of it ran on six shared cores of one machine.

## Method

Clusters had one or three controllers, and three to six workers. Each worker had a loopback address of its own, 1 to 32 threads, and 300 MiB to 2 GiB. A seed drew the job, its format, its partitions (up to 300), and up to five faults with their moments.
Each output was compared with that of release 8e82dd9b without faults. pyarrow read every Parquet file, with its page checksums, and checked the row counts and the bounds in its statistics.

| Build | Jobs | Same as the release |
|---|--:|--:|
| 576642b05 | 13 | 13 |
| b580fbd39 | 15 | 13 |
| 7aced198e | 20 | 20 |
| 0bf406ad4 | 10 | 10 |
| d89d2896e | 12 | 12 |
| 3e6cd9077 | 23 | 23 |
| da6274ed9 | 8 | 8 |
| Those of the first two rows, on what formats 8, 9 and 10 stored | 15 | 15 |

- **Faults** struck 92 of the first 101 jobs, and 59 of the 101 had `--store`. There were 98 in loads, 57 in rounds and 77 in outputs: 54 losses of one or two workers with their disks, 40 pauses, 42 notices, 25 deaths or pauses of the leader, 25 workers held to 5 to 30% of their time, 30 restarts of a worker or its executor, and 16 arrivals. They caused 110 recoveries and 34 moves.
- **Inputs** had up to 60M links: one file; 3,200 files with empty ones; shuffled lines; Parquet; a site with 80% of the pages; weights; `--changes`; ids of 16 KiB, beyond ASCII and in invalid UTF-8; heads unlike the rest; three pages; one link repeated.
- **Jobs** were PageRank, components, the ledger, and two written for this. One has four hashed tables beyond the heap. The other is slow on some workers in two passes of output, where it skips and repeats ids, writes other workers' ids, follows edges, and updates a table and an aggregate.

## Promises

| Promise | Result |
|---|---|
| The same bits after any fault, with each row once ([guarantees](../../docs/guarantees.md)) | Held in every job that finished |
| `_SUCCESS` lists a whole output, and nothing else is left ([output](../../docs/reference/output.md)) | Held. Borrowers wrote about 600 parts |
| Ids come back byte for byte ([text ids](../../docs/text-ids.md)) | Held, in Parquet, text, gzip and zstd |
| A job goes on while workers leave and join ([spot machines](../../docs/spot-machines.md)) | Held, but for findings 1 and 3 |
| A fault during a move is an ordinary one ([moves](../../docs/reference/moves.md)) | Held. So did every promise in `moves_of_ranks` on 0bf406ad4, with 32 faults and 20 moves |
| What a release stored opens whole ([releases](../../docs/releases.md)) | Held for saved graphs, published tables and killed jobs of formats 8 to 10, and for kept graphs, columns and backups of 9 and 10 |
| Spilled tables need five times their size on disk ([memory](../../docs/memory.md)) | Broken: finding 2 |

## Findings

1. **Spilled tables ran out of descriptors,** and the job never ended. Every run was an open file. The ledger with 12M keys and 300 partitions, on three workers of 400 MiB, passed 20,000 once two workers had gone. Each worker that was left out made it worse for the rest: 23 recoveries in 400 s. Fixed in d89d2896e. One such worker then finished three rounds on all 300 partitions, and was never seen with over 198.
2. **Spilled tables took nine times their size on disk:** 6,058 MiB for about 640 MB, because no earlier checkpoint's files were freed. Fixed in cce7b5cff, and the manual now says ten times. Only smaller jobs were run after that.
3. **A worker with 32 threads and 1 GiB fails one of its first few small jobs.** Its executor's resident size grows from job to job (850, 1,045, 1,190, 1,305 MiB), until it is ended for lack of memory. Release 8e82dd9b does the same. Not fixed.
4. `tessera run` without a job prints a stack trace in 8e82dd9b.

## Not explained

- On 576642b05, a worker was starved during a load and left out. The job finished rightly, but for a minute afterwards `status` did not list all five workers. The state of the processes was not recorded. It did not recur in 24 more starvings.
- Several workers logged `cannot read the file`, for a checkpoint file that no longer existed. Those jobs' outputs were right. A read may only have raced with a deletion.

## Not covered

- **A wrong guess:** that inputs of 5M links would be forwarded. Compressed, they were mostly too small, which the logs showed late. Uncompressed inputs and less memory mended that for the last 31 jobs. So under 40 ran the pilot, with at most six workers.
- Cuts, power losses, full disks, HDFS and S3; `--top` and `iterate`; a warmed executor, which a busy machine prevents; memory and disk beside the release's.
- `loading_text` was stopped for lack of time, with 37 claims held and none broken.

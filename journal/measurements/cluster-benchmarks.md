# Running a table of faults on many machines

Date: 2027-01-04. Status: standing.

**The problem.** A minute of 1,000 machines costs 17 core-hours. Earlier runs were started, broken and checked by hand,
most of their outputs were never checked, and [half the aims were not run](scale.md). Now one command on every machine
[does a whole table](../../bench/cluster/README.md). Results are in `bench/results/cluster/`, in the folders named below.

- **Victims time their own faults**, by waiting for a named point on the client's machine. A silent death is a routing rule
  that drops the machine's TCP, then a kill. It was noticed after the same 3 s as a VM that was really destroyed
  (`82-rehearsal`: 31.8 s against 38.1 s for the job, whose loading differed by 5 s; 26.1 s clean).
- **Each kit has new credentials.** Before, controllers had to be killed first and all disks wiped in a second step, or an old
  worker halted the new leader. Now it cannot join.
- **The digest is a job**, so it uses paths that are open and reads local blocks. That has Tessera check Tessera, so the
  answers that it is compared with come from a plain process: on one worker's output, or on the ledger's reference. The
  first try failed on every case, since a job's jar cannot see the storage classes; `DigestJob` loads it beside them.

The first rehearsal (`9-rehearsal`) found a fault in the system: a worker that came back was taken in after the last round,
at a cost of 7 to 13 s, even the one that had been moved away as slow.

**Overlooked:** the case after a death is not clean. A job of 8 s took 29 s just after a victim had returned empty and two
workers had joined, presumably from HDFS copying blocks and from fresh JVMs; the two were not told apart.

## Beside Spark

500M `web` links, HDFS to HDFS, the same files on the same 8 one-core machines (`8-beside-spark`; `bench/spark/standalone`).

| | Whole job, s | Load | Median round | Output | Spark's best over it |
|---|--:|--:|--:|--:|--:|
| GraphX, 64 partitions | 860 | 97 | 23.4 | 12.1 | |
| GraphX, 24 partitions | 1,031 | 160 | 27.2 | 10.9 | |
| Tessera d241957, fresh JVMs | 51.1 | 22.0 | 0.49 | 8.5 | 17 |
| The next three runs | 32.6, 34.2, 36.0 | 9.3 to 10.3 | 0.43 to 0.48 | 7.3 to 7.6 | 26, 25, 24 |
| b5a2e77, after two machines had lost their disks | 44.8, 40.0, 38.3 | 11.3 to 16.1 | 0.50 to 0.60 | 7.3 to 7.9 | 19, 22, 22 |

Spark starts its JVMs for each job (11 s before loading, and their warm-up) and saves no checkpoints, so the like-for-like figure is
17x, and 25x holds only for a cluster that is already warm. Spark keeps the input's placement, since that keeps a site's links
together, and may spill to disk; 2D placement was not tried, and each setting ran once. Its first run has all 38,447,024 pages, and
one in 97 of them was compared with `Plain.java` under GraphX's rule for pages without links: the worst relative error is 5.5e-14.
Every Tessera run has the bits of a run on one worker.

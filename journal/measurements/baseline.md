# The baseline

Date: 2027-01-04. Status: standing.

The tag `baseline` is commit b1c18ac: the first that passed the real-process tests, before the speed work of
[pagerank-bottlenecks.md](../replaced/pagerank-bottlenecks.md) and [start-up.md](../decisions/start-up.md). It was not slowed for the purpose. It already had
the parallel loader and the precomputed edge layout, which is why it is 15 times faster than Spark.

The main job on 500M `rmat` links and 16 cores, from `bench/pagerank/run WORK SEED main baseline spark`, in
seconds. The baseline's runs lay between those of the later commit, and their outputs have the same bits.

| Benchmark run | Commit | Runs | Whole job | Load | Round | MB sent a round |
|---|---|--:|--:|--:|--:|--:|
| B | b1c18ac | 2 | 22.6 (22.3 to 22.9) | 6.4 | 0.425 | 206 |
| B | b8d0595 | 6 | 12.4 (11.3 to 14.3) | 4.9 | 0.183 | 121 |
| B | Spark | 1 | 350 | 120 | 6.66 | |
| A | b1c18ac | 3 | 36.6 (36.0 to 39.8) | 9.4 | 0.748 | 206 |
| A | 7e151eb | 4 | 20.0 (12.4 to 20.4) | 7.4 | 0.320 | 121 |
| A | Spark | 1 | 363 | 113 | 6.98 | |

The gain is 1.8x for the job and 2.3x for a round in both benchmark runs, though the times differ by 1.6x.

**A wrong guess.** Benchmark run A slowed down after Spark's run, so we suspected that Spark had left memory too
fragmented for huge pages. Benchmark run B therefore ran the job on both sides of Spark, and after every case read the
kernel's count of failed huge pages and timed a fixed loop on the 16 cores. No huge page failed, the loop stayed
between 0.63 and 0.77 s, and the job did not slow down. The cause in A remains unknown.
